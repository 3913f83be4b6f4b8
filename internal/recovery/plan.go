package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/stopped"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Plan is one recovery of one cluster.
type Plan struct {
	From string `json:"old_cluster"`
	To   string `json:"new_cluster"`
	// Map is the new cluster file.
	Map     string  `json:"map"`
	Disks   []Disk  `json:"disks"`
	Choices Choices `json:"choices"`
	// Kept has the records of the slots that were decided twice, and of which the operator has kept one decision.
	Kept Records `json:"kept,omitempty"`
	// LogEnds has the last record of each long log of once, and LogSizes how many all disks hold of that log. The gap fillers follow from them: see once.go.
	LogEnds  Records        `json:"log_ends,omitempty"`
	LogSizes map[string]int `json:"log_sizes,omitempty"`
	// Retired has the spans that any group on any disk has retired. Every group gets them, since one that has lost all its
	// markers would let late rivals win those slots again.
	Retired []stream.Span `json:"retired,omitempty"`
	// Untrimmed has the trims of which no disk holds the batch that they kept. Every group drops them: see trims.go.
	Untrimmed []stream.Span `json:"untrimmed,omitempty"`
	// Spared says which groups get only the strict part of one of those: see [Plan.findSpared].
	Spared []retention.ImposedSeal `json:"spared,omitempty"`
	// Sealed has the other spans that any group has sealed, or begun to seal. Every group gets those too.
	Sealed []stream.Span `json:"sealed,omitempty"`
	// Unfinished says which groups have finished a seal on no disk, or only because an earlier plan imposed it.
	Unfinished []retention.ImposedSeal `json:"unfinished,omitempty"`
	// Withdrawn has the seals that an earlier plan may have imposed, and that SealLater takes back.
	Withdrawn []retention.ImposedSeal `json:"withdrawn,omitempty"`
	// Voted has the slots under those for which some disk holds a proposal. It is true of the ones that the seal had made void.
	Voted map[string]bool `json:"voted,omitempty"`
	// LacksSeals is set if SealLater may leave some group without a seal that the old cluster had finished.
	LacksSeals bool `json:"lacks_seals,omitempty"`
	// PlainText is set if any disk knows that the cluster has run without TLS. Every replica is told, since it may merge that disk's records.
	PlainText bool `json:"plain_text,omitempty"`
}

// Disk is a data directory that a plan recovers.
type Disk struct {
	Node  string        `json:"node"`
	State stopped.State `json:"state"`
	// Witness is that of its survey.
	Witness string `json:"witness"`
	// Groups are those of which it is a survivor, in order.
	Groups []uint32 `json:"groups"`
	// Salvaged is how many records the report has promised from its logs and damaged files.
	Salvaged int `json:"salvaged,omitempty"`
	// Resumed are those of Groups in which it may have voted under an abandoned plan.
	Resumed []uint32 `json:"resumed,omitempty"`
	// Unsealed are the groups in which it has no record, and drops the seals that an abandoned plan may have given it.
	Unsealed []uint32 `json:"unsealed,omitempty"`
	// Leftovers are the groups in which it has [Holdings.Leftovers].
	Leftovers []uint32 `json:"leftovers,omitempty"`
}

// Choices are what an operator adds to the surveys.
type Choices struct {
	// Addresses are those of nodes that have moved, or that the cluster file lacks.
	Addresses []topology.Node `json:"addresses,omitempty"`
	// Keep has the ids of decisions, as admin.ChoiceID gives them: at most one of each slot that was decided twice.
	Keep []string `json:"keep,omitempty"`
	// SealLater leaves a group without the seals that it has lost or had not finished, so that an import can restore its decisions under them.
	// It is off because anybody can win those slots until they are sealed again. Set it if there is an export to import
	// (journal/a-second-reading-of-sealing.md).
	SealLater bool `json:"seal_later,omitempty"`
	// Undated is for the groups of which the disks cannot tell whether a step has reached them: see [Plan.findSpared].
	Undated admin.UndatedNames `json:"undated_names,omitempty"`
}

