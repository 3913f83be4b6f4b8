package dpor

import (
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check"
)

// judgement is a state of the monitor. Like a node's, it is rebuilt from its
// history, and its steps are remembered.
type judgement struct {
	hash    hash
	history []*event
	broken  bool
	next    sync.Map // *event to *judgement
}

type monitor struct {
	sys    *check.System
	states sync.Map // hash to *judgement
}

// after returns the state in which e leaves the monitor.
func (m *monitor) after(j *judgement, e *event) *judgement {
	if e == nil || j.broken {
		return j
	}
	if next, ok := j.next.Load(e); ok {
		return next.(*judgement)
	}
	next := &judgement{history: append(slices.Clip(j.history), e)}
	real := m.sys.NewMonitor()
	for _, e := range next.history {
		next.broken = check.Judge(real, e.node, e.values) != nil
	}
	if !next.broken {
		next.hash = hashOf(real)
		known, _ := m.states.LoadOrStore(next.hash, next)
		next = known.(*judgement)
	}
	j.next.Store(e, next)
	return next
}

// commute reports whether, from j, the order of a and b makes no difference.
// The order in real time is thus kept exactly where the monitor cares about it.
func (m *monitor) commute(j *judgement, a, b *event) bool {
	ab, ba := m.after(m.after(j, a), b), m.after(m.after(j, b), a)
	return ab == ba && !ab.broken
}
