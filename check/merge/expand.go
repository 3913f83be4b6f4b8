package merge

import (
	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/table"
)

// expander works out the successors of boxes. Each worker has one.
type expander struct {
	*search
	// to is the box being made.
	to         box
	successors []uint32
	// inboxes and events hold what has been said in the seal being made.
	inboxes [][]local.Input
	events  []local.Output
	// The goals and cuts that this worker has already noted.
	goals, cuts table.Bits
	// legs, if set, collects every exit that is taken.
	legs *[]leg
}

// leg is an exit from a view.
type leg struct {
	view uint32
	exit exit
}

func (s *search) newExpander() *expander {
	return &expander{search: s, to: make(box, s.boxes.Width), inboxes: make([][]local.Input, s.boxes.Width-1)}
}

// start sets e.to to the first box.
func (e *expander) start() {
	clear(e.to)
	for node := range e.to.views() {
		e.to[node] = e.intern(e.newCore(e.newPlace([]local.Point{{State: local.State(node)}}), nil, false, e.graph.Limit), nil)
	}
	e.settle()
}

func (e *expander) expand(id uint32) *badStep {
	if *e.kinds.At(id) == proof.Covered {
		return nil
	}
	from := box(e.boxes.Row(id))
	e.tally(from)
	e.successors = e.successors[:0]
	if e.seal(from) {
		e.tally(e.to)
		*e.kinds.At(id), e.successors = proof.Sealed, append(e.successors, e.to.views()...)
	}
	for m := range e.moves(id) {
		if violation := e.take(m); violation != nil {
			return &badStep{m, violation}
		}
		e.successors = append(e.successors, e.boxes.intern(e.to))
	}
	first := e.next.Add(len(e.successors))
	*e.first.At(id) = first
	for i, successor := range e.successors {
		*e.next.At(first + uint32(i)) = successor
	}
	return nil
}

// take sets e.to to the box that a move leads to.
func (e *expander) take(m move) *check.Violation {
	from := box(e.boxes.Row(m.box))
	copy(e.to, from)
	d := e.detour(from[m.node], m.index)
	e.to[m.node] = d.to
	for _, l := range d.legs {
		if violation := e.emit(l); violation != nil {
			return violation
		}
	}
	if e.settle(); e.to.monitor() != from.monitor() {
		e.reviewEvents()
	}
	return nil
}

// emit shows the outputs of an exit to their receivers and to the monitor.
func (e *expander) emit(l leg) *check.Violation {
	if e.legs != nil {
		*e.legs = append(*e.legs, l)
	}
	for _, o := range e.graph.Outputs(l.exit.effect) {
		if info := e.graph.Output(o); info.Kind == local.Message {
			e.to[info.Message.To] = e.receive(e.to[info.Message.To], info)
		} else if next, violation := e.graph.Judge(e.to.monitor(), o); violation != nil {
			return violation
		} else {
			e.to[len(e.to)-1] = uint32(next)
		}
	}
	return nil
}

// settle makes e.to canonical: it mutes every output that is not news, and takes
// every exit that is free.
func (e *expander) settle() {
	b, lefts := e.to, e.left(e.to, make([]local.Spent, 0, 8))
	for again := true; again && !e.stopped(); {
		again = false
		for node, left := range lefts {
			b[node] = e.hush(b[node], left, e.isNews)
			if v := e.views.At(b[node]); e.uses(Detours) && v.free >= 0 {
				free := leg{b[node], v.exits[v.free]}
				b[node], again = e.resolve(free.exit.to), true
				e.emit(free)
			}
		}
	}
}

// isNews reports whether an output would change anything in e.to.
func (e *expander) isNews(o local.Output) bool {
	info := e.graph.Output(o)
	if info.Kind == local.Message {
		return e.arrive(e.views.At(e.to[info.Message.To]).core, info).news
	}
	next, violation := e.graph.Judge(e.to.monitor(), o)
	return next != e.to.monitor() || violation != nil || e.wrong[guess{output: info}]
}

// reviewEvents follows a change of the monitor. An event is muted on the guess
// that the monitor will never care about it.
func (e *expander) reviewEvents() {
	for _, view := range e.to.views() {
		for _, o := range e.views.At(view).muted {
			if info := e.graph.Output(o); info.Kind == local.Events && e.isNews(o) {
				e.note(func() { e.mistakes[guess{output: info}] = true })
			}
		}
	}
}

// tally notes the views that a box uses, the messages that are sent unasked in it, the goals
// that it reaches, and the budgets that cut it short.
func (e *expander) tally(b box) {
	for node, left := range e.left(b, make([]local.Spent, 0, 8)) {
		v := e.views.At(b[node])
		if !v.used.Load() && !v.used.Swap(true) {
			for _, x := range v.exits {
				e.link(v.core, e.views.At(x.to).core)
			}
		}
		for _, message := range v.unasked {
			e.arrive(e.views.At(b[message.Message.To]).core, message)
		}
		for _, goal := range v.goals {
			if goal.spent.Within(left) && !e.goals.Has(uint32(goal.output)) {
				e.goals.Add(uint32(goal.output))
				e.note(func() { e.reached[e.graph.Output(goal.output).Goal] = true })
			}
		}
		for i, name := range e.graph.Budgets {
			if int(v.wants[i]) > left.Of(local.Budget(i)) && !e.cuts.Has(uint32(i)) {
				e.cuts.Add(uint32(i))
				e.note(func() { e.cut[name] = true })
			}
		}
	}
}
