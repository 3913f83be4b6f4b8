package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// How members change. Each version of the map is decided in a slot of its own, so it has one content however many
// operators propose one. Each term of a seat therefore has one holder, which is all that safety needs from this
// file.
//
// For the sake of availability the next version waits until every new holder
// votes. It is those nodes that propose it, so a change that has begun comes to
// its end whether or not anyone is watching.

// changePoll is how often a node that takes seats over sees whether all have.
const changePoll = 200 * time.Millisecond

// mapSlot names the slot that decides a version. No client can name it, as it
// starts with a control character.
func mapSlot(version uint32) string { return fmt.Sprint(mapSlotPrefix, version) }

const mapSlotPrefix = "\x00map/"

// Progress is how far a change of members has come.
type Progress struct {
	Version uint32 `json:"version"`
	// Begun is false while the change waits for an earlier one, which the other
	// fields then describe.
	Begun bool `json:"begun"`
	Done  bool `json:"done"`
	// Seats are being handed over, and in Seated of them the new holder votes.
	Seats  int    `json:"seats"`
	Seated int    `json:"seated"`
	Copied uint64 `json:"copied"` // records that the new holders have of those groups
	// Silent names the new holders that do not answer.
	Silent []string `json:"silent,omitempty"`
	// Faulty names the new holders whose disks are full or have hung, or whose stores are closed.
	Faulty []string `json:"faulty,omitempty"`
	// Lagging names the members that have yet to copy the last decisions of a node that is leaving.
	Lagging []string `json:"lagging,omitempty"`
	// Warnings are about the placement that a finished change has left.
	Warnings []string `json:"warnings,omitempty"`
}

// ChangeMembers begins the change if it can and has not yet, and says how far
// it has come. The caller repeats the call, at any node, until it is Done.
// It calls proposing before it proposes a new map.
func (n *Node) ChangeMembers(ctx context.Context, change topology.Change, proposing func()) (Progress, error) {
	for {
		layout, err := n.LatestMap(ctx)
		// A node that has been removed may be unable to ask, and still knows that its own removal is done.
		if err != nil && (change.Remove != n.cfg.Name || !layout.HasRemoved(n.cfg.Name) || layout.Moving()) {
			return Progress{}, err
		}
		next, err := layout.Begin(change)
		if err != nil {
			return Progress{}, err
		}
		// A home rule need not wait for seats that are moving, as they may be for long.
		onlyRules := change.Add.Name == "" && change.Remove == ""
		if next == layout || layout.Moving() && !onlyRules && !n.isDown(ctx, layout, change.Remove) {
			progress, _ := n.progress(ctx, layout)
			progress.Begun = next == layout
			if progress.Done = progress.Begun && !layout.Moving(); progress.Done {
				progress.Warnings = layout.Warnings()
			}
			return progress, nil
		}
		if layout.Moving() && !onlyRules {
			if err := n.checkRescue(ctx, layout, next, change.Remove); err != nil {
				return Progress{}, err
			}
		}
		proposing()
		n.log.Info("proposing a change of the map", append(change.LogFields(), "version", next.Version)...)
		if err := n.proposeMap(ctx, next); err != nil {
			return Progress{}, err
		}
	}
}

// isDown reports whether there is such a node, and it does not answer or has no disk to vote with.
func (n *Node) isDown(ctx context.Context, layout *topology.Map, name string) bool {
	other, ok := layout.NodeNamed(name)
	return ok && (len(n.survey(ctx, other.ID)) == 0 || n.lagReports(ctx, other.ID)[other.ID].faulty) && ctx.Err() == nil
}

// checkRescue refuses a removal during another change if neither could end: no node can take a seat of the removed
// one until a hand-over in that group has ended, and that cannot without it. To call the hand-over off would not
// help. The old holder would have to copy as many others to take its seat back, since its heir may have claimed unseen.
func (n *Node) checkRescue(ctx context.Context, layout, next *topology.Map, name string) error {
	removed, _ := layout.NodeNamed(name)
	known := map[uint32]bool{removed.ID: true}
	down := func(id uint32) bool {
		if _, ok := known[id]; !ok {
			known[id] = n.isDown(ctx, layout, n.nameOf(id))
		}
		return known[id]
	}
	stuck := func(seats []topology.Seat) bool {
		stays := func(s topology.Seat) bool { return s.Node == removed.ID && !s.Moving() }
		if !slices.ContainsFunc(seats, stays) {
			return false
		}
		sources := len(seats) - 1
		for _, seat := range seats {
			if !seat.Moving() && down(seat.Node) {
				sources--
			}
		}
		return sources < paxos.Majority(len(seats))
	}
	if !slices.ContainsFunc(next.Groups, stuck) {
		return nil
	}
	if progress, _ := n.progress(ctx, layout); progress.Seated == progress.Seats {
		return nil // the hand-overs have ended, and only the map has yet to say so
	}
	return fmt.Errorf("%w: the change under way needs %s, and no node is free to take its seats; bring it back, or use `verdict node replace %[2]s NAME=HOST:PORT`",
		topology.ErrMistaken, name)
}

// progress also reports whether a member that lags is able to copy: see removal.go.
func (n *Node) progress(ctx context.Context, layout *topology.Map) (progress Progress, able bool) {
	arrivals := layout.Awaited()
	nodes := slices.Sorted(maps.Keys(arrivals))
	reports := n.survey(ctx, nodes...)
	disks := n.lagReports(ctx, slices.Sorted(maps.Keys(reports))...)
	progress.Version = layout.Version
	for _, id := range nodes {
		if disks[id].faulty {
			progress.Faulty = append(progress.Faulty, n.nameOf(id))
		}
		progress.Seats += len(arrivals[id])
		switch rep, answered := reports[id]; {
		case !answered:
			silent, _ := layout.Node(id)
			progress.Silent = append(progress.Silent, silent.Name)
		case rep.version == layout.Version:
			progress.Seated += rep.seated
			progress.Copied += rep.records
		}
	}
	if progress.Seats > 0 && progress.Seated == progress.Seats {
		progress.Lagging, able = n.lagging(ctx, layout)
	}
	return progress, able
}

