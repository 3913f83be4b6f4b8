package chaos

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/lab/fault"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// chronicle records how the situation changed during a run. It is safe for
// concurrent use.
type chronicle struct {
	now func() time.Duration

	mu      sync.Mutex
	periods []period
	faults  []workload.Fault // with the times at which they really struck
	hiccups []history.Span   // when this machine, and so every node, was held up
}

// period lasts until the next one. While a fault is being done, the cluster may
// be in any of several situations, and owes only what it owes in all of them.
// The last of them is what the fault leaves.
type period struct {
	from       time.Duration
	situations []situation
}

func newChronicle(healthy fault.State, now func() time.Duration) *chronicle {
	return &chronicle{now: now, periods: []period{{0, []situation{firstSituation(healthy)}}}}
}

func (p period) latest() situation { return p.situations[len(p.situations)-1] }

func (c *chronicle) last() period { return c.periods[len(c.periods)-1] }

// current returns the situation, and a number that changes with each fault.
func (c *chronicle) current() (s situation, version int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last().latest(), len(c.faults)
}

// begin records that a fault is about to be done, and end that it has been.
func (c *chronicle) begin(f workload.Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.last().latest()
	c.periods = append(c.periods, period{c.now(), []situation{before, before.during(f), before.after(f)}})
	f.AtSeconds = c.now().Round(time.Millisecond).Seconds()
	c.faults = append(c.faults, f)
}

func (c *chronicle) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.periods = append(c.periods, period{c.now(), []situation{c.last().latest()}})
}

// recovered records that a node said it was ready, unless a fault has struck
// since the given version, in which case the answer may be out of date.
func (c *chronicle) recovered(node, version int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if version != len(c.faults) {
		return
	}
	next := period{from: c.now()}
	for _, s := range c.last().situations {
		next.situations = append(next.situations, s.recovered(node))
	}
	c.periods = append(c.periods, next)
}

func (c *chronicle) hiccup(span history.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hiccups = append(c.hiccups, span)
}

// since returns a copy that knows only what came after a time.
func (c *chronicle) since(from time.Duration) *chronicle {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := sort.Search(len(c.periods), func(i int) bool { return c.periods[i].from > from })
	return &chronicle{now: c.now, periods: slices.Clone(c.periods[max(first-1, 0):]), hiccups: slices.Clone(c.hiccups)}
}

// surely returns the longest stretches before end in which something surely held.
func (c *chronicle) surely(end time.Duration, holds func(situation) bool) []history.Span {
	return c.spans(end, func(p period) bool {
		return !slices.ContainsFunc(p.situations, func(s situation) bool { return !holds(s) })
	})
}

// perhaps returns those in which it may have held.
func (c *chronicle) perhaps(end time.Duration, holds func(situation) bool) []history.Span {
	return c.spans(end, func(p period) bool { return slices.ContainsFunc(p.situations, holds) })
}

func (c *chronicle) spans(end time.Duration, counts func(period) bool) (spans []history.Span) {
	open := false
	for _, p := range c.periods {
		in := counts(p)
		if in && !open {
			spans = append(spans, history.Span{From: p.from, To: end})
		} else if open && !in {
			spans[len(spans)-1].To = p.from
		}
		open = in
	}
	return spans
}

// reach returns what each node, and the Go client, could count on before end,
// from the groups whose seats are among the given holders.
func (c *chronicle) reach(end time.Duration, holders []int) map[int]history.Reach {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := c.periods[0].latest()
	minorities := first.minorities(holders)
	sides := slices.Concat(minorities, c.smallSides(holders, first.tolerance))
	all := map[int]history.Reach{}
	for node := history.AnyNode; node < len(first.faults); node++ {
		var r history.Reach
		// A span is about one set of nodes throughout: replies can be gathered from
		// a majority that was never there all at once.
		for _, few := range minorities {
			r.Served = append(r.Served, c.surely(end, func(s situation) bool { return s.served(node, holders, few) })...)
		}
		for _, few := range sides {
			if slices.Contains(few, node) {
				r.Stranded = append(r.Stranded, c.surely(end, func(s situation) bool { return s.stranded(few) })...)
				r.Unheard = append(r.Unheard, c.surely(end, func(s situation) bool { return s.unheard(few) })...)
			}
		}
		r.Served = without(history.Outermost(r.Served), c.hiccups)
		if node != history.AnyNode {
			r.Awake = without(c.surely(end, func(s situation) bool { return s.awake(node) }), c.hiccups)
		}
		all[node] = r
	}
	return all
}

// smallSides returns each set of nodes that was cut off with few of the holders, or none.
func (c *chronicle) smallSides(holders []int, few int) (sides [][]int) {
	for _, f := range c.faults {
		inside := slices.DeleteFunc(slices.Clone(holders), func(node int) bool { return !slices.Contains(f.Nodes.Numbers, node) })
		if (f.Do == "isolate" || f.Do == "mute") && len(inside) <= few {
			sides = append(sides, f.Nodes.Numbers)
		}
	}
	return sides
}

// without returns what is left of spans when holes are cut out of them.
func without(spans, holes []history.Span) []history.Span {
	for _, hole := range holes {
		var left []history.Span
		for _, s := range spans {
			if s.From < hole.From {
				left = append(left, history.Span{From: s.From, To: min(s.To, hole.From)})
			}
			if s.To > hole.To {
				left = append(left, history.Span{From: max(s.From, hole.To), To: s.To})
			}
		}
		spans = left
	}
	return spans
}
