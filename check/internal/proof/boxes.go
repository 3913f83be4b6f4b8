package proof

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Check returns the proof's flaws, or some of them. If it returns none and ctx
// has not ended, the proof holds.
func (p *Proof) Check(ctx context.Context, workers int) []*Flaw {
	for id, v := range p.Views {
		if v != nil && slices.ContainsFunc(v.Roots, func(root local.Point) bool { return !v.Spent.Within(root.Spent) }) {
			return []*Flaw{flaw(nil, "view %d overstates what it has spent", id)}
		}
	}
	if f := p.checkStart(); f != nil {
		return []*Flaw{f}
	}
	used := make([]atomic.Bool, len(p.Views))
	var first atomic.Pointer[Flaw]
	table.Parallel(ctx, workers, 0, p.Boxes.Len(), func() func(uint32) {
		var seal []uint32
		return func(id uint32) {
			views, check := p.views(id), p.checkBox
			switch *p.Kinds.At(id) {
			case Sealed:
				seal = p.successors(id, len(views), seal[:0])
				views, check = seal, p.checkSeal
			case Covered:
				views, check = nil, p.checkCover
			}
			for _, view := range views {
				if !used[view].Load() {
					used[view].Store(true)
				}
			}
			if f := check(id, views); f != nil {
				first.CompareAndSwap(nil, f)
			}
		}
	})
	var views []uint32
	for view, v := range p.Views {
		if used[view].Load() || v != nil && len(v.Covers) > 0 {
			views = append(views, uint32(view))
		}
	}
	flaws := p.CheckViews(ctx, workers, views)
	if f := first.Load(); f != nil {
		flaws = append(flaws, f)
	}
	return flaws
}

func (p *Proof) views(box uint32) []uint32 { return p.Boxes.Row(box)[:p.Boxes.Width-1] }

// successors appends the first n entries of Next for a box.
func (p *Proof) successors(box uint32, n int, to []uint32) []uint32 {
	for i := range uint32(n) {
		to = append(to, *p.Next.At(*p.First.At(box) + i))
	}
	return to
}

// spare returns what is left of the budgets in a box, if they allow it at all.
func (p *Proof) spare(views []uint32) (local.Spent, *Flaw) {
	spare := p.Graph.Limit
	for _, view := range views {
		if !p.Views[view].Spent.Within(spare) {
			return 0, flaw(nil, "a state has overspent a budget")
		}
		spare -= p.Views[view].Spent
	}
	for _, view := range views {
		if v := p.Views[view]; !(v.Spent + spare).Within(v.Limit) {
			return 0, flaw(nil, "view %d leaves out steps that the budgets allow", view)
		}
	}
	return spare, nil
}

func (p *Proof) monitor(box uint32) local.Monitor {
	return local.Monitor(p.Boxes.Row(box)[p.Boxes.Width-1])
}

func (p *Proof) checkStart() *Flaw {
	if p.Boxes.Len() == 0 || p.monitor(0) != 0 {
		return flaw(nil, "it does not hold the start")
	}
	for node, view := range p.views(0) {
		if !slices.Contains(p.Views[view].Roots, local.Point{State: local.State(node)}) {
			return flaw(nil, "it does not hold the start of %s", p.Graph.System.Nodes[node])
		}
	}
	return nil
}

// checkBox checks that each silent step stays in the box, and that each exit
// breaks no promise and leads into a box.
func (p *Proof) checkBox(id uint32, views []uint32) *Flaw {
	spare, f := p.spare(views)
	if f != nil {
		return f
	}
	next := *p.First.At(id)
	for node, view := range views {
		v := p.Views[view]
		for i := 0; p.Folded && i < len(v.Muted); i++ {
			if f := p.checkOutputs(id, v.Muted[i:i+1], id); f != nil {
				return f
			}
		}
		for _, x := range v.Exits {
			if !x.Spent.Within(spare + v.Spent) {
				continue
			}
			if x.To == Nowhere || int(next) >= p.Next.Len() || int(*p.Next.At(next)) >= p.Boxes.Len() {
				return flaw(nil, "state %d lacks a successor after %s", id, p.describe(p.Graph.Outputs(x.Effect)...))
			}
			if f := p.checkExit(id, node, x, *p.Next.At(next)); f != nil {
				return f
			}
			next++
		}
	}
	return nil
}

func (p *Proof) checkExit(from uint32, mover int, x Exit, to uint32) *Flaw {
	outputs, after := p.Graph.Outputs(x.Effect), p.views(to)
	for node, view := range p.views(from) {
		inner := view
		if node == mover {
			inner = x.To
		}
		if !p.includes(after[node], inner) || view != inner && !p.Views[view].Inbox.Within(p.Views[inner].Inbox) {
			return flaw([]uint32{view, inner, after[node]}, "the successor of state %d after %s does not cover %s",
				from, p.describe(outputs...), p.Graph.System.Nodes[node])
		}
	}
	return p.checkOutputs(from, outputs, to)
}

func (p *Proof) checkCover(id uint32, _ []uint32) *Flaw {
	outer := p.successors(id, 1, make([]uint32, 0, 1))[0]
	if *p.Kinds.At(outer) == Covered || p.monitor(outer) != p.monitor(id) {
		return flaw(nil, "state %d is not covered by state %d", id, outer)
	}
	for node, view := range p.views(id) {
		if !p.includes(p.views(outer)[node], view) {
			return flaw(nil, "state %d is not covered by state %d at %s", id, outer, p.Graph.System.Nodes[node])
		}
	}
	return nil
}

// includes reports whether one view has all the states and messages of another.
func (p *Proof) includes(outer, inner uint32) bool {
	if outer == inner {
		return true
	}
	o, i := p.Views[outer], p.Views[inner]
	_, covered := slices.BinarySearch(o.Covers, inner)
	return (covered || slices.Equal(o.Roots, i.Roots)) && i.Inbox.Within(o.Inbox) && subset(i.Muted, o.Muted)
}

// checkOutputs checks that the box to holds what the outputs of one step make of
// the network and the monitor of the box from.
func (p *Proof) checkOutputs(from uint32, outputs []local.Output, to uint32) *Flaw {
	monitor := p.monitor(from)
	for _, o := range outputs {
		if info := p.Graph.Output(o); info.Kind == local.Message {
			if view := p.views(to)[info.Message.To]; !p.Views[view].Inbox.Has(uint32(info.Input)) {
				return flaw([]uint32{view}, "state %d leaves out the message after %s", to, p.describe(o))
			}
			continue
		}
		next, violation := p.Graph.Judge(monitor, o)
		if violation != nil {
			return flaw(nil, "a step from state %d breaks %v", from, violation)
		}
		monitor = next
	}
	if monitor != p.monitor(to) {
		return flaw(nil, "state %d has the wrong monitor after %s", to, p.describe(outputs...))
	}
	return nil
}
