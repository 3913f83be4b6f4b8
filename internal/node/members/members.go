// Package members adds, removes, replaces and heals nodes. Package topology plans the moves, package moves has their rules,
// package gossip decides each map, and package host follows it.
//
//   - members.go: an operator's change begins, and its progress is reported
//   - coordinator.go: the holders of the control group see every move through
//   - reports.go: how far each replica has come
//   - plan.go: learners are chosen among the nodes that answer, and healing's at a limited rate
//   - founders.go: a founder stays until its groups have formed
//   - room.go: a learner must have room for its group
//   - watch.go, healer.go, healing.go: nodes that are down are noticed, lose their seats, and the status says so
//   - regroup.go: groups that many changes have scattered are brought together again
//
// Each version of the map is decided in a slot of its own, so it has one content however many nodes propose one.
package members

import (
	"context"
	"errors"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Changer is one node's part in changes of members.
type Changer struct {
	mesh     *mesh.Mesh
	maps     *gossip.Keeper
	replicas *host.Replicas
	healer   healer
	replan   chan struct{} // tells the coordinator that other nodes are down than at its last plan, or that healing has work left
}

// New returns a Changer, which answers the other nodes' questions from now on.
func New(m *mesh.Mesh, keeper *gossip.Keeper, replicas *host.Replicas) *Changer {
	c := &Changer{mesh: m, maps: keeper, replicas: replicas, replan: make(chan struct{}, 1)}
	c.healer.wake, c.healer.noticed = make(chan struct{}, 1), map[uint32]bool{}
	m.RPC.Handle(topicNotice, c.hearNotice)
	m.RPC.Handle(topicLevel, answerLevel)
	m.RPC.Handle(topicSizes, c.answerSizes)
	m.RPC.Handle(topicBlank, c.answerBlank)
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
	// Faulty names those that are drained, whose disks lack room or have hung, or whose stores are closed.
	Faulty []string `json:"faulty,omitempty"`
	// Blocking names holders that are down, and without which a move cannot copy a majority. One must return or be replaced.
	Blocking []string `json:"blocking,omitempty"`
	// Stopped lists the groups whose seats wait, since they have no majority.
	Stopped []uint32 `json:"stopped,omitempty"`
	// Warnings are about the placement that a finished change has left.
	Warnings []string `json:"warnings,omitempty"`
	// Plan is what this request has changed in the list of nodes, or in a dry run would. It is given for a change of the whole list, and a dry run.
	Plan Plan `json:"plan,omitzero"`
}

// Plan names the nodes that a change adds, removes, or gives another zone or role.
type Plan struct {
	Added   []string `json:"added,omitempty"`
	Removed []string `json:"removed,omitempty"`
	Changed []string `json:"changed,omitempty"`
}

// note adds what a decision does to the nodes of a map.
func (p *Plan) note(layout *topology.Map, d topology.Decision) {
	for _, n := range d.Nodes {
		list, name := &p.Added, n.Name
		if was, member := layout.Node(n.ID); member && n.Leaving {
			list, name = &p.Removed, was.Name
		} else if member {
			list, name = &p.Changed, was.Name
		}
		if !slices.Contains(*list, name) && !slices.Contains(p.Added, name) {
			*list = append(*list, name)
		}
	}
}

// Change begins the change if it has not begun yet, and says how far it has come. The caller repeats the call, at any node, until it is
// Done, with a token that only follows: see package cmdtoken. It calls proposing before it proposes a new map.
func (c *Changer) Change(ctx context.Context, change topology.Change, proposing func()) (Progress, error) {
	heard, whole := newNodeReports(), true
	var made Plan
	id, hasToken := cmdtoken.ID(ctx)
	subjects, rivals := change.Subjects()
	for {
		layout, err := c.maps.LatestMap(ctx)
		// A node that has been removed may be unable to ask, and still knows that its own removal is done.
		if _, done := layout.Awaited(change); err != nil && (change.Remove != c.mesh.Name || !layout.HasRemoved(c.mesh.Name) || !done) {
			return Progress{}, err
		}
		if cmdtoken.Follows(ctx) && layout.Undoes(change) {
			return Progress{}, cmdtoken.ErrOvertaken
		} else if cmdtoken.Follows(ctx) || hasToken && change.Await != nil && !change.DryRun {
			return c.progress(ctx, layout, change), nil
		}
		// An order that changes nothing takes a version too, unless one has been decided since its token.
		settled, objection := !hasToken || err != nil, error(nil)
		if err == nil && !change.DryRun {
			var taken bool
			taken, objection = c.maps.Review(ctx, layout, rivals)
			settled = settled || taken || errors.Is(objection, cmdtoken.ErrOvertaken)
		}
		decision, needed, err := layout.Begin(change)
		if err != nil {
			return Progress{}, err
		}
		if err := c.checkFormed(ctx, layout, decision); err != nil {
			return Progress{}, err
		}
		if change.Nodes != nil || change.DryRun {
			made.note(layout, decision)
		}
		if !needed && settled && (whole || objection != nil) && !change.DryRun { // the coordinators plan any steps that are left
			progress := c.progress(ctx, layout, change)
			progress.Plan = made
			return progress, nil
		}
		if objection != nil {
			return Progress{}, objection
		}
		if !needed && whole && !change.DryRun {
			if err := c.maps.Propose(ctx, layout, topology.Decision{Order: id, Subjects: subjects}); err != nil {
				return Progress{}, err
			}
			continue
		}
		for _, n := range layout.Nodes {
			if slices.Contains(made.Added, n.Name) {
				heard.nodes[n.ID] = sound // it could not have started yet
			}
		}
		c.ask(ctx, heard, witnessesOf(layout))
		if len(decision.Nodes) > 0 || decision.SetsHome || decision.HealAfter == topology.HealNever || !whole {
			if decision, err = c.plan(ctx, layout, decision, heard); err != nil {
				return Progress{}, err
			}
		}
		if change.DryRun {
			return preview(layout, decision, made)
		}
		if err := cmdtoken.Check(ctx); err != nil && !hasToken { // a plan may take seconds
			return Progress{}, err
		}
		proposing()
		c.mesh.Log.Info("proposing a change of the map", append(change.LogFields(), "version", layout.Version+1)...)
		decision.Order, decision.Subjects = id, subjects
		decision, whole = decision.Trimmed()
		if err := c.maps.Propose(ctx, layout, decision); err != nil {
			return Progress{}, err
		}
	}
}

// preview says what a decision would lead to.
func preview(layout *topology.Map, d topology.Decision, plan Plan) (Progress, error) {
	next, err := layout.Apply(d)
	if err != nil {
		return Progress{}, err
	}
	return Progress{Version: layout.Version, Seats: len(next.Moves()), Warnings: next.Finished().Warnings(), Plan: plan}, nil
}

func (c *Changer) progress(ctx context.Context, layout *topology.Map, change topology.Change) Progress {
	awaited, done := layout.Awaited(change)
	progress := Progress{Version: layout.Version, Begun: true, Done: done, Seats: len(awaited)}
	heard := newNodeReports()
	if done && change.AwaitsAll() {
		away := nodesAway(layout)
		// One that answers is about to get its share.
		if c.ask(ctx, heard, away); len(heard.away()) < len(away) {
			progress.Done = false
		} else if len(away) > 0 {
			progress.Warnings = []string{"these nodes are down, and get no seats until they are back: " + c.some(away)}
		}
	}
	if progress.Done {
		progress.Warnings = append(progress.Warnings, layout.Warnings()...)
	}
	nodes := layout.Absent(change)
	for _, move := range awaited {
		nodes = append(nodes, move.To.Node)
	}
	progress.Stopped = c.stoppedGroups(ctx, heard, layout, awaited)
	c.ask(ctx, heard, nodes)
	for _, move := range awaited {
		replica := heard.replica(move.Group, move.To)
		if progress.Copied += replica.Records; replica.Stage == moves.Voting {
			progress.Seated++
		}
	}
	for _, id := range distinct(nodes) {
		switch n, _ := layout.Node(id); {
		case n.Leaving: // its seats move on without it
		case heard.nodes[id] == silent:
			progress.Silent = append(progress.Silent, n.Name)
		case heard.nodes[id] != sound:
			progress.Faulty = append(progress.Faulty, n.Name)
		}
	}
	if progress.Blocking = c.names(c.blocking(layout, awaited)); !done && len(nodes) == 0 {
		progress.Blocking = c.names(nodesAway(layout)) // only they are left to take a leaving node's seats
	}
	if len(awaited) > 0 || change.HealAfter != 0 {
		return progress
	}
	if cramped := c.cramped(ctx, heard, layout); !done {
		progress.Faulty = append(progress.Faulty, c.names(cramped)...)
	} else if len(cramped) > 0 {
		progress.Warnings = append(progress.Warnings, "these nodes lack room for some of their seats, and get them once they have it: "+c.some(cramped))
	}
	return progress
}

func nodesAway(layout *topology.Map) (ids []uint32) {
	for _, n := range layout.Nodes {
		if n.Away && !n.Leaving {
			ids = append(ids, n.ID)
		}
	}
	return ids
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
	return distinct(nodes)
}
