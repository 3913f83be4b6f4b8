package search

import (
	"math"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
)

// This file finds the successors of a box, and has the three reductions that spare that work:
// over-approximation, covering and detours.

// expander works out the successors of boxes. Each worker has one.
type expander struct {
	*merger
	// to is the box being made.
	to         box
	successors []uint32
	// inboxes and events hold what has been sent and shown in the over-approximation being made.
	inboxes [][]local.Input
	events  []local.Output
	// The goals and cuts that this worker has already noted.
	goals, cuts local.Bits
	// legs, if set, collects every exit that is taken.
	legs *[]leg
}

// leg is an exit from a view.
type leg struct {
	view uint32
	exit exit
}

func (s *merger) newExpander() *expander {
	return &expander{merger: s, to: make(box, s.boxes.Width), inboxes: make([][]local.Input, s.boxes.Width-1)}
}

// start sets e.to to the first box.
func (e *expander) start() {
	clear(e.to)
	for node := range e.to.views() {
		e.to[node] = e.intern(e.newBase(e.newRootSet([]local.Point{{State: local.State(node)}}), nil, false, e.graph.Limit), nil)
	}
	e.settle()
}

func (e *expander) expand(id uint32) *badStep {
	if *e.kinds.At(id) == proof.Covered {
		return nil
	}
	from := box(e.boxes.Row(id))
	e.recordUse(from)
	e.successors = e.successors[:0]
	if e.approximate(from) {
		e.recordUse(e.to)
		*e.kinds.At(id), e.successors = proof.Approximated, append(e.successors, e.to.views()...)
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

// settle makes e.to canonical: it mutes every output that would change nothing, and takes every free exit (see
// exit.free).
func (e *expander) settle() {
	b, lefts := e.to, e.left(e.to, make([]local.Spent, 0, 8))
	for again := true; again && !e.stopped(); {
		again = false
		for node, left := range lefts {
			b[node] = e.muteRedundant(b[node], left, e.isNews)
			if v := e.views.At(b[node]); e.uses(Detours) && v.free >= 0 {
				free := leg{b[node], v.exits[v.free]}
				b[node], again = e.resolve(free.exit.to), true
				_ = e.emit(free) // a free exit has only messages and goals, which violate nothing
			}
		}
	}
}

// isNews reports whether an output would change anything in e.to.
func (e *expander) isNews(o local.Output) bool {
	info := e.graph.Output(o)
	if info.Kind == local.Message {
		return e.arrive(e.views.At(e.to[info.Message.To]).base, info).news
	}
	next, violation := e.graph.Judge(e.to.monitor(), o)
	return next != e.to.monitor() || violation != nil || e.wrong[guess{output: info}]
}

// reviewEvents is called when the monitor's state has changed. An event is muted on the guess that it will
// never affect the monitor, so one that now does is noted as a wrong guess.
func (e *expander) reviewEvents() {
	for _, view := range e.to.views() {
		for _, o := range e.views.At(view).muted {
			if info := e.graph.Output(o); info.Kind == local.Events && e.isNews(o) {
				e.note(func() { e.mistakes[guess{output: info}] = true })
			}
		}
	}
}

// recordUse notes what a box contributes to the proof and the report: its views, the messages that they send
// silently, the goals that it reaches, and the budgets that cut it short.
func (e *expander) recordUse(b box) {
	for node, left := range e.left(b, make([]local.Spent, 0, 8)) {
		v := e.views.At(b[node])
		if !v.used.Load() && !v.used.Swap(true) {
			for _, x := range v.exits {
				e.link(v.base, e.views.At(x.to).base)
			}
		}
		for _, message := range v.unasked {
			e.arrive(e.views.At(b[message.Message.To]).base, message)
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

// approximate tries to show at once that nothing bad can follow from a box. It lets each node
// send all that it might, even messages that no one run has together, and shows the monitor
// all events in every order. If even that breaks no promise, the box needs no successors,
// and e.to is left holding the over-approximation. Otherwise nothing is concluded.
//
// In a protocol that decides something, this ends the search wherever only one
// outcome is left, which is nearly everywhere.
func (e *expander) approximate(from box) bool {
	if !e.uses(Approximation) || !e.uses(Fold) || e.approximationCredit() < 0 {
		return false
	}
	lefts := e.left(from, make([]local.Spent, 0, 8))
	for node, left := range lefts {
		if e.views.At(from[node]).mayBegin(left) {
			return false
		}
		e.inboxes[node] = append(e.inboxes[node][:0], e.baseOf(from[node]).inbox...)
		e.to[node] = unfinished
	}
	e.events = e.events[:0]
	for round := 0; slices.Contains(e.to.views(), unfinished); round++ {
		// Proposers usually have the lowest ids and the largest views, so they are tried last.
		for node, left := range slices.Backward(lefts) {
			if e.to[node] == unfinished && (round == mostRounds || !e.sendAll(from, node, left)) {
				return false
			}
		}
	}
	for node, view := range e.to.views() {
		own, open := e.views.At(from[node]).base, e.views.At(view).base
		e.bases.At(own).approximations.Get(open, func() struct{} { return e.link(own, open) })
	}
	return true
}

const (
	// unfinished stands for the view of a node that has more to send.
	unfinished = math.MaxUint32
	// mostRounds ends an exchange that contradictory messages would keep going for ever.
	mostRounds = 12
)

// approximationCredit returns how many more states over-approximation may visit. A node that
// gets contradictory messages can have far more states than in any run, or no end of them, so
// this shortcut gets only a multiple of the work that the search does anyway.
func (s *merger) approximationCredit() int64 {
	const grant, multiple = 1 << 10, 4
	return grant + multiple*s.walked.Load() - s.approximating.Load()
}

// sendAll sends all that a node might, and reports whether the over-approximation may still hold.
func (e *expander) sendAll(from box, node int, left local.Spent) bool {
	open := func(limit local.Spent) uint32 {
		return e.resolve(e.intern(e.newBase(e.baseOf(from[node]).rootSet, e.inboxes[node], true, limit), nil))
	}
	// Prefer the view with the whole budget, which many boxes can share. It will not do if the node would then
	// send something that it cannot afford in this box.
	if len(e.views.At(from[node]).initiatives) > 0 || !e.views.At(open(e.graph.Limit)).costliest.Within(left) {
		e.to[node] = open(left)
	} else {
		e.to[node] = open(e.graph.Limit)
	}
	// Give up if the node might make two different broadcasts. The others would receive both, which takes them
	// through many states that no run has, and rarely proves anything.
	if v := e.views.At(e.to[node]); v.broadcasts > 1 || v.abandoned {
		return false
	}
	v, known := e.views.At(e.to[node]), len(e.events)
	if v.mayBegin(left) || !e.harmless(e.to[node], left) {
		return false
	}
	for _, o := range v.silent {
		info := e.graph.Output(o)
		if to := info.Message.To; info.Kind == local.Message && !slices.Contains(e.inboxes[to], info.Input) && !e.isNoise(info, true) {
			e.inboxes[to], e.to[to] = append(e.inboxes[to], info.Input), unfinished
		} else if info.Kind != local.Message && !slices.Contains(e.events, o) {
			e.events = append(e.events, o)
		}
	}
	return len(e.events) == known || safeInAnyOrder(e.graph, from.monitor(), e.events)
}

// mayBegin reports whether a node can still begin something, such as a ballot. No
// over-approximation is tried then, since in one the nodes would outbid each other without end.
func (s *summary) mayBegin(left local.Spent) bool {
	return slices.ContainsFunc(s.initiatives, func(spent local.Spent) bool { return spent.Within(left) })
}

// harmless reports whether a view in an over-approximation hides no goal that is still sought.
func (e *expander) harmless(view uint32, left local.Spent) bool {
	return len(e.unreached) == 0 || !slices.ContainsFunc(e.views.At(view).goals, func(goal costed) bool {
		return goal.spent.Within(left) && slices.Contains(e.unreached, e.graph.Output(goal.output).Goal)
	})
}

// safeInAnyOrder reports whether the monitor accepts any sequence of the events.
func safeInAnyOrder(graph *local.Graph, start local.Monitor, events []local.Output) bool {
	const patience = 64 // a monitor that counts has no end of states
	monitors := append(make([]local.Monitor, 0, 8), start)
	for at := 0; at < len(monitors); at++ {
		for _, o := range events {
			next, violation := graph.Judge(monitors[at], o)
			if violation != nil || len(monitors) > patience {
				return false
			}
			if !slices.Contains(monitors, next) {
				monitors = append(monitors, next)
			}
		}
	}
	return true
}

// A box lies within another if the same messages have been sent in both, and yet its nodes
// have fewer possible states: say, four acceptors have promised where three were enough.
// Whatever can follow from it can follow from the other, so it is not expanded.

// family holds boxes that have the same monitor and the same inboxes.
type family struct {
	sync.Mutex
	// widest are those that no other covers, and fresh those of the latest level.
	widest, fresh []uint32
}

// coverer compares the boxes of one level with their families.
type coverer struct {
	*merger
	// states holds the states of the views that were needed in this level.
	states local.Index[uint32, viewStates]
}

type viewStates struct {
	once sync.Once
	local.Set
}

// cover marks the boxes from start up to end that lie within others.
func (s *merger) cover(start, end int) {
	s.spreadInboxes()
	var touched local.Rows[*family]
	local.Parallel(s.ctx, s.opts.Workers, start, end, func() func(uint32) {
		return func(id uint32) {
			f := s.families.At(s.families.Intern(s.familyKey(s.boxes.Row(id)), func(uint32, *family) {}))
			f.Lock()
			defer f.Unlock()
			if f.fresh = append(f.fresh, id); len(f.fresh) == 1 {
				*touched.At(touched.Add(1)) = f
			}
		}
	})
	c := &coverer{merger: s}
	local.Parallel(s.ctx, s.opts.Workers, 0, touched.Len(), func() func(uint32) {
		return func(i uint32) { c.admit(*touched.At(i)) }
	})
}

func (s *merger) familyKey(b box) uint64 {
	key := append(make(box, 0, 8), b...)
	for node, view := range b.views() {
		key[node] = s.baseOf(view).inboxHash
	}
	return key.hash()
}

// admit sorts a family's fresh boxes into the widest and the covered. A box is
// covered only by one that is not, as the verifier requires.
func (c *coverer) admit(f *family) {
	old, narrower := len(f.widest), []uint32(nil)
	for _, id := range f.fresh {
		if c.coveredBy(f.widest, id) >= 0 {
			narrower = append(narrower, id)
			continue
		}
		kept := slices.DeleteFunc(f.widest[old:], func(rival uint32) bool {
			within := c.within(rival, id)
			if within {
				narrower = append(narrower, rival)
			}
			return within
		})
		f.widest = append(f.widest[:old+len(kept)], id)
	}
	for _, id := range narrower {
		if i := c.coveredBy(f.widest, id); i >= 0 {
			c.markCovered(id, f.widest[i])
		} else {
			f.widest = append(f.widest, id)
		}
	}
	f.fresh = nil
}

func (c *coverer) coveredBy(candidates []uint32, id uint32) int {
	return slices.IndexFunc(candidates, func(outer uint32) bool { return c.within(id, outer) })
}

func (c *coverer) markCovered(id, by uint32) {
	*c.kinds.At(id), *c.first.At(id) = proof.Covered, c.next.Add(1)
	*c.next.At(*c.first.At(id)) = by
	for node, inner := range box(c.boxes.Row(id)).views() {
		if outer := c.views.At(c.boxes.Row(by)[node]); outer != c.views.At(inner) {
			outer.covers.Get(inner, func() struct{} { return c.link(c.views.At(inner).base, outer.base) })
		}
	}
}

// within reports whether one box lies within another.
func (c *coverer) within(inner, outer uint32) bool {
	in, out := box(c.boxes.Row(inner)), box(c.boxes.Row(outer))
	for node, view := range slices.Backward(in.views()) {
		if view != out[node] && !c.views.At(out[node]).holds.Get(view, func() bool { return c.holds(out[node], view) }) {
			return false
		}
	}
	return in.monitor() == out.monitor()
}

// holds reports whether a view has all the states of another, and would learn
// nothing from the messages that the other has set aside.
func (c *coverer) holds(outer, inner uint32) bool {
	out, in := c.baseOf(outer), c.baseOf(inner)
	unheard := func(o local.Output) bool { return !slices.Contains(c.views.At(outer).silent, o) }
	// Views must have spent the same. A root set that costs something to reach, such as the one after a crash,
	// is shared by many histories, and covering with it would mix up the messages that each of them set aside.
	if out.spent != in.spent || slices.ContainsFunc(c.views.At(inner).silent, unheard) {
		return false
	}
	states := c.states.At(c.states.Intern(outer, func(uint32, *viewStates) {}))
	states.once.Do(func() {
		w := c.newWalk(c.views.At(outer))
		defer w.release()
		states.Set = w.reached.Clone()
	})
	if slices.ContainsFunc(in.roots, func(root local.Point) bool { return !states.Covers(root) }) {
		return false
	}
	for input := range in.full.All() {
		if message := c.message(in.node, local.Input(input)); !out.full.Has(input) && !c.isNoise(message, false) &&
			len(c.relevant(out.rootSet, append(slices.Clip(out.inbox), message.Input), false)) > len(out.inbox) {
			return false
		}
	}
	return true
}

// detour is a sequence of exits that ends in the same roots as one direct exit, and has at least its effect.
type detour struct {
	legs []leg
	to   uint32
}

// detour looks for other exits that a node can take first, and still end in the
// same roots. It has then sent more and lost nothing, so the direct way is not needed.
func (s *merger) detour(view uint32, index int) *detour {
	return s.views.At(view).detours.Get(index, func() *detour {
		direct := s.views.At(view).exits[index]
		target := s.views.At(direct.to)
		legs, muted := []leg{{view, direct}}, slices.Clone(target.muted)
		for s.uses(Detours) && !s.stopped() {
			first, then, ok := s.split(legs[len(legs)-1])
			if !ok {
				break
			}
			legs = append(legs[:len(legs)-1], first, then)
			for _, o := range s.graph.Outputs(first.exit.effect) {
				if s.graph.Output(o).Kind == local.Message {
					muted = append(muted, o)
				}
			}
		}
		s.resolve(direct.to) // the verifier needs it
		return &detour{legs, s.resolve(s.intern(target.base, sortedSet(muted)))}
	})
}

// split looks for two legs that do all that one does, and send more.
func (s *merger) split(l leg) (first, then leg, ok bool) {
	rootSet := s.baseOf(l.exit.to).rootSet
	for _, x := range s.views.At(l.view).exits {
		if !x.sendsOnly || x.effect == l.exit.effect || !x.spent.Within(l.exit.spent) {
			continue
		}
		between := s.resolve(x.to)
		for _, y := range s.views.At(between).exits {
			if y.effect == l.exit.effect && s.baseOf(y.to).rootSet == rootSet {
				return leg{l.view, x}, leg{between, y}, true
			}
		}
	}
	return first, then, false
}
