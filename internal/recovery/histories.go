package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// Directories of one recovery may belong to several clusters: the old one, and one for each plan that was abandoned.
// All records of a group must come from one history, since the ballots of two cannot be compared.
//
// A directory that took an abandoned plan holds just what the old cluster left of each group in which it has not voted.
// Say that d took a plan and started, and e refused it. Then d waits in every group of which e had records, and votes
// only in the rest, so a new plan can take both.

// seenFrom returns the survey as a recovery of the cluster id must take it. All has every survey of that recovery.
func (s Survey) seenFrom(id string, all []*Survey) *Survey {
	if s.Owner.Cluster == "" || s.Owner.Cluster == id {
		return &s
	}
	if s.RecoveredFrom == "" && s.blank() {
		s.Owner.Cluster, s.Map = "", ""
		return &s
	}
	// A node that joined an abandoned plan's cluster on an empty directory has never seen that plan.
	joinedLater := s.RecoveredFrom == "" && slices.ContainsFunc(all, func(o *Survey) bool { return o.Owner.Cluster == s.Owner.Cluster && o.RecoveredFrom == id })
	if joinedLater {
		s.RecoveredFrom = id
	}
	s.Groups = maps.Clone(s.Groups)
	for _, group := range slices.Sorted(maps.Keys(s.Groups)) {
		held := s.Groups[group]
		// A plan seals a group of which it finds nothing. Those markers know nothing of the records that a further plan
		// merges, or that an import brings, and would call them void.
		if s.RecoveredFrom == id && held.Marked && held.Records+held.Salvaged == 0 {
			held.Marked, held.Finished, held.Begun, s.unsealed = false, nil, nil, append(s.unsealed, group)
		}
		held.Resumed = held.Resumed || joinedLater && !held.empty()
		s.Groups[group] = held
	}
	return &s
}

// blank reports whether the directory's node has done no more than start.
func (s *Survey) blank() bool {
	for _, held := range s.Groups {
		if header, _ := replica.DecodeHeader(held.Header); header.Joined || !held.empty() {
			return false
		}
	}
	return s.State.Damage == ""
}

// keepBoth is the way out of two histories that loses neither.
const keepBoth = "Delete nothing: recover each of the two clusters from its own cluster file, with new, empty directories in place of the other's, " +
	"and then export one and import that into the other"

// checkHistories refuses surveys whose records a recovery of the cluster id cannot merge.
func checkHistories(id string, surveys []*Survey) error {
	for _, s := range surveys {
		if s.Owner.Cluster == "" || s.Owner.Cluster == id {
			continue
		}
		belongs := fmt.Sprintf("the directory of %s belongs to cluster %s, and the cluster file to %s", s.Node, s.Owner.Cluster, id)
		others := slices.DeleteFunc(slices.Clone(surveys), func(o *Survey) bool { return o.Owner.Cluster == "" || o.Owner.Cluster == s.Owner.Cluster })
		otherFile := fmt.Errorf("%s: use the file of cluster %s, since no other has anything on these disks", belongs, s.Owner.Cluster)
		if s.RecoveredFrom != id {
			if !slices.ContainsFunc(others, func(o *Survey) bool { return o.RecoveredFrom != "" || !o.blank() }) {
				return otherFile
			}
			for _, o := range others {
				if from := o.RecoveredFrom; from != "" && (from == s.Owner.Cluster || from == s.RecoveredFrom) {
					return fmt.Errorf("%s: a plan was applied to some directories only, so use the file of the cluster before it, %s", belongs, from)
				}
			}
			records, salvaged := s.total()
			return fmt.Errorf("%s. It has %s, which cannot be merged with another cluster's, so check that it is the right directory. %s",
				belongs, count(records+salvaged, "record", "records"), keepBoth)
		}
		for _, group := range slices.Sorted(maps.Keys(s.Groups)) {
			held, rival := s.Groups[group], slices.IndexFunc(others, func(o *Survey) bool { return !o.Groups[group].empty() })
			if held.Resumed && len(others) == 0 {
				return otherFile
			} else if held.Resumed && !held.empty() && rival >= 0 {
				return fmt.Errorf("%s. It may have voted in group %d without the records of %s, which can no longer be merged. %s",
					belongs, group, others[rival].Node, keepBoth)
			}
		}
	}
	return nil
}
