package merge

import (
	"math"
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
	// active has the inputs that did anything.
	active table.Bits
	// abandoned is set if the walk stopped at its limit.
	abandoned bool

	// Scratch space.
	later   []step
	targets targets
}

// way is an input at an index of walk.reached, or at -1 for a root.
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

func (s *search) newWalk(v *view) *walk { return s.walkUpTo(v, math.MaxInt64) }

// walkUpTo abandons the walk once it has visited so many states.
func (s *search) walkUpTo(v *view, most int64) *walk {
	w := walks.Get().(*walk)
	w.search, w.view, w.core = s, v, s.cores.At(v.core)
	w.inbox, w.ways, w.wants = table.BitsOf(w.core.inbox), w.ways[:0], [local.MostBudgets]uint8{}
	w.initiatives, w.active, w.abandoned = nil, w.active[:0], false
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
		for w.later = w.later[:0]; at < len(w.reached.Points); at++ {
			if w.abandoned = int64(at) > most; w.abandoned {
				w.later = w.later[:0]
				return w
			}
			w.visit(at)
		}
	}
	return w
}

// edges has none once the search is stopped, which ends every walk, even over a
// node that has no end of states.
func (s *search) edges(from local.State, inbox table.Bits, spent local.Spent) ([]local.Edge, uint16) {
	if s.stopped() {
		return nil, 0
	}
	return s.graph.Edges(from, inbox, spent)
}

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
	edges, offered := w.edges(from.State, w.inbox, from.Spent)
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
		w.active.Add(uint32(e.Input))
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
		isSaid := func(o local.Output) bool { return w.graph.Output(o).Kind != local.Goal }
		group = &steps{silent: w.isSilent(effect), says: slices.ContainsFunc(w.graph.Outputs(effect), isSaid)}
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
