package members

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
)

// The coordinators are the nodes that run a replica of the control group. While seats move, a coordinator asks the learners
// and new holders how far they have come, and proposes every step that is due, in all groups, as one decision. So a
// change ends whether or not anyone is watching, and a group that has stopped holds up no other.
//
// Coordinators store nothing, and any number may act at once: the slot picks one decision. To spare the work, all but the
// first in reach act only when the map has stood still for a while.

const (
	// coordinatorPoll is how often the first coordinator asks, and deputyPoll how often each other does.
	coordinatorPoll = 100 * time.Millisecond
	deputyPoll      = time.Second
	// reviewEvery is how often a coordinator compares the map with what it should be. No event need show that a better plan has
	// become possible: a disk gets room, or the coordinator that knew has restarted.
	reviewEvery = 10 * time.Second
)

// Run does this node's part in healing, and a coordinator's work whenever it is one, until ctx ends.
// It raises the map's level only after beforeRaise has succeeded.
func (c *Changer) Run(ctx context.Context, beforeRaise func(context.Context) error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { c.watch(ctx) })
	watching.Go(func() { c.raiseLevel(ctx, beforeRaise) })

	var s coordinator
	var poll <-chan time.Time
	review := time.NewTicker(reviewEvery)
	defer review.Stop()
	for {
		layout := c.maps.Map()
		if pause, due := c.pause(layout, &s); !due {
			poll = nil
		} else if poll == nil {
			poll = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-c.maps.Moved():
			if !c.isFirstCoordinator(c.maps.Map()) { // the first keeps its time, or a quick run of orders would hold every move up
				poll = nil
			}
			continue
		case <-c.replan:
			s.planned, s.wary = nil, true
			continue
		case <-review.C:
			signal(c.replan)
			continue
		case <-poll:
			poll = nil
		}
		if err := c.step(ctx, layout, &s, newNodeReports()); err != nil && ctx.Err() == nil {
			c.mesh.Log.Warn("cannot decide the next version of the map yet", "error", err)
			c.rest(ctx)
		}
	}
}

// coordinator is what a coordinator remembers, to spare itself needless plans.
type coordinator struct {
	planned *topology.Map // the last map that called for no learner, since a node last went down or came back
	wary    bool          // a node has done so since the last step, or a review is due
	judged  *topology.Map // the last map that was found settled, or not
	settled bool
}

// mayImprove reports whether the map lacks something that a plan could give it, were every node up.
func (s *coordinator) mayImprove(layout *topology.Map) bool {
	if layout != s.judged {
		s.judged, s.settled = layout, layout.Version == 0 || layout.Settled() // see hasFormed
	}
	return !s.settled
}

// rest keeps a coordinator from filling the log while the control group refuses.
func (c *Changer) rest(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-c.maps.Moved():
	case <-time.After(deputyPoll):
	}
}

// pause returns how long this node waits before it acts on a map, and false if it has nothing to do.
func (c *Changer) pause(layout *topology.Map, s *coordinator) (time.Duration, bool) {
	if !c.isCoordinator(layout) || !layout.TakesSteps() {
		return 0, false
	}
	if !layout.Moving() && (!s.wary || c.Healing().Seats == 0 && !s.mayImprove(layout)) {
		return 0, false
	}
	if c.isFirstCoordinator(layout) {
		return coordinatorPoll, true
	}
	return deputyPoll, true
}

func (c *Changer) isCoordinator(layout *topology.Map) bool {
	_, seated := layout.SeatOf(topology.ControlGroup, c.mesh.ID)
	return seated && c.maps.CannotAsk() == nil
}

func (c *Changer) isFirstCoordinator(layout *topology.Map) bool {
	seats := layout.Groups[topology.ControlGroup]
	first := slices.IndexFunc(seats, func(s topology.Seat) bool { return c.maps.Reaches(s.Node) })
	return first >= 0 && seats[first].Node == c.mesh.ID
}

// step proposes the steps that are due, if any.
func (c *Changer) step(ctx context.Context, layout *topology.Map, s *coordinator, heard *nodeReports) error {
	if c.ask(ctx, heard, witnessesOf(layout)); layout != s.planned {
		c.ask(ctx, heard, slices.Sorted(maps.Keys(c.healer.downFor(0))))
	}
	var due topology.Decision
	for group := range uint32(len(layout.Groups)) {
		for _, step := range layout.Group(group).Due(func(t moves.Tenure) moves.Stage { return heard.replica(group, t).Stage }) {
			due.Steps = append(due.Steps, topology.Step{Group: group, Step: step})
		}
	}
	if s.wary = false; len(due.Steps) == 0 && layout == s.planned {
		return nil
	}
	if lasting := c.healer.downFor(lastingAfter); len(due.Steps) == 0 && len(lasting) > 0 {
		maps.DeleteFunc(lasting, func(id uint32, _ bool) bool { return heard.nodes[id] == sound })
		due.Steps = layout.Unblock(lasting, heard.away())
	}
	due, err := c.plan(ctx, layout, due, heard)
	if err != nil {
		return err
	}
	if len(due.Steps) == 0 {
		// An empty decision serves only to drop a leaving node that has nothing left to hand over.
		if next, err := layout.Apply(due); err != nil || len(next.Nodes) == len(layout.Nodes) {
			s.planned = layout
			return err
		}
	}
	due, _ = due.Trimmed()
	return c.maps.Propose(ctx, layout, due)
}

func witnessesOf(layout *topology.Map) (nodes []uint32) {
	for group := range uint32(len(layout.Groups)) {
		nodes = append(nodes, layout.Group(group).Witnesses()...)
	}
	return nodes
}

// hasFormed reports whether every group has formed. Until then the map must stay at version 0, since "verdict
// bootstrap" takes any later one for that of a cluster in use.
func (c *Changer) hasFormed(ctx context.Context, layout *topology.Map) bool {
	if layout.Version > 0 {
		return true
	}
	heard := newNodeReports()
	c.ask(ctx, heard, append(c.maps.OtherMembers(), c.mesh.ID))
	for group, seats := range layout.Groups {
		if !slices.ContainsFunc(seats, func(s topology.Seat) bool {
			replica := heard.replica(uint32(group), s.Holder())
			return replica.Stage == moves.Voting || replica.Records > 0
		}) {
			return false
		}
	}
	return true
}
