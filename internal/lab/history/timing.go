package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

const (
	// Settling is how long a majority must be up and connected before it owes
	// an answer, and Patience is how long it then has to give one.
	Settling = 5 * time.Second
	Patience = 2 * time.Second
)

// Span is a stretch of a run.
type Span struct{ From, To time.Duration }

// Covers reports whether the span lasts from one time to another.
func (s Span) Covers(from, to time.Duration) bool { return s.From <= from && to <= s.To }

// Covered reports whether one of the spans lasts from one time to another.
func Covered(spans []Span, from, to time.Duration) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.Covers(from, to) })
}

// Reach holds the spans of a run in which a node, or the Go client, was certainly in each of these conditions.
// Spans may overlap. Requests at other times have no deadline.
type Reach struct {
	// Awake: its process runs. For AnyNode, that is the proxy's.
	Awake []Span
	// Served: it is awake and connected to one and the same majority of voters,
	// who are connected to each other.
	Served []Span
	// Impaired: the same, but that majority may be slower than docs/promises.md allows for, lose packets,
	// have had damaged files, or stand beside a seat that is changing hands.
	Impaired []Span
	// Voting: it is served, and must be a voter itself.
	Voting []Span
	// Stranded: it is in one and the same minority, to which nothing passes.
	Stranded []Span
	// Unheard: it is in one and the same minority, from which nothing passes.
	Unheard []Span

	// Stalls are when the recorder was held up. They excuse nothing, but put in doubt each
	// breach that would be none if the nodes had been frozen for as long.
	Stalls []Span
}

// Outermost sorts spans, and drops each that lies inside another and so adds
// nothing to it. Their ends are then in order too.
func Outermost(spans []Span) (kept []Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To))
	}) {
		if len(kept) == 0 || s.To > kept[len(kept)-1].To {
			kept = append(kept, s)
		}
	}
	return kept
}

func outermost(reach map[int]Reach) map[int]Reach {
	sorted := map[int]Reach{}
	for node, r := range reach {
		sorted[node] = Reach{
			Awake: Outermost(r.Awake), Served: Outermost(r.Served), Impaired: Outermost(r.Impaired),
			Stranded: Outermost(r.Stranded), Unheard: Outermost(r.Unheard), Stalls: r.Stalls,
		}
	}
	return sorted
}

// meeting returns the spans that a request overlaps. They must be a result of Outermost.
func meeting(spans []Span, o op) []Span {
	spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].To >= o.start }):]
	return spans[:sort.Search(len(spans), func(i int) bool { return spans[i].From > o.end })]
}

// without returns what is left of spans when holes are cut out of them.
func without(spans, holes []Span) []Span {
	for _, hole := range holes {
		var left []Span
		for _, s := range spans {
			if s.From < hole.From {
				left = append(left, Span{From: s.From, To: min(s.To, hole.From)})
			}
			if s.To > hole.To {
				left = append(left, Span{From: max(s.From, hole.To), To: s.To})
			}
		}
		spans = left
	}
	return spans
}

func (s slotCheck) timing(reach map[int]Reach) {
	for _, o := range s.ops {
		r := reach[int(o.node)]
		s.deadlines(o, r)
		if o.outcome != Unsent {
			s.guessing(o, meeting(r.Stranded, o), meeting(r.Unheard, o))
		}
	}
}

// deadlines judges the times of one request, and returns the promises that it broke.
func (s slotCheck) deadlines(o op, r Reach) (broken []Promise) {
	apply := func(p Promise, rule func(op, []Span) (tested, kept bool), spans []Span) (tested, kept bool) {
		spans = meeting(spans, o)
		if tested, kept = rule(o, spans); !kept {
			_, keptButForStalls := rule(o, without(spans, r.Stalls))
			s.broke(p, o, Breach{InDoubt: keptButForStalls || o.outcome == Unsent, Unsent: !keptButForStalls && o.outcome == Unsent})
			broken = append(broken, p)
		} else if tested {
			s.found.Kept(p)
		}
		return tested, kept
	}
	tested, kept := apply(Progress, progress, r.Served)
	if tested {
		if f, owed := s.found.of(Progress), owedFor(o, meeting(r.Served, o)); owed > f.Slowest {
			f.Slowest, f.SlowestRequest = owed, fmt.Sprintf("%q %v", s.name, o)
		}
	}
	if _, alsoKept := progress(o, meeting(r.Impaired, o)); !tested || kept && !alsoKept {
		apply(ImpairedProgress, progress, r.Impaired)
	}
	if o.proxied {
		apply(ProxyPrompt, promptness, r.Awake)
	} else if o.node != AnyNode {
		apply(Prompt, promptness, r.Awake)
	}
	return broken
}

