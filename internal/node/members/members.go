// Package members adds, removes and replaces nodes. It begins a change, reports its progress, and ends it once the new
// holders vote. Package topology plans the change, package gossip decides each map, and package host follows it.
package members

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// How members change. Each version of the map is decided in a slot of its own, so it has one content however many
// operators propose one. Each term of a seat therefore has one holder, which is all that safety needs from this
// file.
//
// For the sake of availability the next version waits until every new holder
// votes. It is those nodes that propose it, so a change that has begun comes to
// its end whether or not anyone is watching.

// Changer is one node's part in changes of members.
type Changer struct {
	mesh     *mesh.Mesh
	maps     *gossip.Keeper
	replicas *host.Replicas
	absent   absence
}

// New returns a Changer, which answers the other nodes' questions from now on.
func New(m *mesh.Mesh, keeper *gossip.Keeper, replicas *host.Replicas) *Changer {
	c := &Changer{mesh: m, maps: keeper, replicas: replicas}
	m.RPC.Handle(topicSeating, c.answerSeating)
	m.RPC.Handle(topicLagging, c.answerLagging)
	return c
}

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

// Change begins the change if it can and has not yet, and says how far
// it has come. The caller repeats the call, at any node, until it is Done.
// It calls proposing before it proposes a new map.
func (c *Changer) Change(ctx context.Context, change topology.Change, proposing func()) (Progress, error) {
	for {
		layout, err := c.maps.LatestMap(ctx)
		// A node that has been removed may be unable to ask, and still knows that its own removal is done.
		if err != nil && (change.Remove != c.mesh.Name || !layout.HasRemoved(c.mesh.Name) || layout.Moving()) {
			return Progress{}, err
		}
		next, err := layout.Begin(change)
		if err != nil {
			return Progress{}, err
		}
		// A home rule need not wait for seats that are moving, as they may be for long.
		onlyRules := change.Add.Name == "" && change.Remove == ""
		if next == layout || layout.Moving() && !onlyRules && !c.isDown(ctx, layout, change.Remove) {
			progress, _ := c.progress(ctx, layout)
			progress.Begun = next == layout
			if progress.Done = progress.Begun && !layout.Moving(); progress.Done {
				progress.Warnings = layout.Warnings()
			}
			return progress, nil
		}
		if layout.Moving() && !onlyRules {
			if err := c.checkRescue(ctx, layout, next, change.Remove); err != nil {
				return Progress{}, err
			}
		}
		proposing()
		c.mesh.Log.Info("proposing a change of the map", append(change.LogFields(), "version", next.Version)...)
		if err := c.maps.ProposeMap(ctx, next); err != nil {
			return Progress{}, err
		}
	}
}

// isDown reports whether there is such a node, and it does not answer or has no disk to vote with.
func (c *Changer) isDown(ctx context.Context, layout *topology.Map, name string) bool {
	other, ok := layout.NodeNamed(name)
	return ok && (len(c.survey(ctx, other.ID)) == 0 || c.lagReports(ctx, other.ID)[other.ID].faulty) && ctx.Err() == nil
}

// checkRescue refuses a removal during another change if neither could end: no node can take a seat of the removed
// one until a hand-over in that group has ended, and that cannot without it. To call the hand-over off would not
// help. The old holder would have to copy as many others to take its seat back, since its heir may have claimed unseen.
func (c *Changer) checkRescue(ctx context.Context, layout, next *topology.Map, name string) error {
	removed, _ := layout.NodeNamed(name)
	known := map[uint32]bool{removed.ID: true}
	down := func(id uint32) bool {
		if _, ok := known[id]; !ok {
			known[id] = c.isDown(ctx, layout, c.maps.NameOf(id))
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
	if progress, _ := c.progress(ctx, layout); progress.Seated == progress.Seats {
		return nil // the hand-overs have ended, and only the map has yet to say so
	}
	return fmt.Errorf("%w: the change under way needs %s, and no node is free to take its seats; bring it back, or use `verdict node replace %[2]s NAME=HOST:PORT`",
		topology.ErrMistaken, name)
}

// progress also reports whether a member that lags is able to copy: see removal.go.
func (c *Changer) progress(ctx context.Context, layout *topology.Map) (progress Progress, able bool) {
	arrivals := layout.Awaited()
	nodes := slices.Sorted(maps.Keys(arrivals))
	reports := c.survey(ctx, nodes...)
	disks := c.lagReports(ctx, slices.Sorted(maps.Keys(reports))...)
	progress.Version = layout.Version
	for _, id := range nodes {
		if disks[id].faulty {
			progress.Faulty = append(progress.Faulty, c.maps.NameOf(id))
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
		progress.Lagging, able = c.lagging(ctx, layout)
	}
	return progress, able
}

const (
	topicSeating = "seating"
	topicLagging = "lagging"
)

// seatingReport is how far one node has come in taking seats over.
type seatingReport struct {
	version uint32 // of the map that seated counts by
	seated  int    // the seats being handed to it in which it votes
	records uint64 // how many it holds for those being handed to it
}

func (c *Changer) seatingReport() seatingReport {
	layout := c.maps.Map()
	rep := seatingReport{version: layout.Version}
	for _, id := range layout.Arrivals()[c.mesh.ID] {
		s, _ := c.replicas.StatusOf(id)
		rep.records += s.Records
		if s.State == host.Voting && s.Durable && s.Term == layout.Groups[id][s.Seat].Term {
			rep.seated++
		}
	}
	return rep
}

func (c *Changer) answerSeating([]byte) ([]byte, error) {
	rep := c.seatingReport()
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, uint64(rep.version)), uint64(rep.seated)), rep.records), nil
}

// survey returns the reports of those of the nodes that answer.
func (c *Changer) survey(ctx context.Context, nodes ...uint32) map[uint32]seatingReport {
	c.maps.Announce(nodes...) // a report by another version of the map is of no use
	reports := map[uint32]seatingReport{}
	for id, answer := range c.mesh.RPC.AskAll(ctx, nodes, topicSeating, nil) {
		r := wire.NewReader(answer)
		if rep := (seatingReport{r.Uint32(), int(r.Uint32()), r.Uint()}); r.Finish() == nil {
			reports[id] = rep
		}
	}
	return reports
}

// Answering returns those of the nodes that answer.
func (c *Changer) Answering(ctx context.Context, nodes []uint32) []uint32 {
	return slices.Collect(maps.Keys(c.survey(ctx, nodes...)))
}
