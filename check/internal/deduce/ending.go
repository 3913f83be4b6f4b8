package deduce

import (
	"context"
	"iter"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Alarms returns the effects with which a node might break a promise next.
func (o *Outline) Alarms(g *local.Graph, node int) table.Bits {
	return o.NextWith(g, node, func(output local.Output) bool {
		_, violation := g.Judge(o.Monitor, output)
		return violation != nil
	})
}

// NextWith returns the effects that a node might have next, with a wanted output.
func (o *Outline) NextWith(g *local.Graph, node int, wanted func(local.Output) bool) (effects table.Bits) {
	for effect := range o.Next[node].All() {
		if slices.ContainsFunc(g.Outputs(local.Effect(effect)), wanted) {
			effects.Add(effect)
		}
	}
	return effects
}

// Ending returns the runs that are in the outline until their last step, which is
// a node's, and has one of some effects. That step's own outputs do not count.
// The result means nothing once ctx has ended.
func (o *Outline) Ending(ctx context.Context, g *local.Graph, node int, effects table.Bits) *Case {
	c := &Case{g, make([]*Paths, len(o.Limits))}
	for id := range c.Paths {
		var last table.Bits
		if id == node {
			last = effects
		}
		if c.Paths[id] = allPaths(ctx, g, o, id, last); c.Paths[id] == nil {
			return nil
		}
	}
	for i, output := range slices.Concat(o.Turns, o.Leads) {
		maker, turn := g.Maker(output), uint8(i+1)
		if i >= len(o.Turns) {
			turn = 0
		}
		c.Paths[maker] = c.Paths[maker].having(g, output, turn)
		if c.Paths[maker] == nil {
			return nil
		}
	}
	return c.narrow()
}

// scope is what one node can do, from its start, within an outline.
type scope struct {
	*local.Graph
	inbox   table.Bits
	limit   local.Spent
	allowed func(local.Effect) bool
}

// steps yields the edges that can be taken from a point, and where they lead.
func (s *scope) steps(from local.Point) iter.Seq2[local.Edge, local.Point] {
	return func(yield func(local.Edge, local.Point) bool) {
		edges, _ := s.Edges(from.State, s.inbox, from.Spent)
		for _, e := range edges {
			if to, ok := follow(from, e, s.inbox, s.limit); ok && !yield(e, to) {
				return
			}
		}
	}
}

// points returns all that the node can reach, unless ctx ends first.
func (s *scope) points(ctx context.Context, node int) (points local.Set) {
	points.Add(local.Point{State: local.State(node)})
	for at := 0; at < len(points.Points) && ctx.Err() == nil; at++ {
		for e, to := range s.steps(points.Points[at]) {
			if s.allowed(e.Effect) {
				points.Add(to)
			}
		}
	}
	return points
}

// allPaths returns the paths of a node that keep within what an outline might
// have. If there are last effects, a path must go on with a step that has one.
func allPaths(ctx context.Context, g *local.Graph, o *Outline, node int, last table.Bits) *Paths {
	s := scope{g, inbox(g, o.Might, node), o.Limits[node],
		effectsWhere(g, func(outputs []local.Output) bool { return table.BitsOf(outputs).Within(o.Might) })}
	points := s.points(ctx, node)
	if ctx.Err() != nil {
		return nil
	}
	// The last steps lead to vertices after those of the points, one for each cost.
	p, costs := new(Paths), []local.Spent(nil)
	for _, from := range points.Points {
		for e, to := range s.steps(from) {
			arc := Arc{Input: e.Input, Delivery: e.Delivery, Budget: e.Budget}
			if last.Has(uint32(e.Effect)) {
				if !slices.Contains(costs, to.Spent) {
					costs = append(costs, to.Spent)
				}
				arc.To, arc.Turn = uint32(len(points.Points)+slices.Index(costs, to.Spent)), uint8(len(o.Turns)+1)
				p.arcs = append(p.arcs, arc)
			}
			if s.allowed(e.Effect) {
				arc.To, arc.Effect, arc.Turn = uint32(points.Cheapest(to)), e.Effect, 0
				p.arcs = append(p.arcs, arc)
			}
		}
		p.add(from.Spent, last == nil)
	}
	for _, spent := range costs {
		p.add(spent, true)
	}
	return p.trimmed()
}
