package deduce

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// narrow leaves out of c the paths that no run has, as far as it can tell, and
// returns nil if a node has none left.
//
// It lets all nodes go along all their arcs at once, each delivery waiting until
// some arc has sent its message, and each turn for the turn before. By induction on
// a run's steps, that takes every arc of the run. So the other arcs can go, and with
// them those that no longer lead to a path's end; then less is sent, and so on.
func (c *Case) narrow() *Case {
	if slices.Contains(c.Paths, nil) {
		return nil
	}
	for changed := true; changed; {
		changed = false
		f := c.flood()
		if f == nil {
			return nil
		}
		for node, paths := range c.Paths {
			if n := &f.nodes[node]; len(n.waiting) > 0 || slices.Contains(n.reached, false) {
				c.Paths[node], changed = paths.Only(n.reached, func(arc Arc) bool { return f.opens(node, arc) }), true
			}
			if c.Paths[node] == nil {
				return nil
			}
		}
	}
	return c
}

// flood is how far the nodes of a case get.
type flood struct {
	*Case
	nodes []front
	// effects and turns are those that have been had.
	effects table.Bits
	turns   uint8
}

// front is how far one node gets.
type front struct {
	limit   local.Spent
	inbox   table.Bits
	reached []bool
	// waiting holds the arcs from reached vertices that were not open.
	waiting []Arc
}

// flood returns nil if the nodes must spend more than the budgets allow.
func (c *Case) flood() *flood {
	least := slices.Repeat([]local.Spent{c.Graph.Limit}, len(c.Paths))
	for node, paths := range c.Paths {
		for _, v := range paths.Vertices {
			if v.Final {
				least[node] = least[node].Min(v.Spent)
			}
		}
	}
	f, most := &flood{Case: c}, limits(c.Graph, least)
	if most == nil {
		return nil
	}
	for node, limit := range most {
		f.nodes = append(f.nodes, front{limit: limit, reached: make([]bool, len(c.Paths[node].Vertices)), waiting: []Arc{{}}})
	}
	for moved := true; moved; {
		moved = false
		for node := range f.nodes {
			moved = f.advance(node) || moved
		}
	}
	return f
}

func (f *flood) opens(node int, arc Arc) bool {
	return (!arc.Delivery || f.nodes[node].inbox.Has(uint32(arc.Input))) && arc.Turn <= f.turns+1
}

// advance takes all the arcs that a node can, and reports whether there were any.
func (f *flood) advance(node int) (moved bool) {
	n, paths := &f.nodes[node], f.Paths[node]
	var stack []uint32
	take := func(arc Arc) bool {
		if !f.opens(node, arc) {
			return false
		}
		if paths.Vertices[arc.To].Spent.Within(n.limit) {
			f.note(arc)
			if moved = true; !n.reached[arc.To] {
				n.reached[arc.To], stack = true, append(stack, arc.To)
			}
		}
		return true
	}
	for n.waiting = slices.DeleteFunc(n.waiting, take); len(stack) > 0; {
		from := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for _, arc := range paths.Arcs(from) {
			if !take(arc) {
				n.waiting = append(n.waiting, arc)
			}
		}
	}
	return moved
}

func (f *flood) note(arc Arc) {
	if f.turns = max(f.turns, arc.Turn); f.effects.Has(uint32(arc.Effect)) {
		return
	}
	f.effects.Add(uint32(arc.Effect))
	for _, o := range f.Graph.Outputs(arc.Effect) {
		if info := f.Graph.Output(o); info.Kind == local.Message {
			f.nodes[info.Message.To].inbox.Add(uint32(info.Input))
		}
	}
}
