package local

import (
	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Monitor is the number of a state of the monitor, which starts in 0.
type Monitor uint32

type monitor struct {
	// history is the outputs whose events first led here.
	history []Output
	after   table.Memo[Output, judgement]
}

type judgement struct {
	next      Monitor
	violation *check.Violation
}

func (g *Graph) startMonitor() {
	m, _ := g.replay(nil)
	g.monitors.Intern(snapshot.Sum(m), func(uint32, *monitor) {})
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
		history := append(append([]Output(nil), from.history...), o)
		next, violation := g.replay(history)
		if violation != nil {
			return judgement{m, violation}
		}
		return judgement{next: Monitor(g.monitors.Intern(snapshot.Sum(next), func(_ uint32, m *monitor) { m.history = history }))}
	})
	return j.next, j.violation
}

func (g *Graph) replay(history []Output) (m check.Monitor, violation *check.Violation) {
	if g.System.NewMonitor != nil {
		m = g.System.NewMonitor()
	}
	for _, o := range history {
		violation = check.Judge(m, g.Output(o).Node, g.Output(o).Events)
	}
	return m, violation
}
