package search

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check/internal/local"
)

// This file lists the states of one view, and sums up what the rest of the system can see of them.

// walk visits the states of one view.
type walk struct {
	*merger
	base  *base
	inbox local.Bits
	muted []local.Output

	reached local.Set
	// ways says how each point of reached was first reached.
	ways []walkInput
	// effects holds the steps that had any, by their effect.
	effects     local.ByEffect[effectSteps]
	wants       wants
	initiatives []local.Spent
	// active has the inputs that did anything.
	active local.Bits
	// abandoned is set if the walk stopped at its limit.
	abandoned bool
	// beyond becomes the summary's.
	beyond []*local.OutputInfo

	// Scratch space.
	later   []walkStep
	targets targetGraph
}

// walkInput is an input at an index of walk.reached, or at -1 for a root.
type walkInput struct {
	from  int
	input local.Input
}

type walkStep struct {
	walkInput
	to local.Point
}

// effectSteps are those with one effect. Of silent ones, only the cheapest are kept.
type effectSteps struct {
	silent bool
	says   bool // more than goals
	all    []walkStep
}

var walkPool = sync.Pool{New: func() any { return new(walk) }}

func (s *merger) newWalk(v *view) *walk { return s.walkUpTo(v, math.MaxInt64) }

// walkUpTo abandons the walk once it has visited so many states.
func (s *merger) walkUpTo(v *view, most int64) *walk {
	w := walkPool.Get().(*walk)
	w.merger, w.muted, w.base = s, v.muted, s.bases.At(v.base)
	w.inbox, w.ways, w.wants = local.BitsOf(w.base.inbox), w.ways[:0], wants{}
	w.initiatives, w.active, w.abandoned, w.beyond = nil, w.active[:0], false, nil
	w.reached.Reset()
	w.effects.Reset()
	for _, root := range w.base.roots {
		w.later = append(w.later, walkStep{walkInput{from: -1}, root})
	}
	// Steps that spend wait until the others are done. Most lead to states that
	// have been reached for less by then.
	for at, fetched := 0, 0; len(w.later) > 0; {
		for _, step := range w.later {
			w.reach(step)
		}
		for w.later = w.later[:0]; at < len(w.reached.Points); at++ {
			if w.abandoned = int64(at) > most; w.abandoned {
				w.later = w.later[:0]
				return w
			}
			if at == fetched {
				fetched += w.graph.Prefetch(w.reached.Points[at:])
			}
			w.visit(at)
		}
	}
	return w
}

// edges has none once the search is stopped, which ends every walk, even over a
// node that has no end of states.
func (s *merger) edges(from local.State, inbox local.Bits, spent local.Spent) ([]local.Edge, uint16) {
	if s.stopped() {
		return nil, 0
	}
	return s.graph.Edges(from, inbox, spent)
}

func (w *walk) release() {
	w.merger, w.muted, w.base = nil, nil, nil
	walkPool.Put(w)
}

func (w *walk) reach(s walkStep) {
	if w.reached.Add(s.to) {
		w.ways = append(w.ways, s.walkInput)
	}
}

func (w *walk) visit(at int) {
	from := w.reached.Points[at]
	edges, offered := w.edges(from.State, w.inbox, from.Spent)
	w.wants.note(offered, from.Spent)
	for _, e := range edges {
		to, ok := w.follow(from, e)
		if !ok {
			continue
		}
		w.active.Add(uint32(e.Input))
		s := walkStep{walkInput{at, e.Input}, to}
		if e.Effect != local.NoEffect || !w.uses(Fold) {
			group := w.stepsWith(e.Effect)
			if group.says && e.Budget != local.Free && !slices.Contains(w.initiatives, to.Spent) {
				w.initiatives = append(w.initiatives, to.Spent)
			}
			if !group.silent || !slices.ContainsFunc(group.all, func(old walkStep) bool { return old.to.Spent.Within(to.Spent) }) {
				group.all = append(group.all, s)
			}
			if !group.silent {
				continue
			}
		}
		switch {
		case e.To == from.State:
		case e.Budget == local.Free:
			w.reach(s)
		default:
			w.later = append(w.later, s)
		}
	}
}

