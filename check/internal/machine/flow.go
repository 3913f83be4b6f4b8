package machine

import (
	"context"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/table"
)

// Flow carries labels along edges until each state's label sums up all the paths
// to it. The labels are the caller's: see [sets.Column] and [table.Matrix].
type Flow struct {
	*Machine
	follow func(from State, e Edge) bool
	// due is 1 for the states that have yet to be followed.
	due []uint32
}

// Flow returns a flow in which the start is due. Follow adds, to the label at the
// end of an edge, what comes along it, and reports whether that changed the label.
// It is called from many goroutines.
func (m *Machine) Flow(follow func(from State, e Edge) bool) *Flow {
	f := &Flow{m, follow, make([]uint32, m.States())}
	f.Again(0)
	return f
}

// Again has the next Settle follow the edges from s, which must have been found
// before the last one. It is safe for concurrent use.
func (f *Flow) Again(s State) { atomic.StoreUint32(&f.due[s], 1) }

// Settle follows edges until no label changes.
func (f *Flow) Settle(ctx context.Context) {
	f.due = append(f.due, make([]uint32, f.States()-len(f.due))...)
	follow := func(s State) bool {
		if atomic.LoadUint32(&f.due[s]) == 0 {
			return false
		}
		atomic.StoreUint32(&f.due[s], 0)
		for _, e := range f.Edges(s) {
			if f.follow(s, e) {
				f.Again(e.To)
			}
		}
		return true
	}
	for f.any(ctx, follow) {
	}
}

// Backwards calls pull for every edge, again and again until it never reports a
// change. It carries labels from the ends of edges to their beginnings.
func (m *Machine) Backwards(ctx context.Context, pull func(from State, e Edge) bool) {
	// changed has the number of the last sweep that changed each state's label.
	changed, last := make([]uint32, m.States()), State(m.States()-1)
	for sweep, busy := uint32(1), true; busy; sweep++ {
		busy = m.any(ctx, func(i State) (grew bool) {
			s := last - i // most edges lead to later states
			for _, e := range m.Edges(s) {
				if atomic.LoadUint32(&changed[e.To])+1 >= sweep && pull(s, e) {
					atomic.StoreUint32(&changed[s], sweep)
					grew = true
				}
			}
			return grew
		})
	}
}

// Each calls visit for every state, from many goroutines.
func (m *Machine) Each(ctx context.Context, visit func(State)) {
	const batch = 64
	states := m.States()
	table.Parallel(ctx, m.workers, 0, (states+batch-1)/batch, func() func(uint32) {
		return func(i uint32) {
			for s := i * batch; s < min((i+1)*batch, State(states)); s++ {
				visit(s)
			}
		}
	})
}

// any visits every state, and reports whether any visit reported true.
func (m *Machine) any(ctx context.Context, visit func(State) bool) bool {
	var found atomic.Bool
	m.Each(ctx, func(s State) {
		if visit(s) && !found.Load() {
			found.Store(true)
		}
	})
	return found.Load()
}
