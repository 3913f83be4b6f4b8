package merge

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// walk visits the states of one view.
type walk struct {
	*search
	view  *view
	core  *core
	inbox table.Bits

	reached local.Set
	// ways says how each point of reached was first come by.
	ways []way
	// effects holds the steps that had any, by their effect.
	effects     map[local.Effect]*steps
	wants       [local.MostBudgets]uint8
	initiatives []local.Spent

	// Scratch space.
	later   []step
	targets local.Set
}

// way is an input at a place in walk.reached, or at -1 for a root.
type way struct {
	from  int
	input local.Input
}

type step struct {
	way
	to local.Point
}

// steps are those with one effect. Of silent ones, only the cheapest are kept.
type steps struct {
	silent bool
	says   bool // more than goals
	all    []step
}

var walks = sync.Pool{New: func() any { return &walk{effects: map[local.Effect]*steps{}} }}

func (s *search) newWalk(v *view) *walk {
	w := walks.Get().(*walk)
	w.search, w.view, w.core = s, v, s.cores.At(v.core)
	w.inbox, w.ways, w.wants = table.BitsOf(w.core.inbox), w.ways[:0], [local.MostBudgets]uint8{}
	w.initiatives = nil
	w.reached.Reset()
	clear(w.effects)
	for _, root := range w.core.roots {
		w.later = append(w.later, step{way{from: -1}, root})
	}
	// Steps that spend wait until the others are done. Most lead to states that
	// have been reached for less by then.
	for at := 0; len(w.later) > 0; {
		for _, step := range w.later {
			w.reach(step)
		}
		for w.later = w.later[:0]; at < len(w.reached.Points) && !s.overdue(at); at++ {
			w.visit(at)
		}
	}
	return w
}

// overdue stops a long walk once the search has been stopped.
func (s *search) overdue(visited int) bool { return visited%1024 == 1023 && s.ctx.Err() != nil }

func (w *walk) release() {
	w.search, w.view, w.core = nil, nil, nil
	walks.Put(w)
}

func (w *walk) reach(s step) {
	if w.reached.Add(s.to) {
		w.ways = append(w.ways, s.way)
	}
}

func (w *walk) visit(at int) {
	from := w.reached.Points[at]
	edges, offered := w.graph.Edges(from.State, w.inbox, from.Spent)
	for b := range local.Budget(len(w.graph.Budgets)) {
		if offered&(1<<b) != 0 {
			w.wants[b] = max(w.wants[b], uint8(from.Spent.Of(b)+1))
		}
	}
	for _, e := range edges {
		to, ok := w.follow(from, e)
		if !ok {
			continue
		}
		s := step{way{at, e.Input}, to}
		if e.Effect != local.NoEffect || !w.uses(Fold) {
			group := w.stepsWith(e.Effect)
			if group.says && e.Budget != local.Free && !slices.Contains(w.initiatives, to.Spent) {
				w.initiatives = append(w.initiatives, to.Spent)
			}
			if !group.silent || !slices.ContainsFunc(group.all, func(old step) bool { return old.to.Spent.Within(to.Spent) }) {
				group.all = append(group.all, s)
			}
			if !group.silent {
				continue
			}
		}
		if e.Budget == local.Free {
			w.reach(s)
		} else {
			w.later = append(w.later, s)
		}
	}
}

// follow returns where an edge leads, if it can be taken.
func (w *walk) follow(from local.Point, e local.Edge) (local.Point, bool) {
	to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
	return to, to.Spent.Within(w.core.limit) && (!e.Delivery || w.inbox.Has(uint32(e.Input)))
}

func (w *walk) stepsWith(effect local.Effect) *steps {
	group := w.effects[effect]
	if group == nil {
		group = &steps{silent: w.isSilent(effect)}
		group.says = slices.ContainsFunc(w.graph.Outputs(effect), func(o local.Output) bool { return w.graph.Output(o).Kind != local.Goal })
		w.effects[effect] = group
	}
	return group
}

func (w *walk) isSilent(effect local.Effect) bool {
	return w.uses(Fold) && !slices.ContainsFunc(w.graph.Outputs(effect), func(o local.Output) bool { return !w.isMuted(o) })
}

func (w *walk) isMuted(o local.Output) bool {
	info := w.graph.Output(o)
	return w.core.open || info.Kind == local.Goal || slices.Contains(w.view.muted, o) || w.uses(Fold) && w.isNoise(info, false)
}

