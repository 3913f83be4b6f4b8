package local

import (
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Monitor is the number of a state of the monitor, which starts in 0.
type Monitor uint32

type monitor struct {
	hash snapshot.Hash
	// history is the outputs whose events first led here.
	history []Output
	after   table.Memo[Output, judgement]
}

type judgement struct {
	next      Monitor
	violation *check.Violation
}

// History returns outputs that lead the monitor from its start to m.
func (g *Graph) History(m Monitor) []Output { return g.monitors.At(uint32(m)).history }

// Judge returns the monitor's state after any output, or the promise that it breaks.
func (g *Graph) Judge(m Monitor, o Output) (Monitor, *check.Violation) {
	if info := g.Output(o); info.Kind != Events {
		return m, info.Panic
	}
	from := g.monitors.At(uint32(m))
	j := from.after.Get(o, func() judgement {
		t := g.steppers[len(g.System.Nodes)].Get().(*Stepper)
		defer g.release(t)
		t.wanted = t.wanted[:0]
		for _, events := range from.history {
			t.wanted = append(t.wanted, Input(events))
		}
		t.Visit(t.wanted)
		t.Confirm(from.hash)
		result := t.Take(Step{Input: Input(o)})
		if !result.Touched {
			return judgement{m, result.Objection}
		}
		return judgement{next: Monitor(g.monitors.Intern(result.Hash, func(_ uint32, next *monitor) {
			next.hash, next.history = result.Hash, append(slices.Clip(from.history), o)
		}))}
	})
	return j.next, j.violation
}