// NewPlan plans the recovery of the cluster that file describes. Each call draws another id.
func NewPlan(file *topology.Map, surveys []*Survey, choices Choices) (*Plan, *Report, error) {
	surveys = slices.SortedFunc(slices.Values(surveys), func(a, b *Survey) int { return strings.Compare(a.Node, b.Node) })
	for i, s := range surveys {
		surveys[i] = s.seenFrom(file.Cluster.String(), surveys)
	}
	if err := checkHistories(file.Cluster.String(), surveys); err != nil {
		return nil, nil, err
	}
	old, version, err := newestMap(file, surveys)
	if err != nil {
		return nil, nil, err
	}
	p, conflicts := &Plan{From: file.Cluster.String(), Choices: choices}, Records{}
	var names []string
	var markers *seal.Markers
	for _, s := range surveys {
		markers = markers.Merge(stream.SetOf(s.Retired, seal.Retired)).Merge(stream.SetOf(s.Sealed, seal.Sealed))
		if err := checkName(s, old, names, choices); err != nil {
			return nil, nil, err
		}
		if i := slices.IndexFunc(p.Disks, func(d Disk) bool { return d.State.Identity == s.State.Identity }); i >= 0 {
			return nil, nil, fmt.Errorf("one directory was surveyed as both %s and %s; each node needs its own", p.Disks[i].Node, s.Node)
		}
		p.Disks, p.PlainText = append(p.Disks, p.diskOf(s)), p.PlainText || s.PlainText
		names = append(names, s.Node)
		for slot, record := range s.Conflicts {
			conflicts.merge(slot, record)
		}
	}
	// The version is past every one that a survivor has a record of, so the slots of all later versions are untouched.
	layout, err := old.Recovered(version+1, names, choices.Addresses)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; --address NAME=HOST:PORT gives a node another address", err)
	}
	p.To = layout.Cluster.String()
	p.Retired, p.Sealed = spansByStage(markers)
	if err := p.cutTrims(surveys); err != nil {
		return nil, nil, err
	} else if err := p.checkViable(layout); err != nil {
		return nil, nil, err
	} else if p.Spared, err = p.findSpared(old, surveys); err != nil {
		return nil, nil, err
	}
	if p.Kept, err = keep(conflicts, choices.Keep); err != nil {
		return nil, nil, err
	}
	if p.findLogs(surveys); len(p.openLogs()) > 0 {
		layout.Restore.Recovery = topology.RecoveryWithGaps
	}
	report, err := newReport(p, old, layout, surveys, conflicts)
	if err != nil {
		return nil, nil, err
	}
	inDoubt, err := p.planSeals(file, layout, surveys)
	if err != nil {
		return nil, nil, err
	}
	report.sealsInDoubt = inDoubt || len(report.Groups[replica.Sound]) < len(layout.Groups)
	p.Map, p.LacksSeals = string(layout.Marshal()), choices.SealLater && report.sealsInDoubt
	p.placeRecords(layout)
	return p, report, nil
}

func (p *Plan) diskOf(s *Survey) Disk {
	d := Disk{Node: s.Node, State: s.State, Witness: s.Witness, Unsealed: s.unsealed}
	_, d.Salvaged = s.total()
	for _, group := range slices.Sorted(maps.Keys(s.Groups)) {
		if s.Groups[group].empty() {
			continue
		}
		if s.Groups[group].Leftovers {
			d.Leftovers = append(d.Leftovers, group)
		}
		if d.Groups = append(d.Groups, group); s.Groups[group].Resumed && s.RecoveredFrom == p.From {
			d.Resumed = append(d.Resumed, group)
		}
	}
	return d
}

// Answers reports whether the plan was made for the same cluster, nodes and choices.
func (p *Plan) Answers(file *topology.Map, nodes []string, choices Choices) bool {
	return p.From == file.Cluster.String() && slices.Equal(p.Choices.Addresses, choices.Addresses) && slices.Equal(p.Choices.Keep, choices.Keep) &&
		p.Choices.SealLater == choices.SealLater && p.Choices.Undated == choices.Undated &&
		slices.EqualFunc(p.Disks, slices.Sorted(slices.Values(nodes)), func(d Disk, name string) bool { return d.Node == name })
}