func (w *walk) summarise() *summary {
	sum := &summary{wants: w.wants, initiatives: w.initiatives}
	for _, effect := range slices.SortedFunc(maps.Keys(w.effects), w.graph.CompareEffects) {
		group := w.effects[effect]
		if !group.silent {
			sum.exits = w.appendExits(sum.exits, effect, group.all)
		}
		if w.core.open && group.says {
			sum.dearest = sum.dearest.Max(group.all[0].to.Spent)
			if w.isAnnouncement(effect) {
				sum.announcements++
			}
		}
		for _, o := range w.graph.Outputs(effect) {
			switch {
			case !w.isMuted(o):
				sum.loud = appendCosts(sum.loud, o, group.all)
			case w.graph.Output(o).Kind == local.Goal:
				sum.goals = appendCosts(sum.goals, o, group.all)
				fallthrough
			default:
				sum.heard = append(sum.heard, o)
			}
		}
	}
	sum.free = slices.IndexFunc(sum.exits, func(x exit) bool { return x.free })
	sum.heard = slices.Clone(sortedSet(sum.heard))
	for _, o := range sum.heard {
		if info := w.graph.Output(o); w.core.open && info.Kind == local.Message || w.isNoise(info, false) {
			sum.unasked = append(sum.unasked, info)
		}
	}
	return sum
}

// isAnnouncement reports whether an effect is several messages, and no event.
func (w *walk) isAnnouncement(effect local.Effect) bool {
	var kinds [local.Panic + 1]int
	for _, o := range w.graph.Outputs(effect) {
		kinds[w.graph.Output(o).Kind]++
	}
	return kinds[local.Message] > 1 && kinds[local.Events] == 0
}

// appendCosts lists the cheapest ways in which the steps make an output.
func appendCosts(list []costed, o local.Output, steps []step) []costed {
	for _, s := range steps {
		if !slices.ContainsFunc(list, func(c costed) bool { return c.output == o && c.spent.Within(s.to.Spent) }) {
			list = append(list, costed{o, s.to.Spent})
		}
	}
	return list
}

// appendExits sums up the steps with one effect. What it sends is muted from
// then on, because sending it again changes nothing.
func (w *walk) appendExits(exits []exit, effect local.Effect, steps []step) []exit {
	muted, sendsOnly := slices.Clone(w.view.muted), w.uses(Fold)
	for _, o := range w.graph.Outputs(effect) {
		if w.uses(Fold) && w.graph.Output(o).Kind == local.Message {
			muted = append(muted, o)
		} else if w.graph.Output(o).Kind != local.Goal {
			sendsOnly = false
		}
	}
	muted = sortedSet(muted)
	for points := w.sources(steps); len(points) > 0; {
		// A view has one least root, so that budgets can be added up exactly.
		roots := []local.Point{points[0]}
		points = slices.DeleteFunc(points[1:], func(p local.Point) bool {
			joins := w.uses(Sets) && roots[0].Spent.Within(p.Spent)
			if joins {
				roots = append(roots, p)
			}
			return joins
		})
		exits = append(exits, exit{effect: effect, spent: roots[0].Spent, to: w.intern(w.newCore(w.newPlace(roots), w.core.inbox, false, w.core.limit), muted),
			sendsOnly: sendsOnly, free: sendsOnly && slices.Equal(roots, w.core.roots)})
	}
	return exits
}

// sources returns, in a canonical order, those of the steps' targets that silent
// steps do not lead to from the others. That is where the states of a flush go:
// a reply sent with further requests already taken in, or half counted, adds
// nothing to the same reply sent first.
func (w *walk) sources(steps []step) []local.Point {
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.to.Spent, b.to.Spent) })
	w.targets.Reset()
	for _, s := range steps {
		w.targets.Add(s.to)
	}
	points := w.targets.Points
	entered, covered := make([]bool, len(points)), make([]bool, len(points))
	next := make([][]int32, len(points))
	for at := range points {
		next[at] = w.silentTargets(at)
		for _, to := range next[at] {
			entered[to] = true
		}
	}
	var sources []local.Point
	var cover func(at int32)
	cover = func(at int32) {
		if !covered[at] {
			covered[at] = true
			for _, to := range next[at] {
				cover(to)
			}
		}
	}
	for at, p := range points {
		if !entered[at] {
			sources = append(sources, p)
			cover(int32(at))
		}
	}
	byContent := func(a, b local.Point) int {
		return cmp.Or(cmp.Compare(a.Spent, b.Spent), w.graph.Compare(a.State, b.State))
	}
	// What is left lies on or beyond a cycle.
	var rest []int32
	for at := range points {
		if !covered[at] {
			rest = append(rest, int32(at))
		}
	}
	slices.SortFunc(rest, func(a, b int32) int { return byContent(points[a], points[b]) })
	for _, at := range rest {
		if !covered[at] {
			sources = append(sources, points[at])
			cover(at)
		}
	}
	slices.SortFunc(sources, byContent)
	return sources
}

// silentTargets returns the other places in w.targets that one silent step
// leads to from the given one.
func (w *walk) silentTargets(at int) (places []int32) {
	if !w.uses(Fold) || len(w.targets.Points) == 1 {
		return nil
	}
	from := w.targets.Points[at]
	edges, _ := w.graph.Edges(from.State, w.inbox, from.Spent)
	for _, e := range edges {
		to, ok := w.follow(from, e)
		if !ok || e.To == from.State {
			continue
		}
		for place := range w.targets.Find(to.State) {
			if to.Spent.Within(w.targets.Points[place].Spent) && w.isSilent(e.Effect) {
				places = append(places, int32(place))
			}
		}
	}
	return places
}