// wants holds, for each budget, the most that a node would spend of it.
type wants [local.MostBudgets]uint8

// note takes in a state that offers actions from some budgets.
func (w *wants) note(offered uint16, spent local.Spent) {
	for offered &^= 1 << local.Free; offered != 0; offered &= offered - 1 {
		b := local.Budget(bits.TrailingZeros16(offered))
		w[b] = max(w[b], uint8(spent.Of(b)+1))
	}
}

// follow returns where an edge leads, if it can be taken.
func (w *walk) follow(from local.Point, e local.Edge) (local.Point, bool) {
	to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
	return to, to.Spent.Within(w.base.limit) && (!e.Delivery || w.inbox.Has(uint32(e.Input)))
}

func (w *walk) stepsWith(effect local.Effect) *effectSteps {
	group, fresh := w.effects.At(effect)
	if fresh {
		isSaid := func(o local.Output) bool { return w.graph.Output(o).Kind != local.Goal }
		*group = effectSteps{w.isSilent(effect), slices.ContainsFunc(w.graph.Outputs(effect), isSaid), group.all[:0]}
	}
	return group
}

func (w *walk) isSilent(effect local.Effect) bool {
	return w.uses(Fold) && !slices.ContainsFunc(w.graph.Outputs(effect), func(o local.Output) bool { return !w.isMuted(o) })
}

func (w *walk) isMuted(o local.Output) bool {
	info := w.graph.Output(o)
	return w.base.open || info.Kind == local.Goal || slices.Contains(w.muted, o) || w.uses(Fold) && w.isNoise(info, false)
}

// summary is what a view's states can do, as the rest of the system sees it.
type summary struct {
	exits []exit
	// free is the index of a free exit, or -1.
	free int
	// abandoned is set in an over-approximation that was too large to walk, and is given up.
	abandoned bool
	// beyond has the noise of the steps for which an exit lacks a root: see sources. They come after the exit, outside the view.
	beyond []*local.OutputInfo
	*viewOutputs
}

// viewOutputs is what a view can output, and at what cost. Many views share one.
type viewOutputs struct {
	// visible lists the outputs that are not muted, and silent, in order, those that are.
	visible []costed
	silent  []local.Output
	// unasked are the messages that were muted without checking whether they are news to their receiver:
	// noise, and all in an over-approximation.
	unasked []*local.OutputInfo
	goals   []costed
	wants   wants

	// The rest guides over-approximation. Initiatives lists what the node will have spent after
	// each step that both spends and has an output, such as a request or a timeout.
	initiatives []local.Spent
	// costliest is a budget that suffices for every output. broadcasts counts the effects that send several
	// messages and have no event.
	costliest  local.Spent
	broadcasts int
}

// exit stands for all the visible steps from a view that have one effect.
type exit struct {
	effect local.Effect
	// to is the view that they lead to, not yet summarised, and spent is that view's.
	to    uint32
	spent local.Spent
	// sendsOnly is set if the effect is nothing but messages and goals. Such an exit
	// is free if it leads back to the same root set, so that taking it costs the node no choice.
	sendsOnly, free bool
}

// costed is an output, with what the node will have spent once it has made it.
type costed struct {
	output local.Output
	spent  local.Spent
}

// occurring returns those of some muted outputs that the view has.
func (s *summary) occurring(muted []local.Output) []local.Output {
	return slices.DeleteFunc(slices.Clone(muted), func(o local.Output) bool { return !slices.Contains(s.silent, o) })
}

