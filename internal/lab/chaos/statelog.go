package chaos

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// stateLog records how the situation changed during a run. It is safe for
// concurrent use.
type stateLog struct {
	now func() time.Duration
	// slowCopies says that catching up has no deadline: a node counts only once it says that it is ready.
	slowCopies bool
	// soundOnly leaves out what an impaired majority owes.
	soundOnly bool
	// tls says that a node which is removed loses its links, and so can only refuse, as a minority does.
	tls bool
	// linkedUntil is, for each node, the last time at which an answer of its own shows that it had not lost them.
	linkedUntil map[int]time.Duration

	mu         sync.Mutex
	periods    []period
	faults     []workload.Fault // with the times at which they really struck
	hostStalls []history.Span   // when the recorder was held up, or had no files left
}

// period lasts until the next one begins. While a fault is being injected, the cluster may be in any of
// several situations, and must answer only if it must in all of them. The last situation is the one after the
// fault.
type period struct {
	from       time.Duration
	situations []situation
}

func newStateLog(healthy local.State, now func() time.Duration) *stateLog {
	return &stateLog{now: now, periods: []period{{0, []situation{firstSituation(healthy)}}}}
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

func (c *stateLog) last() period { return c.periods[len(c.periods)-1] }

// current returns the situation, and a number that changes with each fault.
func (c *stateLog) current() (s situation, version int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last().latest(), len(c.faults)
}

// begin records that a fault is about to be done, and end that it has been.
func (c *stateLog) begin(f workload.Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.last().latest()
	c.periods = append(c.periods, period{c.now(), []situation{before, before.during(f), before.after(f)}})
	f.AtSeconds = c.now().Round(time.Millisecond).Seconds()
	c.faults = append(c.faults, f)
}

func (c *stateLog) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.periods = append(c.periods, period{c.now(), []situation{c.last().latest()}})
}

// recovered records that a node said it was ready, unless a fault has struck
// since the given version, in which case the answer may be out of date.
func (c *stateLog) recovered(node, version int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if version != len(c.faults) {
		return
	}
	next := c.last().recovered(node)
	next.from = c.now()
	c.periods = append(c.periods, next)
}

func (c *stateLog) hostStall(span history.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hostStalls = append(c.hostStalls, span)
}

// since returns a copy that knows only what came after a time.
func (c *stateLog) since(from time.Duration) *stateLog {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := sort.Search(len(c.periods), func(i int) bool { return c.periods[i].from > from })
	return &stateLog{now: c.now, tls: c.tls, periods: slices.Clone(c.periods[max(first-1, 0):]), hostStalls: slices.Clone(c.hostStalls)}
}

// surely returns the maximal spans before end in which holds is true of every possible situation.
func (c *stateLog) surely(end time.Duration, holds func(situation) bool) []history.Span {
	return c.spans(end, func(p period) bool { return p.all(holds) })
}

// perhaps returns the spans in which it is true of at least one.
func (c *stateLog) perhaps(end time.Duration, holds func(situation) bool) []history.Span {
	return c.spans(end, func(p period) bool { return slices.ContainsFunc(p.situations, holds) })
}

