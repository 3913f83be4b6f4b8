// Package members adds, removes and replaces nodes. Package topology plans the moves, package moves has their rules,
// package gossip decides each map, and package host follows it.
//
//   - members.go: an operator's change begins, and its progress is reported
//   - steward.go: the holders of the control group see every move through
//   - survey.go: how far each replica has come
//
// Each version of the map is decided in a slot of its own, so it has one content however many nodes propose one.
package members

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Changer is one node's part in changes of members.
type Changer struct {
	mesh     *mesh.Mesh
	maps     *gossip.Keeper
	replicas *host.Replicas
}

// New returns a Changer, which answers the other nodes' questions from now on.
func New(m *mesh.Mesh, keeper *gossip.Keeper, replicas *host.Replicas) *Changer {
	c := &Changer{mesh: m, maps: keeper, replicas: replicas}
	m.RPC.Handle(topicStages, c.answerStages)
	return c
}

// Progress is how far a change of members has come.
type Progress struct {
	Version uint32 `json:"version"`
	Begun   bool   `json:"begun"`
	Done    bool   `json:"done"`
	// Seats have yet to move for this change. In Seated of them the new holder votes, which the map is about to record.
	Seats  int    `json:"seats"`
	Seated int    `json:"seated"`
	Copied uint64 `json:"copied"` // records that the learners and new holders have of those groups
	// Silent names the learners and new holders that do not answer.
	Silent []string `json:"silent,omitempty"`
	// Faulty names those whose disks are full or have hung, or whose stores are closed.
	Faulty []string `json:"faulty,omitempty"`
	// Blocking names holders that are down, and without which a move cannot copy a majority. One must return or be replaced.
	Blocking []string `json:"blocking,omitempty"`
	// Warnings are about the placement that a finished change has left.
	Warnings []string `json:"warnings,omitempty"`
}

// Change begins the change if it has not begun yet, and says how far
// it has come. The caller repeats the call, at any node, until it is Done.
// It calls proposing before it proposes a new map.
func (c *Changer) Change(ctx context.Context, change topology.Change, proposing func()) (Progress, error) {
	heard := newSurvey()
	for {
		layout, err := c.maps.LatestMap(ctx)
		// A node that has been removed may be unable to ask, and still knows that its own removal is done.
		if _, done := layout.Awaited(change); err != nil && (change.Remove != c.mesh.Name || !layout.HasRemoved(c.mesh.Name) || !done) {
			return Progress{}, err
		}
		decision, needed, err := layout.Begin(change)
		if err != nil {
			return Progress{}, err
		}
		if !needed {
			return c.progress(ctx, layout, change), nil
		}
		c.ask(ctx, heard, witnessesOf(layout))
		if decision, err = c.plan(ctx, layout, decision, heard); err != nil {
			return Progress{}, err
		}
		proposing()
		c.mesh.Log.Info("proposing a change of the map", append(change.LogFields(), "version", layout.Version+1)...)
		if err := c.maps.Propose(ctx, layout, decision); err != nil {
			return Progress{}, err
		}
	}
}

// plan adds the steps that choose learners. It asks each member that it would enrol, and plans again if one is away.
func (c *Changer) plan(ctx context.Context, layout *topology.Map, d topology.Decision, heard *survey) (topology.Decision, error) {
	for {
		away := heard.away()
		planned, err := layout.Plan(d, away)
		if err != nil {
			return d, err
		}
		var learners []uint32
		for _, step := range planned.Steps {
			if _, member := layout.Node(step.Node); member && step.Kind == moves.Enrol {
				learners = append(learners, step.Node)
			}
		}
		if c.ask(ctx, heard, learners); ctx.Err() != nil || len(heard.away()) == len(away) {
			return planned, ctx.Err()
		}
	}
}

func (c *Changer) progress(ctx context.Context, layout *topology.Map, change topology.Change) Progress {
	awaited, done := layout.Awaited(change)
	progress := Progress{Version: layout.Version, Begun: true, Done: done, Seats: len(awaited)}
	if done {
		progress.Warnings = layout.Warnings()
	}
	var nodes []uint32
	for _, move := range awaited {
		nodes = append(nodes, move.To.Node)
	}
	heard := newSurvey()
	c.ask(ctx, heard, nodes)
	for _, move := range awaited {
		replica := heard.replica(move.Group, move.To)
		if progress.Copied += replica.Records; replica.Stage == moves.Voting {
			progress.Seated++
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		switch n, _ := layout.Node(id); {
		case n.Leaving: // its seats move on without it
		case heard.nodes[id] == silent:
			progress.Silent = append(progress.Silent, n.Name)
		case heard.nodes[id] == faulty:
			progress.Faulty = append(progress.Faulty, n.Name)
		}
	}
	for _, id := range c.blocking(layout, awaited) {
		progress.Blocking = append(progress.Blocking, c.maps.NameOf(id))
	}
	return progress
}

// blocking returns the holders out of this node's reach that leave a group a bare majority, from which no seat can
// move. It does not count one that is being replaced.
func (c *Changer) blocking(layout *topology.Map, awaited []topology.Move) (nodes []uint32) {
	for _, move := range awaited {
		var down []uint32
		seats := layout.Groups[move.Group]
		for i, s := range seats {
			if i != move.Seat && s.Learner.Node == 0 && !c.maps.Reaches(s.Node) && !c.maps.Reaches(s.Incumbent().Node) {
				down = append(down, s.Node)
			}
		}
		if len(seats)-len(down) == paxos.Majority(len(seats)) && c.maps.Reaches(seats[move.Seat].Incumbent().Node) {
			nodes = append(nodes, down...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(nodes)))
}
