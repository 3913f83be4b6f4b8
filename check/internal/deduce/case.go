package deduce

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Case is a set of runs. In each of them every node takes one of its Paths, but
// not every choice of paths is a run. A nil Case has no run.
type Case struct {
	Graph *local.Graph
	Paths []*Paths
}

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

// Having returns the runs of c in which a message is sent.
func (c *Case) Having(message local.Output) *Case {
	sender, paths := c.Graph.Maker(message), slices.Clone(c.Paths)
	paths[sender] = paths[sender].having(c.Graph, message, 0)
	return (&Case{c.Graph, paths}).narrow()
}

// Lacking returns the runs of c in which a message is not sent.
func (c *Case) Lacking(message local.Output) *Case {
	sender, paths, sends := c.Graph.Maker(message), slices.Clone(c.Paths), effectsWith(c.Graph, message)
	paths[sender] = paths[sender].Only(nil, func(arc Arc) bool { return !sends(arc.Effect) })
	return (&Case{c.Graph, paths}).narrow()
}
