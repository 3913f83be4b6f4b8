// Package recovery lets a stopped cluster go on under a new id, with whatever its disks still hold. It has three steps:
//
//   - survey.go: each data directory is read on its own machine, and described in a small file;
//   - plan.go, report.go: the surveys together give one plan, which names the new id and each directory's exact state;
//   - apply.go: the plan is applied to each directory, on its own machine.
//
// No record passes between machines here. The nodes merge each other's records when they start, by the rule in
// core/replica/recovery.go.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/stopped"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Survey describes one data directory. It holds no record, except those in Conflicts and LogEnds.
type Survey struct {
	// Node is the name under which the directory is to go on.
	Node  string        `json:"node"`
	Owner stopped.Owner `json:"owner,omitzero"`
	State stopped.State `json:"state"`
	// Witness is lost if the machine reboots.
	Witness string `json:"witness"`
	// RecoveredFrom is the cluster from which a plan moved the directory to its Owner, if one did.
	RecoveredFrom string `json:"recovered_from,omitempty"`
	// Map is the newest cluster file that the node had stored, or of which it holds the decision.
	Map string `json:"map,omitempty"`
	// Decisions has the decided slots of the versions after Map.
	Decisions Records `json:"decisions,omitempty"`
	// LastVersion is the greatest version of the map of whose slot the directory has a record.
	LastVersion uint32              `json:"last_version"`
	Groups      map[uint32]Holdings `json:"groups"`
	Conflicts   Records             `json:"conflicts,omitempty"`
	// LogEnds has the directory's last record of each long log of once, and LogSizes how many it holds of that log: see once.go.
	LogEnds  Records        `json:"log_ends,omitempty"`
	LogSizes map[string]int `json:"log_sizes,omitempty"`
	// Retired has the spans that any of its groups has retired.
	Retired []stream.Span `json:"retired,omitempty"`
	// Sealed has the other spans that any of its groups has sealed, or begun to seal.
	Sealed []stream.Span `json:"sealed,omitempty"`
	// LastBatches has the slot of the directory's last batch of each chain: see trims.go. It is nil only in a survey of release 0.4.0.
	LastBatches []string `json:"last_batches,omitzero"`
	// RecoveredTo has the clusters of which the directory shows that a recovery began them.
	RecoveredTo []string `json:"recovered_to,omitempty"`
	// Handovers has what it holds of those to the Owner's cluster and to RecoveredFrom: see [retention.Handover.Take].
	Handovers map[string]retention.Handover `json:"handovers,omitempty"`
	// Filled has one slot of each log of once in which a copy has been decided.
	Filled []string `json:"bridged,omitempty"`
	// PlainText is set if the directory knows that the cluster has run without TLS.
	PlainText bool `json:"plain_text,omitempty"`

	markers    *seal.Markers
	mapVersion uint32
	logs       oncelog.LongLogs
	batches    lastBatches
	unsealed   []uint32 // see seenFrom
}

// Holdings is what one directory has of one group.
type Holdings struct {
	// Header is the encoded replica.Header, if the database opens.
	Header  []byte `json:"header,omitempty"`
	Records uint64 `json:"records"`
	// Salvaged counts the records in damaged files, where one slot may have several.
	Salvaged uint64 `json:"salvaged,omitempty"`
	// Nameless counts the decisions that its logs show, and whose names and values are damaged.
	Nameless int `json:"nameless,omitempty"`
	// Marked is set if it has a marker, which may be all that is left of a retired span.
	Marked bool `json:"marked,omitempty"`
	// Resumed is set if the replica may have voted, or copied a vote, since the directory left the cluster RecoveredFrom.
	Resumed bool `json:"resumed,omitempty"`
	// Finished is a big-endian number, whose bit i is set if the replica has finished the seal [Survey.Sealed][i].
	Finished []byte `json:"finished,omitempty"`
	// Begun is the same for the seals that it has only begun.
	Begun []byte `json:"begun,omitempty"`
	// Loose has the loose spans that the replica has retired.
	Loose []stream.Span `json:"loose,omitempty"`
	// Votes has the undecided slots for which it holds a proposal. It is true of those whose vote outranks a seal's.
	Votes map[string]bool `json:"votes,omitempty"`
	// Leftovers is set if it has records that a plan may have to take back: see earlier.go.
	Leftovers bool `json:"leftovers,omitempty"`

	markers *seal.Markers
}

