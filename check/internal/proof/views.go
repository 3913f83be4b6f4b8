package proof

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// CheckViews returns a flaw for each of the given views that does not cover what
// it claims to, or has a step, not a silent one, for which none of its exits accounts.
// It stops when ctx ends.
func (p *Proof) CheckViews(ctx context.Context, workers int, views []uint32) (flaws []*Flaw) {
	var mu sync.Mutex
	table.Parallel(ctx, workers, 0, len(views), func() func(uint32) {
		c := viewChecker{Proof: p, ctx: ctx, loud: map[local.Effect][]local.Point{}}
		return func(i uint32) {
			if f := c.check(views[i]); f != nil {
				mu.Lock()
				defer mu.Unlock()
				flaws = append(flaws, f)
			}
		}
	})
	return flaws
}

type viewChecker struct {
	*Proof
	ctx context.Context
	// loud holds where the steps that are not silent lead, by their effect.
	loud            map[local.Effect][]local.Point
	states, targets local.Set
}

func (c *viewChecker) check(id uint32) *Flaw {
	v := c.Views[id]
	clear(c.loud)
	c.walk(v, nil, func(effect local.Effect, to local.Point) { c.loud[effect] = append(c.loud[effect], to) })
	for _, inner := range v.Covers {
		if slices.ContainsFunc(c.Views[inner].Roots, func(root local.Point) bool { return !c.states.Covers(root) }) {
			return flaw(nil, "view %d does not cover view %d", id, inner)
		}
	}
	for _, effect := range slices.Sorted(maps.Keys(c.loud)) {
		c.targets.Reset()
		for _, to := range c.loud[effect] {
			c.targets.Add(to)
		}
		// The targets mostly lead to one another, so first try without leaving them.
		missing := c.uncovered(v, effect, c.loud[effect], &c.targets)
		if len(missing) > 0 && len(c.uncovered(v, effect, missing, nil)) > 0 {
			return flaw([]uint32{id}, "in view %d, it does not cover all that follows from %s at %s",
				id, c.describe(c.Graph.Outputs(effect)...), c.Graph.System.Nodes[c.Graph.Node(v.Roots[0].State)])
		}
	}
	return nil
}

// uncovered returns those of points that no exit of v with the effect covers.
func (c *viewChecker) uncovered(v *View, effect local.Effect, points []local.Point, within *local.Set) []local.Point {
	for _, x := range v.Exits {
		switch {
		case x.Effect != effect:
		case x.To == Nowhere:
			points = slices.DeleteFunc(points, func(p local.Point) bool { return x.Spent.Within(p.Spent) })
		case c.Views[x.To].Spent == x.Spent:
			c.walk(c.Views[x.To], within, func(local.Effect, local.Point) {})
			points = slices.DeleteFunc(points, c.states.Covers)
		}
	}
	return points
}

// walk sets c.states to the states of v, and calls loud for each step from them
// that is not silent. If within is set, it leaves out what is not in there.
func (c *viewChecker) walk(v *View, within *local.Set, loud func(local.Effect, local.Point)) {
	c.states.Reset()
	later := slices.Clone(v.Roots) // and then steps that cost something, which mostly turn out covered
	for at := 0; len(later) > 0; {
		for _, p := range later {
			c.states.Add(p)
		}
		for later = later[:0]; at < len(c.states.Points) && c.ctx.Err() == nil; at++ {
			from := c.states.Points[at]
			edges, _ := c.Graph.Edges(from.State, v.Inbox, from.Spent)
			for _, e := range edges {
				to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
				switch {
				case e.Delivery && !v.Inbox.Has(uint32(e.Input)), !to.Spent.Within(v.Limit):
				case !c.Folded || !subset(c.Graph.Outputs(e.Effect), v.Muted):
					loud(e.Effect, to)
				case within != nil && !within.Covers(to):
				case e.Budget == local.Free:
					c.states.Add(to)
				default:
					later = append(later, to)
				}
			}
		}
	}
}

func subset(outputs, sorted []local.Output) bool {
	for _, o := range outputs {
		if _, found := slices.BinarySearch(sorted, o); !found {
			return false
		}
	}
	return true
}
