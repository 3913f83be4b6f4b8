package members

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// plan adds the steps that choose learners. It asks each member that it would enrol or have copied, and plans again if one is away or lacks room.
func (c *Changer) plan(ctx context.Context, layout *topology.Map, d topology.Decision, heard *nodeReports) (topology.Decision, error) {
	for c.measure(ctx, heard, layout, nil); ; {
		away, measured := heard.away(), len(heard.disks)
		d.Full, d.Fits = heard.full(), newBudget(layout, heard, enrolPercent).fits
		planned, err := layout.Plan(d, away)
		if err != nil {
			return d, err
		}
		var needed []uint32
		for _, step := range planned.Steps {
			if step.Kind != moves.Enrol {
				continue
			}
			if _, member := layout.Node(step.Node); member {
				needed = append(needed, step.Node)
			}
			for _, seat := range layout.Groups[step.Group] {
				needed = append(needed, seat.Node, seat.Incumbent().Node)
			}
		}
		c.ask(ctx, heard, needed)
		if c.measure(ctx, heard, layout, planned.Steps); ctx.Err() != nil {
			return d, ctx.Err()
		}
		afforded, cramped := newBudget(layout, heard, enrolPercent).afford(planned.Steps[len(d.Steps):])
		if len(cramped) > 0 && len(heard.disks) > measured {
			c.askRoom(ctx, heard, append(c.maps.OtherMembers(), c.mesh.ID)) // or it might try them one by one
		} else if len(heard.away()) == len(away) {
			planned.Steps = slices.Concat(d.Steps, afforded)
			return pace(layout, planned, len(d.Steps), heard)
		}
	}
}

// healingLearners is how many seats one node copies at a time for nodes that are away.
const healingLearners = 16

// pace takes those enrolments out of a plan that would have healing copy too much at once. Later plans make them. If the control group
// is to be healed, it begins alone. A group that cannot be copied takes up nobody's turn.
func pace(layout *topology.Map, plan topology.Decision, given int, heard *nodeReports) (topology.Decision, error) {
	enrols := func(step topology.Step) bool { return step.Kind == moves.Enrol }
	first := slices.IndexFunc(plan.Steps[given:], enrols)
	if first < 0 {
		return plan, nil
	}
	wanted := plan.Steps[given+first:]
	plan.Steps = slices.Clip(plan.Steps[:given+first])
	next, err := layout.Apply(plan)
	if err != nil {
		return plan, err
	}
	heals := func(group uint32, seat int) bool {
		holder, _ := next.Node(next.Groups[group][seat].Node)
		return holder.Away && !holder.Leaving && !heard.stopped(next, group)
	}
	copying := map[uint32]int{}
	for _, move := range next.Moves() {
		if heals(move.Group, move.Seat) {
			copying[move.To.Node]++
		}
	}
	control := false
	for _, step := range wanted {
		if healing := heals(step.Group, int(step.Seat)); healing && step.Group == topology.ControlGroup {
			control = true
		} else if healing {
			if copying[step.Node]++; control || copying[step.Node] > healingLearners {
				continue
			}
		}
		plan.Steps = append(plan.Steps, step)
	}
	return plan, nil
}

// stopped reports whether the reports show that too few of a group's holders vote.
func (s *nodeReports) stopped(layout *topology.Map, group uint32) bool {
	seats, voters := layout.Groups[group], 0
	for _, seat := range seats {
		if s.nodes[seat.Node] == unasked || s.replica(group, seat.Holder()).Stage == moves.Voting || s.replica(group, seat.Incumbent()).Stage == moves.Voting {
			voters++
		}
	}
	return voters < paxos.Majority(len(seats))
}

// stoppedGroups asks the nodes that some moves depend on, and returns those of their groups that have stopped.
func (c *Changer) stoppedGroups(ctx context.Context, heard *nodeReports, layout *topology.Map, all []topology.Move) (groups []uint32) {
	var nodes []uint32
	for _, move := range all {
		groups, nodes = append(groups, move.Group), append(nodes, move.To.Node)
		for _, seat := range layout.Groups[move.Group] {
			nodes = append(nodes, seat.Node, seat.Incumbent().Node)
		}
	}
	c.ask(ctx, heard, nodes)
	return slices.DeleteFunc(distinct(groups), func(group uint32) bool { return !heard.stopped(layout, group) })
}