// owedFor returns for how long, within one span, a majority that had been up for Settling owed the request its answer.
func owedFor(o op, served []Span) (longest time.Duration) {
	for _, span := range served {
		longest = max(longest, min(o.end, span.To)-max(o.start+o.wait(), span.From+Settling))
	}
	return longest
}

// progress is promise 4: a request must be answered by the earliest deadline that any span with a majority
// gives it. Once that majority has been up for Settling, a refusal or a broken connection is a breach, even
// for a request that began earlier. Such an earlier request may still be given up by its caller before it is
// due.
func progress(o op, served []Span) (tested, kept bool) {
	for _, span := range served {
		settled := span.From + Settling
		due := max(o.start+o.wait(), settled) + Patience
		if o.end < settled || min(o.end, due) > span.To {
			continue
		}
		if o.end > due || !o.answered() && (o.start >= settled || o.outcome != NoAnswer) {
			return true, false
		}
		tested = true
	}
	return tested, true
}

// promptness requires a running node, or the proxy, to end each request in time. One that has been
// running for Settling must not end it by breaking the connection.
func promptness(o op, awake []Span) (tested, kept bool) {
	due := o.start + o.wait() + Patience
	if o.outcome == Unsent || !Covered(awake, o.start, min(o.end, due)) {
		return false, true
	}
	return true, o.end <= due && (o.answered() || o.refused() || o.outcome == Garbled || !Covered(awake, o.start-Settling, due))
}

// guessing judges that a minority does not guess. A stranded node may answer only with a decision or a closing that it
// could have learnt before it was cut off. An unheard node can still learn any decision, but must not say
// "undecided", since it cannot ask a majority.
func (s slotCheck) guessing(o op, stranded, unheard []Span) {
	for _, span := range stranded {
		if span.Covers(o.start, o.end) {
			older := slices.ContainsFunc(s.ops, func(p op) bool { return p.proposes() && p.start < span.From })
			s.judge(NoGuess, !o.answered() || o.told() && older || o.gone() && s.fate.maySeal < span.From, o)
			return
		}
	}
	if Covered(unheard, o.start, o.end) {
		s.judge(NoGuess, o.outcome != Undecided, o)
	}
}

// Burst is a number of requests that broke a promise about time in the same way,
// at the same node, and with no second's pause between their starts.
type Burst struct {
	Span    // of their starts
	Promise Promise
	Node    int
	Outcome Outcome
	Count   int
	Longest time.Duration
}

func (s Burst) String() string {
	return fmt.Sprintf("%s: %d begun from %.2fs to %.2fs, %s: %s after at most %.2fs",
		s.Promise, s.Count, s.From.Seconds(), s.To.Seconds(), asked(s.Node), s.Outcome, s.Longest.Seconds())
}

// suspect reports whether a request may have broken a promise about time.
func (o op) suspect() bool { return !o.answered() || o.end > o.start+o.wait()+Patience }

// Missed judges the deadlines of the requests that ended before a time, and that no
// earlier call has judged. It may be called while requests are being added, so that a
// long run can tell of trouble at once. Check finds all of it again.
func (h *History) Missed(reach map[int]Reach, before time.Duration) (bursts []Burst) {
	reach = outermost(reach)
	s := slotCheck{found: NewFindings()}
	for _, o := range h.takeSuspects(before) {
		for _, p := range s.deadlines(o, reach[int(o.node)]) {
			bursts = extend(bursts, p, o)
		}
	}
	return bursts
}

// takeSuspects returns them in the order of their starts.
func (h *History) takeSuspects(before time.Duration) []op {
	h.mu.Lock()
	count := slices.IndexFunc(h.suspects, func(o op) bool { return o.end >= before })
	if count < 0 {
		count = len(h.suspects)
	}
	taken := h.suspects[:count]
	h.suspects = slices.Clone(h.suspects[count:])
	h.mu.Unlock()
	slices.SortFunc(taken, func(a, b op) int { return cmp.Compare(a.start, b.start) })
	return taken
}

func extend(bursts []Burst, p Promise, o op) []Burst {
	i := slices.IndexFunc(bursts, func(s Burst) bool {
		return s.Promise == p && s.Node == int(o.node) && s.Outcome == o.outcome && o.start < s.To+time.Second
	})
	if i < 0 {
		i, bursts = len(bursts), append(bursts, Burst{Span: Span{From: o.start}, Promise: p, Node: int(o.node), Outcome: o.outcome})
	}
	s := &bursts[i]
	s.To, s.Count, s.Longest = o.start, s.Count+1, max(s.Longest, o.end-o.start)
	return bursts
}