// LatestMap returns a map that was the newest at some time during the call.
// With an error, it returns the newest that this node knows.
func (n *Node) LatestMap(ctx context.Context) (*topology.Map, error) {
	for {
		layout := n.Map()
		if newer, err := n.askMap(ctx, Request{Slot: mapSlot(layout.Version + 1)}); !newer {
			return layout, err
		}
	}
}

// proposeMap proposes a version, and learns whichever is decided. A decided map that nobody could read would be the last.
func (n *Node) proposeMap(ctx context.Context, next *topology.Map) error {
	file := next.Marshal()
	if _, err := topology.Parse(file); err != nil {
		return fmt.Errorf("%w: version %d could not be read back: %w", topology.ErrMistaken, next.Version, err)
	}
	_, err := n.askMap(ctx, Request{Slot: mapSlot(next.Version), Propose: true, Proposal: paxos.Proposal{Value: string(file)}})
	return err
}

// askMap makes a request of a map's slot, and learns the map if it is decided.
func (n *Node) askMap(ctx context.Context, req Request) (decided bool, err error) {
	switch result := n.Do(ctx, req); result.Outcome {
	case Undecided:
		return false, nil
	case Conflict:
		return false, errors.New("the next map was decided more than once; see 'verdict conflicts'")
	case Unavailable, Overloaded:
		if err := n.cannotAsk(); err != nil {
			return false, err
		}
		return false, fmt.Errorf("the group that decides the next map is %s: %s", result.Outcome, result.Reason)
	default:
		err := n.learn([]byte(result.Value))
		return err == nil, err
	}
}

const (
	topicSeating = "seating"
	topicCopies  = "copies"
	topicLagging = "lagging"
)

// seatingReport is how far one node has come in taking seats over.
type seatingReport struct {
	version uint32 // of the map that seated counts by
	seated  int    // the seats being handed to it in which it votes
	records uint64 // how many it holds for those being handed to it
}

func (n *Node) seatingReport() seatingReport {
	layout := n.Map()
	rep := seatingReport{version: layout.Version}
	for _, id := range layout.Arrivals()[n.id] {
		s, _ := n.replicas.StatusOf(id)
		rep.records += s.Records
		if s.State == Voting && s.durable && s.Term == layout.Groups[id][s.Seat].Term {
			rep.seated++
		}
	}
	return rep
}

func (n *Node) answerSeating([]byte) ([]byte, error) {
	rep := n.seatingReport()
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, uint64(rep.version)), uint64(rep.seated)), rep.records), nil
}

// survey returns the reports of those of the nodes that answer.
func (n *Node) survey(ctx context.Context, nodes ...uint32) map[uint32]seatingReport {
	n.announce(nodes...) // a report by another version of the map is of no use
	reports := map[uint32]seatingReport{}
	for id, answer := range n.rpc.AskAll(ctx, nodes, topicSeating) {
		r := wire.NewReader(answer)
		if rep := (seatingReport{r.Uint32(), int(r.Uint32()), r.Uint()}); r.Finish() == nil {
			reports[id] = rep
		}
	}
	return reports
}

// answering returns those of the nodes that answer.
func (n *Node) answering(ctx context.Context, nodes []uint32) []uint32 {
	return slices.Collect(maps.Keys(n.survey(ctx, nodes...)))
}

// inquiry is a node's question about copies. It repeats the same one for as long as it has the same records to delete.
type inquiry struct {
	question string
	first    time.Time // when it first came
}

// firstAsked returns when a question about copies first came.
func (n *Node) firstAsked(question []byte) time.Time {
	r := wire.NewReader(question)
	asker := r.Uint32()
	if known, ok := n.inquiries.Load(asker); ok && known.(inquiry).question == string(question) {
		return known.(inquiry).first
	}
	now := time.Now()
	n.inquiries.Store(asker, inquiry{string(question), now})
	return now
}

// answerCopies tells the version of the map, and the groups of which this node has made a full copy since it was first asked.
func (n *Node) answerCopies(question []byte) ([]byte, error) {
	layout, asked := n.Map(), n.firstAsked(question)
	b := wire.AppendUint(nil, uint64(layout.Version))
	for _, s := range n.replicas.Status().Replicas {
		if s.State == Voting && !s.Repairing && s.Term == layout.Groups[s.Group][s.Seat].Term && n.replicas.group(s.Group).copiedSince(asked) {
			b = wire.AppendUint(b, uint64(s.Group))
		}
	}
	return b, nil
}

// fullCopies returns those groups for each of the nodes that answers by the same map. The question changes with
// the map, which makes records spare, and with the damaged files.
func (n *Node) fullCopies(ctx context.Context, layout *topology.Map, nodes []uint32) map[uint32][]uint32 {
	question := wire.AppendWord(wire.AppendUint(wire.AppendUint(nil, uint64(n.id)), uint64(layout.Version)), n.damage.id.Load())
	n.announce(nodes...)
	full := map[uint32][]uint32{}
	for id, answer := range n.rpc.askAll(ctx, nodes, topicCopies, question) {
		r := wire.NewReader(answer)
		version, groups := r.Uint32(), []uint32(nil)
		for r.Len() > 0 {
			groups = append(groups, r.Uint32())
		}
		if r.Finish() == nil && version == layout.Version {
			full[id] = groups
		}
	}
	return full
}