func (c *stateLog) spans(end time.Duration, counts func(period) bool) (spans []history.Span) {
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
func (c *stateLog) withDeadlines(end time.Duration, holders []int) *stateLog {
	c.mu.Lock()
	defer c.mu.Unlock()
	allowed := map[memory]time.Duration{rebooted: history.Settling + history.Patience, doubted: local.RecoveryTime}
	first := c.periods[0].latest()
	needs := map[memory][][]int{rebooted: first.smallerMinorities(holders), doubted: first.minorities(holders)}
	used, overdue, seen := map[int]time.Duration{}, map[int]bool{}, map[int]int{}
	out := &stateLog{now: c.now, slowCopies: c.slowCopies, soundOnly: c.soundOnly, tls: c.tls, faults: slices.Clone(c.faults), hostStalls: slices.Clone(c.hostStalls)}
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

// reach returns the spans before end in which each node, and the Go client, had to answer or to refuse, for
// the groups whose seats are among the given holders.
func (c *stateLog) reach(end time.Duration, holders []int) map[int]history.Reach {
	linkedUntil := c.linkedUntil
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
		r := history.Reach{Stalls: c.hostStalls, Awake: []history.Span{{From: c.periods[0].from, To: end}}}
		// Spans are computed for each set of nodes separately. A promise of progress needs one and the same
		// majority throughout, and a node whose minority keeps changing can rightly gather a majority's
		// replies over time.
		for _, few := range absentees {
			r.Served = append(r.Served, c.surely(end, func(s situation) bool { return s.served(node, holders, few) })...)
			if !c.soundOnly {
				r.Impaired = append(r.Impaired, c.surely(end, func(s situation) bool { return s.impaired().served(node, holders, few) })...)
			}
		}
		for _, few := range sides {
			if slices.Contains(few, node) {
				r.Stranded = append(r.Stranded, c.surely(end, func(s situation) bool { return s.stranded(few) })...)
				r.Unheard = append(r.Unheard, c.surely(end, func(s situation) bool { return s.unheard(few) })...)
			}
		}
		r.Served = history.Outermost(r.Served)
		if node != history.AnyNode && c.tls { // its removal may end at any time after it was asked for
			staying := c.surely(end, func(s situation) bool {
				return s.faults[node].Role == local.Member || s.faults[node].Role == local.Joining
			})
			if last := len(staying) - 1; last >= 0 {
				staying[last].To = max(staying[last].To, linkedUntil[node])
			}
			r.Served, r.Impaired = overlap(r.Served, staying), overlap(r.Impaired, staying)
		}
		if node != history.AnyNode {
			r.Awake = c.surely(end, func(s situation) bool { return s.awake(node) })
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

// smallSides returns each set of nodes that a fault cut off, and that has at most few of the holders.
func (c *stateLog) smallSides(holders []int, few int) (sides [][]int) {
	for _, f := range c.faults {
		inside := slices.DeleteFunc(slices.Clone(holders), func(node int) bool { return !slices.Contains(f.Nodes.Numbers, node) })
		if (f.Do == "isolate" || f.Do == "mute") && len(inside) <= few {
			sides = append(sides, f.Nodes.Numbers)
		}
	}
	return sides
}

// cohort is the record of some groups, and the nodes among which their seats are.
type cohort struct {
	holders []int
	record  *history.History
}

// divide divides a record among the groups that have had the same holders, which held lists for each group.
func divide(h *history.History, layout *topology.Map, held [][]int) (cohorts []cohort) {
	first := make([]int, len(held)) // for each group, the first that is like it
	for group, holders := range held {
		first[group] = slices.IndexFunc(held, func(other []int) bool { return slices.Equal(other, holders) })
	}
	for group, part := range h.Split(func(slot string) int { return first[layout.Locate(slot).Group] }) {
		cohorts = append(cohorts, cohort{held[group], part})
	}
	return cohorts
}

// cohorts returns the parts of the record that are judged separately. With more nodes than seats, some groups
// may have a majority while others have none. If the run does not know which nodes hold which group, it takes
// every node for a holder.
func (r *run) cohorts() ([]cohort, error) {
	if o := r.external; o != nil && r.FaultLog != "" {
		return divide(r.history, o.layout, o.held), nil
	}
	changesMembers := func(f workload.Fault) bool { return slices.Contains([]string{"add", "remove", "replace"}, f.Do) }
	if r.cluster == nil || r.Workload.Nodes <= paxos.MaxSeats || slices.ContainsFunc(r.Workload.Faults, changesMembers) {
		last, _ := r.stateLog.current()
		return []cohort{{last.everyNode(), r.history}}, nil
	}
	layout, err := topology.Load(r.cluster.File)
	if err != nil {
		return nil, err
	}
	return divide(r.history, layout, holdersIn(layout)), nil
}

// holdersIn lists the holders of each group in a cluster's first map, by their places in it.
func holdersIn(layout *topology.Map) [][]int {
	held := make([][]int, len(layout.Groups))
	for number, n := range layout.Nodes {
		for _, group := range layout.GroupsOf(n.ID) {
			held[group] = append(held[group], number)
		}
	}
	return held
}

// judge adds to findings what each cohort's record shows, and returns when the Go client was owed answers.
func (c *stateLog) judge(cohorts []cohort, end time.Duration, findings history.Findings) (served []history.Span) {
	for _, cohort := range cohorts {
		if c.tls {
			c.linkedUntil = cohort.record.LastUndecided()
		}
		reach := c.reach(end, cohort.holders)
		findings.Add(cohort.record.Check(reach))
		served = append(served, reach[history.AnyNode].Served...)
	}
	return served
}