// newestMap returns the newest of the file and the stored maps, and the greatest version that anything has a trace of.
// Any version would be safe, since a recovery gives out all seats afresh, and finds survivors by their records.
func newestMap(file *topology.Map, surveys []*Survey) (newest *topology.Map, version uint32, err error) {
	newest = file
	for _, s := range surveys {
		for group := range s.Groups {
			if int(group) >= len(file.Groups) {
				return nil, 0, fmt.Errorf("the directory of %s holds group %d, which the cluster file lacks: restore the file", s.Node, group)
			}
		}
		if version = max(version, s.LastVersion); s.Map == "" {
			continue
		}
		stored, err := file.ParseVersion([]byte(s.Map))
		if err != nil {
			return nil, 0, fmt.Errorf("the map that %s has stored: %w", s.Node, err)
		}
		if stored.Cluster == file.Cluster && !stored.SameCluster(file) || len(stored.Groups) != len(file.Groups) {
			return nil, 0, fmt.Errorf("the cluster file places groups differently from the one with which %s ran: restore the file", s.Node)
		}
		if stored.Version >= newest.Version {
			newest = stored
		}
	}
	newest = followDecisions(newest, surveys).WithAddressesOf(file)
	return newest, max(version, newest.Version), nil
}

// followDecisions returns the latest version to which the decisions on the disks lead from a map.
func followDecisions(layout *topology.Map, surveys []*Survey) *topology.Map {
	decided := Records{}
	for _, s := range surveys {
		for slot, record := range s.Decisions {
			if s.Owner.Cluster == layout.Cluster.String() {
				decided.merge(slot, record)
			}
		}
	}
	for {
		record := decided[layout.NextSlot()]
		next, err := layout.Follow([]byte(record.Proposal.Value))
		if !record.Decided || record.Conflicted() || err != nil {
			return layout
		}
		layout = next
	}
}

func checkName(s *Survey, old *topology.Map, taken []string, choices Choices) error {
	_, member := old.NodeNamed(s.Node)
	switch {
	case slices.Contains(taken, s.Node):
		return fmt.Errorf("there are two surveys of node %s: leave one out or, if the node has had two disks, survey the second as %[1]s-old", s.Node)
	case member && s.Owner.Name != "" && s.Owner.Name != s.Node:
		return fmt.Errorf("the directory that was surveyed as node %s is that of node %s", s.Node, s.Owner.Name)
	case !member && !slices.ContainsFunc(choices.Addresses, func(n topology.Node) bool { return n.Name == s.Node }):
		return fmt.Errorf("node %s is not a member. It must run until its records are merged, so add --address %[1]s=HOST:PORT", s.Node)
	}
	return nil
}

// groups returns how each group of the new map begins.
func (p *Plan) groups(layout *topology.Map) []replica.Recovery {
	groups := make([]replica.Recovery, len(layout.Groups))
	var disks []replica.NodeID
	for _, disk := range p.Disks {
		n, _ := layout.NodeNamed(disk.Node)
		disks = append(disks, n.ID)
		for _, group := range disk.Groups {
			groups[group].Survivors = append(groups[group].Survivors, n.ID)
		}
	}
	for group, seats := range layout.Groups {
		groups[group].Disks = disks
		for i, seat := range seats {
			groups[group].Holders[i] = replica.Incarnation{Term: seat.Term, Holder: seat.Node}
		}
	}
	return groups
}

// checkViable refuses a plan after which some group could never vote.
func (p *Plan) checkViable(layout *topology.Map) error {
	stuck, absent := 0, map[string]bool{}
	for _, group := range p.groups(layout) {
		if holders, viable := group.Absent(); !viable {
			stuck++
			for _, id := range holders {
				n, _ := layout.Node(id)
				absent[n.Name] = true
			}
		}
	}
	if stuck > 0 {
		return fmt.Errorf("a recovery needs a directory for most nodes of each group, and %s too few. Add those of %s; "+
			"for a node that has lost its disk, survey the empty directory on which it will run",
			count(stuck, "group has", "groups have"), strings.Join(slices.Sorted(maps.Keys(absent)), ", "))
	}
	return nil
}

// keep returns the records in which only the named decisions stand.
func keep(conflicts Records, ids []string) (Records, error) {
	choices := map[string]replica.Entry{}
	for slot, record := range conflicts {
		for _, decision := range record.Decisions() {
			if kept, ok := record.Keep(decision); ok {
				choices[admin.ChoiceID(slot, decision)] = replica.Entry{Slot: slot, Record: kept}
			}
		}
	}
	kept := Records{}
	for _, id := range ids {
		choice, found := choices[id]
		if !found {
			return nil, fmt.Errorf("no slot that was decided twice has a decision %q; without --keep, the plan lists them", id)
		}
		if earlier, chosen := kept[choice.Slot]; chosen && earlier != choice.Record {
			return nil, fmt.Errorf("slot %q can keep only one decision", choice.Slot)
		}
		kept[choice.Slot] = choice.Record
	}
	return kept, nil
}
