// Package proof holds the two verifiers: of a proof by cases (cases.go), and in this file of
// the merging search's proof, which is an inductive invariant. That is a set of states that
// holds the start, is closed under every step, and has no step that breaks a promise.
//
// This verifier shares with its search only the handlers and package local, which runs
// them. It does not know how the set was found, nor of any reduction: whatever
// a search left out has to be in the set, or the set is not closed.
package proof

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/local"
)

// Proof is a set of states, as a union of boxes.
//
// A box is a view for each node, and then a state of the monitor. A state of the
// system is in the box if the monitor is in that state, each node is in its
// view, and each message ever sent is in the Inbox of its receiver's view.
type Proof struct {
	Graph *local.Graph
	// Folded says whether any step is silent. If not, a view is just its roots.
	Folded bool
	// Views may have gaps, to which nothing refers.
	Views []*View
	// Boxes begins with the one that holds the start.
	Boxes *local.Rows[uint32]
	Kinds *local.Rows[Kind]
	// Next lists, from First[box] on, what the box's Kind says.
	First, Next *local.Rows[uint32]
}

// Kind says why no step from a box leaves the set.
type Kind uint8

const (
	// Expanded: Next lists the box that holds the result of each exit that the
	// budgets allow, by node and then by exit.
	Expanded Kind = iota
	// Approximated: Next lists a view for each node. Those hold all that can follow.
	Approximated
	// Covered: Next lists a box that holds this one, and is not itself Covered.
	Covered
)

// View is a set of states of one node: those that silent steps lead to from
// Roots, each with at least as much spent as it takes to get there. A step is
// silent if it is an action or delivers from Inbox, and all its outputs are Muted.
type View struct {
	Roots []local.Point
	// Spent is no more than any root has spent. No step goes beyond Limit, so a
	// box can use the view only if the others leave the node no more than that.
	Spent, Limit local.Spent
	Inbox        local.Bits
	Muted        []local.Output // sorted
	// Exits must account for every step that is not silent. Only a view in a box
	// needs them.
	Exits []Exit
	// Covers lists, in order, views whose roots are among the states of this one.
	Covers []uint32
}

// Exit claims that the steps from a view that have this Effect lead into the view To.
type Exit struct {
	Effect local.Effect
	Spent  local.Spent
	To     uint32
}

// Nowhere is the To of an exit that no box can afford.
const Nowhere = math.MaxUint32

// Flaw is a reason why a proof does not hold.
type Flaw struct {
	// Views are those that are at fault.
	Views  []uint32
	Reason string
}

func (f *Flaw) Error() string { return f.Reason }

func flaw(views []uint32, format string, args ...any) *Flaw {
	return &Flaw{views, fmt.Sprintf(format, args...)}
}

