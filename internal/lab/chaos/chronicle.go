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
	// slowCopies says that catching up has no deadline: a node counts only once it says that it is ready.
	slowCopies bool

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

func (p period) all(holds func(situation) bool) bool {
	return !slices.ContainsFunc(p.situations, func(s situation) bool { return !holds(s) })
}

// recovered returns the period as it is once a node has caught up.
func (p period) recovered(node int) period {
	next := period{from: p.from}
	for _, s := range p.situations {
		next.situations = append(next.situations, s.recovered(node))
	}
	return next
}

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
	next := c.last().recovered(node)
	next.from = c.now()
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
	return c.spans(end, func(p period) bool { return p.all(holds) })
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

// withDeadlines returns a copy in which a holder that must catch up counts as a voter once it has
// had the time to, whether or not it has said so. That time runs only while the node has the others
// that it needs: a majority to copy from, or after a reboot one node more, to compare with.
func (c *chronicle) withDeadlines(end time.Duration, holders []int) *chronicle {
	c.mu.Lock()
	defer c.mu.Unlock()
	allowed := map[memory]time.Duration{rebooted: history.Settling + history.Patience, doubted: fault.RecoveryTime}
	first := c.periods[0].latest()
	needs := map[memory][][]int{rebooted: first.smallerMinorities(holders), doubted: first.minorities(holders)}
	used, overdue, seen := map[int]time.Duration{}, map[int]bool{}, map[int]int{}
	out := &chronicle{now: c.now, slowCopies: c.slowCopies, faults: slices.Clone(c.faults), hiccups: slices.Clone(c.hiccups)}
	if c.slowCopies {
		out.periods = slices.Clone(c.periods)
		return out
	}
	for i, p := range c.periods {
		until := end
		if i+1 < len(c.periods) {
			until = c.periods[i+1].from
		}
		for _, node := range holders {
			if harmed := p.latest().harmed[node]; harmed != seen[node] {
				seen[node], used[node], overdue[node] = harmed, 0, false
			}
		}
		for {
			var waiting []int
			step := until - p.from
			for _, node := range holders {
				if overdue[node] {
					p = p.recovered(node)
				}
			}
			for _, node := range holders {
				state := p.latest().memory[node]
				if slices.ContainsFunc(needs[state], func(few []int) bool {
					return p.all(func(s situation) bool { return s.served(node, holders, few) && s.votes(node, doubted) })
				}) {
					waiting, step = append(waiting, node), min(step, max(0, allowed[state]-used[node]))
				}
			}
			out.periods = append(out.periods, p)
			for _, node := range waiting {
				used[node] += step
				overdue[node] = used[node] >= allowed[p.latest().memory[node]]
			}
			if p.from += step; p.from >= until {
				break
			}
		}
	}
	return out
}

// reach returns what each node, and the Go client, could count on before end,
// from the groups whose seats are among the given holders.
func (c *chronicle) reach(end time.Duration, holders []int) map[int]history.Reach {
	c = c.withDeadlines(end, holders)
	first := c.periods[0].latest()
	if len(holders) == 0 {
		return nil
	}
	absentees := slices.Concat(first.minorities(holders), first.smallerMinorities(holders))
	sides := slices.Concat(absentees, c.smallSides(holders, first.tolerance))
	if c.slowCopies {
		absentees = first.minorities(holders)
	}
	all := map[int]history.Reach{}
	for node := history.AnyNode; node < len(first.faults); node++ {
		var r history.Reach
		// A span is about one set of nodes throughout: replies can be gathered from
		// a majority that was never there all at once.
		for _, few := range absentees {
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
			r.Voting = overlap(r.Served, c.surely(end, func(s situation) bool { return s.votes(node, sound) && !s.shrinking() }))
		}
		all[node] = r
	}
	// The Go client may ask any node, so it is in a minority only while all the holders are.
	client := all[history.AnyNode]
	client.Stranded, client.Unheard = all[holders[0]].Stranded, all[holders[0]].Unheard
	for _, node := range holders[1:] {
		client.Stranded, client.Unheard = overlap(client.Stranded, all[node].Stranded), overlap(client.Unheard, all[node].Unheard)
	}
	all[history.AnyNode] = client
	return all
}

// overlap returns the spans that lie within one of a and within one of b.
func overlap(a, b []history.Span) (both []history.Span) {
	b = history.Outermost(b)
	for _, x := range history.Outermost(a) {
		for _, y := range b {
			if s := (history.Span{From: max(x.From, y.From), To: min(x.To, y.To)}); s.From < s.To {
				both = append(both, s)
			}
		}
	}
	return history.Outermost(both)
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