func (w *walk) summarise() *summary {
	effects := slices.SortedFunc(slices.Values(w.effects.Effects), w.graph.CompareEffects)
	sum := &summary{abandoned: w.abandoned, viewOutputs: w.outputsOf(effects)}
	// Views that differ only in what never occurs share this summary, so none of
	// that may show in it. Nor is it muted after an exit, where it may well occur: see sources.
	w.muted = sum.occurring(w.muted)
	for _, effect := range effects {
		if !w.stepsWith(effect).silent {
			sum.exits = w.appendExits(sum.exits, effect)
		}
	}
	sum.exits, sum.beyond = slices.Clone(sum.exits), w.beyond
	sum.free = slices.IndexFunc(sum.exits, func(x exit) bool { return x.free })
	if w.base.open && !w.abandoned {
		for _, in := range w.base.inbox {
			w.base.inert.Get(in, func() bool { return !w.active.Has(uint32(in)) })
		}
	}
	return sum
}

func (w *walk) outputsOf(effects []local.Effect) *viewOutputs {
	v := viewOutputs{wants: w.wants, initiatives: w.initiatives}
	for _, effect := range effects {
		w.sortOutputs(&v, effect)
	}
	v.silent = sortedSet(v.silent)
	var unasked []local.Output
	for _, o := range v.silent {
		if info := w.graph.Output(o); w.base.open && info.Kind == local.Message || w.isNoise(info, false) {
			v.unasked, unasked = append(v.unasked, info), append(unasked, o)
		}
	}
	key := append(local.AppendKey(local.AppendKey(nil, v.silent), unasked), v.wants[:]...)
	for _, n := range []int{len(v.visible), len(v.goals), v.broadcasts, int(v.costliest)} {
		key = binary.AppendUvarint(key, uint64(n))
	}
	for _, c := range slices.Concat(v.visible, v.goals) {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(c.output)), uint64(c.spent))
	}
	for _, spent := range v.initiatives {
		key = binary.AppendUvarint(key, uint64(spent))
	}
	return w.outputs.At(w.outputs.Intern(string(key), func(_ uint32, stored *viewOutputs) { *stored = v }))
}

// sortOutputs enters the outputs of one effect in a viewOutputs.
func (w *walk) sortOutputs(v *viewOutputs, effect local.Effect) {
	group := w.stepsWith(effect)
	var kinds [local.Panic + 1]int
	for _, o := range w.graph.Outputs(effect) {
		kind := w.graph.Output(o).Kind
		if kinds[kind]++; !w.isMuted(o) {
			v.visible = appendCosts(v.visible, o, group.all)
			continue
		}
		if v.silent = append(v.silent, o); kind == local.Goal {
			v.goals = appendCosts(v.goals, o, group.all)
		}
	}
	if w.base.open && group.says {
		v.costliest = v.costliest.Max(group.all[0].to.Spent)
	}
	if kinds[local.Message] > 1 && kinds[local.Events] == 0 {
		v.broadcasts++
	}
}

// appendCosts lists the cheapest ways in which the steps make an output.
func appendCosts(list []costed, o local.Output, steps []walkStep) []costed {
	for i, s := range steps {
		if i > 0 && s.to.Spent == steps[i-1].to.Spent {
			continue
		}
		if !slices.ContainsFunc(list, func(c costed) bool { return c.output == o && c.spent.Within(s.to.Spent) }) {
			list = append(list, costed{o, s.to.Spent})
		}
	}
	return list
}