// resumedKey, followed by a cluster's id, is where a store lists the groups that were Resumed under an abandoned plan.
// The next plan replaces the headers that showed it.
const resumedKey = "resumed since "

func (h Holdings) empty() bool { return h.Records+h.Salvaged == 0 && !h.Marked }

// total adds up the records of all groups.
func (s *Survey) total() (records, salvaged int) {
	for _, held := range s.Groups {
		records, salvaged = records+int(held.Records), salvaged+int(held.Salvaged)
	}
	return records, salvaged
}

// Take surveys a stopped node's directory, which may be empty or missing. It reads every record, to find damage. The
// node can afterwards start under its old id as before.
func Take(ctx context.Context, name string, opts store.Options) (_ *Survey, err error) {
	if err := topology.CheckLabel(name, "a node"); err != nil {
		return nil, err
	}
	dir, err := stopped.Lock(opts)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()

	s := &Survey{Node: name, Owner: dir.Owner, Groups: map[uint32]Holdings{}, Decisions: Records{}, Conflicts: Records{}, Handovers: map[string]retention.Handover{}, logs: oncelog.LongLogs{}, batches: lastBatches{}}
	witnesses, err := dir.Witnesses()
	if err != nil {
		return nil, err
	}
	s.Witness = witnesses[0]
	for _, r := range dir.Recoveries {
		if s.RecoveredTo = append(s.RecoveredTo, r.To); r.To == dir.Owner.Cluster {
			s.RecoveredFrom = r.From
		}
	}
	recovered := slices.ContainsFunc(dir.Recoveries, func(r stopped.Recovery) bool { return r.From == s.RecoveredFrom && r.Ended })
	damaged := true
	s.State, err = dir.Examine(func(db *store.Store) error {
		damaged = db.HasDamagedFiles() || dir.HasUnsalvaged()
		if err := s.read(db, dir.Recoveries, recovered); err != nil {
			return err
		}
		return db.Scrub(ctx, 0)
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", opts.Dir, err)
	}
	if s.State.Damage != "" {
		clear(s.Groups) // the headers speak for records that may be lost
		clear(s.batches)
		damaged = true
	}
	salvaged := func(group uint32, records int, marked bool) {
		held := s.Groups[group]
		held.Salvaged, held.Marked = held.Salvaged+uint64(records), held.Marked || marked
		held.Resumed = held.Resumed || recovered && (damaged || held.Header == nil) // no header says otherwise
		s.Groups[group] = held
	}
	markers, err := dir.Salvage(ctx, s.State, func(group uint32, entries []replica.Entry) error {
		salvaged(group, len(entries), false)
		held := s.Groups[group]
		for _, entry := range entries {
			s.note(&held, entry)
		}
		s.Groups[group] = held
		return nil
	})
	for group, found := range markers {
		salvaged(group, 0, found != nil)
		s.markers = s.markers.Merge(found)
	}
	for _, group := range dir.Nameless {
		held := s.Groups[group]
		held.Nameless++
		s.Groups[group] = held
	}
	s.LogEnds, s.LogSizes = s.logs.Ends()
	s.Retired, s.Sealed = spansByStage(s.markers)
	s.LastBatches = s.batches.outside(s.markers)
	s.noteFinished()
	return s, err
}

func spansByStage(markers *seal.Markers) (retired, sealed []stream.Span) {
	for m := range markers.All {
		if m.Stage != seal.Retired {
			sealed = append(sealed, stream.Span{Span: m.Span})
		}
	}
	return stream.SpansOf(markers.Retired()), sealed
}

// read describes a database that has opened. Recovered says that a plan was applied to it, to the end.
func (s *Survey) read(db *store.Store, plans []stopped.Recovery, recovered bool) error {
	file, err := db.Meta(host.StoredMap)
	if err != nil {
		return err
	}
	s.noteMap(string(file))
	earlier, err := db.Meta(resumedKey + s.RecoveredFrom)
	if err != nil {
		return err
	}
	note, err := db.Meta(host.StoredPlainText)
	if err != nil {
		return err
	}
	s.PlainText = note != nil
	resumed := map[uint32]bool{}
	for r := wire.NewReader(earlier); r.Len() > 0; {
		resumed[r.Uint32()] = true
	}
	for _, id := range db.Groups() {
		group := db.Group(id)
		header, evidence := group.Saved()
		s.PlainText = s.PlainText || header.PlainText
		header.Standing, header.Cursors = max(header.Standing, evidence), [paxos.MaxSeats]replica.Cursor{}
		// A plan that was killed may have renamed the database, and not yet have listed what the one before it had resumed.
		for _, plan := range plans {
			if recovered && plan.From == s.RecoveredFrom && !resumed[id] {
				if resumed[id], err = host.HasNewRecords(db, plan.To, id); err != nil {
					return err
				}
			}
		}
		held := Holdings{Header: header.Append(nil), Records: group.Count(), Marked: group.Markers() != nil, Resumed: resumed[id], markers: group.Markers()}
		held.Loose = slices.DeleteFunc(stream.SpansOf(group.Markers().Retired()), func(s stream.Span) bool { return !s.IsLoose() })
		s.markers = s.markers.Merge(group.Markers())
		if err := group.Scan("", "", func(entry replica.Entry) bool { return s.note(&held, entry) }); err != nil {
			return err
		}
		s.Groups[id] = held
	}
	return nil
}

// note looks for the kinds of record that a plan must know of. It always returns true, so that a scan goes on.
func (s *Survey) note(held *Holdings, entry replica.Entry) bool {
	held.noteUndecided(entry)
	s.logs.Note(entry.Slot, entry.Record)
	s.batches.note(entry)
	if digits, isMap := strings.CutPrefix(entry.Slot, topology.FilePrefix); isMap {
		version, _ := strconv.ParseUint(digits, 10, 32) // only nodes can name such a slot
		s.LastVersion = max(s.LastVersion, uint32(version))
		if entry.Record.Decided && uint32(version) > s.mapVersion {
			s.noteMap(entry.Record.Proposal.Value)
		}
	} else if digits, isDecision := strings.CutPrefix(entry.Slot, topology.DecisionPrefix); isDecision {
		version, _ := strconv.ParseUint(digits, 10, 32)
		s.LastVersion = max(s.LastVersion, uint32(version))
		if entry.Record.Decided && uint32(version) > s.mapVersion {
			s.Decisions.merge(entry.Slot, entry.Record)
		}
	} else if strings.HasPrefix(entry.Slot, topology.LedgerPrefix) && !entry.Record.Conflicted() {
		s.noteBooks(entry)
	} else if entry.Record.Conflicted() {
		s.Conflicts.merge(entry.Slot, entry.Record)
	} else if n := len(s.Filled); entry.Record.Decided && entry.Record.Proposal.Key == oncelog.GapFillerKey && (n == 0 || path.Dir(s.Filled[n-1]) != path.Dir(entry.Slot)) {
		s.Filled = append(s.Filled, entry.Slot)
	}
	return true
}

func (s *Survey) noteBooks(entry replica.Entry) {
	if marker, shown := retention.MarkerShownBy(entry); shown {
		s.markers = s.markers.With(marker)
	}
	if !slices.Contains(s.RecoveredTo, s.Owner.Cluster) && retention.IsInheritedReceipt(entry, s.Owner.Cluster) {
		s.RecoveredTo = append(s.RecoveredTo, s.Owner.Cluster)
	}
	for _, cluster := range []string{s.Owner.Cluster, s.RecoveredFrom} {
		if handover := s.Handovers[cluster]; handover.Take(entry, cluster) {
			s.Handovers[cluster] = handover
		}
	}
}

// noteMap keeps the newest map. File is empty if the store has no map, or a version was decided twice.
func (s *Survey) noteMap(file string) {
	if layout, err := topology.Parse([]byte(file)); err == nil && layout.Version >= s.mapVersion {
		s.Map, s.mapVersion = file, layout.Version
	}
}