// describe names some outputs for a person.
func (p *Proof) describe(outputs ...local.Output) string {
	if len(outputs) == 0 {
		return "a step"
	}
	switch o, names := p.Graph.Output(outputs[0]), p.Graph.System.Nodes; o.Kind {
	case local.Message:
		return fmt.Sprintf("sending %q to %s", o.Message.Delivery().Message, names[o.Message.To])
	case local.Events:
		return fmt.Sprintf("the events %+v", o.Events)
	case local.Goal:
		return fmt.Sprintf("reaching the goal %q", o.Goal)
	default:
		return fmt.Sprintf("the panic %q", o.Panic.Detail)
	}
}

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
	local.Parallel(ctx, workers, 0, p.Boxes.Len(), func() func(uint32) {
		var wider []uint32
		return func(id uint32) {
			views, check := p.views(id), p.checkBox
			switch *p.Kinds.At(id) {
			case Approximated:
				wider = p.successors(id, len(views), wider[:0])
				views, check = wider, p.checkApproximation
			case Covered:
				views, check = nil, p.checkCover
			case Expanded:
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

// spare returns what is left of the budgets in a box, or a flaw if its views have spent too much or stop short
// of that.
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

// checkApproximation checks that the views of an over-approximation begin where those of the box do, that
// they have no exits and hold all their own messages, and that the monitor accepts
// their events in any order.
func (p *Proof) checkApproximation(id uint32, wider []uint32) *Flaw {
	if _, f := p.spare(wider); f != nil {
		return f
	}
	var others []local.Output
	for node, view := range wider {
		v := p.Views[view]
		if own := p.Views[p.views(id)[node]]; !slices.Equal(v.Roots, own.Roots) || !own.Inbox.Within(v.Inbox) || len(v.Exits) > 0 {
			return flaw(nil, "the over-approximation of state %d does not cover %s", id, p.Graph.System.Nodes[node])
		}
		for _, o := range v.Muted {
			if info := p.Graph.Output(o); info.Kind != local.Message {
				others = append(others, o)
			} else if to := wider[info.Message.To]; !p.Views[to].Inbox.Has(uint32(info.Input)) {
				return flaw([]uint32{to}, "the over-approximation of state %d leaves out the message after %s", id, p.describe(o))
			}
		}
	}
	const mostMonitors = 1000
	monitors := []local.Monitor{p.monitor(id)}
	for at := 0; at < len(monitors); at++ {
		for _, o := range others {
			next, violation := p.Graph.Judge(monitors[at], o)
			if violation != nil {
				return flaw(nil, "a step in the over-approximation of state %d breaks %v", id, violation)
			} else if at == mostMonitors {
				return flaw(nil, "the monitor has too many states in the over-approximation of state %d", id)
			} else if !slices.Contains(monitors, next) {
				monitors = append(monitors, next)
			}
		}
	}
	return nil
}

// CheckViews returns a flaw for each of the given views that does not cover what
// it claims to, or has a step, not a silent one, for which none of its exits accounts.
// It stops when ctx ends.
func (p *Proof) CheckViews(ctx context.Context, workers int, views []uint32) (flaws []*Flaw) {
	var mu sync.Mutex
	local.Parallel(ctx, workers, 0, len(views), func() func(uint32) {
		c := viewChecker{Proof: p, ctx: ctx, visible: map[local.Effect][]local.Point{}}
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
	// visible holds the targets of the steps that are not silent, by their effect.
	visible         map[local.Effect][]local.Point
	states, targets local.Set
	// silent says which effects are, in the view that is being walked.
	silent local.ByEffect[bool]
}

func (c *viewChecker) check(id uint32) *Flaw {
	v := c.Views[id]
	clear(c.visible)
	c.walk(v, nil, func(effect local.Effect, to local.Point) { c.visible[effect] = append(c.visible[effect], to) })
	for _, inner := range v.Covers {
		if slices.ContainsFunc(c.Views[inner].Roots, func(root local.Point) bool { return !c.states.Covers(root) }) {
			return flaw(nil, "view %d does not cover view %d", id, inner)
		}
	}
	for _, effect := range slices.Sorted(maps.Keys(c.visible)) {
		c.targets.Reset()
		for _, to := range c.visible[effect] {
			c.targets.Add(to)
		}
		// Most targets can be reached from the exit's roots through other targets, so try that smaller walk
		// first.
		missing := c.uncovered(v, effect, c.visible[effect], &c.targets)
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

// walk sets c.states to the states of v, and calls visible for each step from them
// that is not silent. If within is set, it leaves out what is not in there.
func (c *viewChecker) walk(v *View, within *local.Set, visible func(local.Effect, local.Point)) {
	c.states.Reset()
	c.silent.Reset()
	later := slices.Clone(v.Roots) // and then steps that cost something, which mostly turn out covered
	for at, fetched := 0, 0; len(later) > 0; {
		for _, p := range later {
			c.states.Add(p)
		}
		for later = later[:0]; at < len(c.states.Points) && c.ctx.Err() == nil; at++ {
			if at == fetched {
				fetched += c.Graph.Prefetch(c.states.Points[at:])
			}
			from := c.states.Points[at]
			edges, _ := c.Graph.Edges(from.State, v.Inbox, from.Spent)
			for _, e := range edges {
				to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
				switch {
				case e.Delivery && !v.Inbox.Has(uint32(e.Input)), !to.Spent.Within(v.Limit):
				case !c.isSilent(v, e.Effect):
					visible(e.Effect, to)
				case e.To == from.State, within != nil && !within.Covers(to):
				case e.Budget == local.Free:
					c.states.Add(to)
				default:
					later = append(later, to)
				}
			}
		}
	}
}

func (c *viewChecker) isSilent(v *View, effect local.Effect) bool {
	silent, fresh := c.silent.At(effect)
	if fresh {
		*silent = c.Folded && subset(c.Graph.Outputs(effect), v.Muted)
	}
	return *silent
}

func subset(outputs, sorted []local.Output) bool {
	for _, o := range outputs {
		if _, found := slices.BinarySearch(sorted, o); !found {
			return false
		}
	}
	return true
}