// appendExits sums up the steps with one effect. What it sends is muted from
// then on, because sending it again changes nothing.
func (w *walk) appendExits(exits []exit, effect local.Effect) []exit {
	muted, sendsOnly := slices.Clone(w.muted), w.uses(Fold)
	for _, o := range w.graph.Outputs(effect) {
		if kind := w.graph.Output(o).Kind; kind == local.Message && w.uses(Fold) {
			muted = append(muted, o)
		} else if kind != local.Goal {
			sendsOnly = false
		}
	}
	muted = sortedSet(muted)
	for points := w.sources(w.stepsWith(effect).all); len(points) > 0; {
		// A root set has one least root, so that budgets can be added up exactly.
		roots := []local.Point{points[0]}
		points = slices.DeleteFunc(points[1:], func(p local.Point) bool {
			joins := w.uses(Sets) && roots[0].Spent.Within(p.Spent)
			if joins {
				roots = append(roots, p)
			}
			return joins
		})
		rootSet := w.newRootSet(roots)
		to := w.intern(w.newBase(rootSet, w.base.inbox, false, w.base.limit), muted)
		exits = append(exits, exit{effect, to, rootSet.spent, sendsOnly, sendsOnly && rootSet == w.base.rootSet})
	}
	return exits
}

// targetGraph is the graph of silent steps among the points that some steps lead to.
type targetGraph struct {
	local.Set
	// The successors of point i are next[first[i]:first[i+1]].
	first, next      []int32
	entered, covered []bool
}

// sources returns, in a canonical order, those targets of the steps that cannot be reached from another target
// by silent steps. They are the roots of the next view. This is what removes most states of a flush: a node
// that replies after taking in further requests is in a state that it also reaches by replying first.
func (w *walk) sources(steps []walkStep) (sources []local.Point) {
	t := w.linkTargets(steps)
	byContent := func(a, b local.Point) int {
		return cmp.Or(cmp.Compare(a.Spent, b.Spent), w.graph.Compare(a.State, b.State))
	}
	take := func(at int32) {
		sources = append(sources, t.Points[at])
		t.cover(at)
	}
	var rest []int32
	for at := range int32(len(t.Points)) {
		if t.entered[at] {
			rest = append(rest, at)
		} else {
			take(at)
		}
	}
	// What is still not covered lies on or beyond a cycle.
	rest = slices.DeleteFunc(rest, func(at int32) bool { return t.covered[at] })
	slices.SortFunc(rest, func(a, b int32) int { return byContent(t.Points[a], t.Points[b]) })
	for _, at := range rest {
		if !t.covered[at] {
			take(at)
		}
	}
	slices.SortFunc(sources, byContent)
	return sources
}

func (t *targetGraph) cover(at int32) {
	if !t.covered[at] {
		t.covered[at] = true
		for _, to := range t.next[t.first[at]:t.first[at+1]] {
			t.cover(to)
		}
	}
}

func (w *walk) linkTargets(steps []walkStep) *targetGraph {
	slices.SortFunc(steps, func(a, b walkStep) int { return cmp.Compare(a.to.Spent, b.to.Spent) })
	t := &w.targets
	t.Reset()
	for _, s := range steps {
		t.Add(s.to)
	}
	t.first, t.next = append(t.first[:0], 0), t.next[:0]
	t.entered = append(t.entered[:0], make([]bool, len(t.Points))...)
	t.covered = append(t.covered[:0], t.entered...)
	for _, from := range t.Points {
		if w.uses(Fold) && len(t.Points) > 1 {
			w.linkFrom(from)
		}
		t.first = append(t.first, int32(len(t.next)))
	}
	return t
}

func (w *walk) linkFrom(from local.Point) {
	t := &w.targets
	edges, _ := w.edges(from.State, w.inbox, from.Spent)
	for _, e := range edges {
		to, ok := w.follow(from, e)
		if !ok || e.To == from.State {
			continue
		}
		for at := range t.Find(to.State) {
			if to.Spent.Within(t.Points[at].Spent) && w.isSilent(e.Effect) {
				t.next, t.entered[at] = append(t.next, int32(at)), true
				w.noteNoise(e.Effect)
			}
		}
	}
}

func (w *walk) noteNoise(effect local.Effect) {
	for _, o := range w.graph.Outputs(effect) {
		if info := w.graph.Output(o); w.isNoise(info, false) && !slices.Contains(w.beyond, info) {
			w.beyond = append(w.beyond, info)
		}
	}
}
