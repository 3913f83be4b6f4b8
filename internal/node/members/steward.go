package members

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
)

// The stewards are the nodes that run a replica of the control group. While seats move, a steward asks the learners
// and new holders how far they have come, and proposes every step that is due, in all groups, as one decision. So a
// change ends whether or not anyone is watching, and a group that has stopped holds up no other.
//
// Stewards keep no state, and any number may act at once: the slot picks one decision. To spare the work, all but the
// first in reach act only when the map has stood still for a while.

const (
	// stewardPoll is how often the first steward asks, and deputyPoll how often each other does.
	stewardPoll = 100 * time.Millisecond
	deputyPoll  = time.Second
	// raisePoll is how often a steward sees whether it can raise a map that takes no steps.
	raisePoll = 5 * time.Second
)

// Run does a steward's work whenever this node is one, until ctx ends.
func (c *Changer) Run(ctx context.Context) {
	var planned *topology.Map // the last map that called for no learner
	for {
		layout := c.maps.Map()
		var poll <-chan time.Time
		if pause, due := c.pause(layout); due {
			poll = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-c.maps.Moved():
			continue
		case <-poll:
		}
		var err error
		if layout.Moving() {
			planned, err = c.step(ctx, layout, planned)
		} else if c.hasFormed(ctx, layout) {
			err = c.maps.Propose(ctx, layout, topology.Decision{})
		}
		if err != nil && ctx.Err() == nil {
			c.mesh.Log.Warn("cannot decide the next version of the map yet", "error", err)
			c.rest(ctx)
		}
	}
}

// rest keeps a steward from filling the log while the control group refuses.
func (c *Changer) rest(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-c.maps.Moved():
	case <-time.After(deputyPoll):
	}
}

// pause returns how long this node waits before it acts on a map, and false if it has nothing to do.
func (c *Changer) pause(layout *topology.Map) (time.Duration, bool) {
	if _, steward := layout.SeatOf(topology.ControlGroup, c.mesh.ID); !steward || c.maps.CannotAsk() != nil {
		return 0, false
	}
	if !layout.Moving() {
		return raisePoll, !layout.TakesSteps()
	}
	seats := layout.Groups[topology.ControlGroup]
	if first := slices.IndexFunc(seats, func(s topology.Seat) bool { return c.maps.Reaches(s.Node) }); first >= 0 && seats[first].Node == c.mesh.ID {
		return stewardPoll, true
	}
	return deputyPoll, true
}

// step proposes the steps that are due, if any. It takes and returns the last map that called for no learner.
func (c *Changer) step(ctx context.Context, layout, planned *topology.Map) (*topology.Map, error) {
	witnesses, heard := witnessesOf(layout), newSurvey()
	c.ask(ctx, heard, witnesses)

	var due topology.Decision
	for group := range uint32(len(layout.Groups)) {
		for _, step := range layout.Group(group).Due(func(t moves.Tenure) moves.Stage { return heard.replica(group, t).Stage }) {
			due.Steps = append(due.Steps, topology.Step{Group: group, Step: step})
		}
	}
	if len(due.Steps) == 0 && layout == planned {
		return planned, nil
	}
	due, err := c.plan(ctx, layout, due, heard)
	if err != nil {
		return nil, err
	}
	if len(due.Steps) == 0 && len(witnesses) > 0 {
		return layout, nil
	}
	return nil, c.maps.Propose(ctx, layout, due)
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
	heard := newSurvey()
	c.ask(ctx, heard, append(c.maps.OtherMembers(), c.mesh.ID))
	for group, seats := range layout.Groups {
		if !slices.ContainsFunc(seats, func(s topology.Seat) bool { return heard.replica(uint32(group), s.Holder()).Stage == moves.Voting }) {
			return false
		}
	}
	return true
}
