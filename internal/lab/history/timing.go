package history

import (
	"slices"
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

func (s Span) covers(from, to time.Duration) bool { return s.From <= from && to <= s.To }

// Reach says what is known for certain about one node's place in the cluster,
// or about the Go client's. Times in none of its spans are not judged.
type Reach struct {
	// Awake: its process runs.
	Awake []Span
	// Served: it is awake and connected to one and the same majority of voters,
	// who are connected to each other. These spans may overlap.
	Served []Span
	// Stranded: it is in one and the same minority, to and from which nothing passes.
	Stranded []Span
}

func (s slotCheck) timing(reach map[int]Reach) {
	for _, o := range s.ops {
		r := reach[int(o.node)]
		s.progress(o, r.Served)
		if o.node != AnyNode {
			s.promptness(o, r.Awake)
			s.guessing(o, r.Stranded)
		}
	}
}

// progress holds a request to the earliest deadline that a majority sets it.
// One that began before the majority had settled may be refused instead, as
// long as it is not left waiting.
func (s slotCheck) progress(o op, served []Span) {
	tested := false
	for _, span := range served {
		settled := span.From + Settling
		due := max(o.start+o.wait(), settled) + Patience
		if o.end < settled || o.start > span.To || min(o.end, due) > span.To {
			continue
		}
		if o.end > due || o.start >= settled && !o.answered() {
			s.judge(Progress, false, o)
			return
		}
		tested = true
	}
	if tested {
		s.found.Kept(Progress)
	}
}

func (s slotCheck) promptness(o op, awake []Span) {
	due := o.start + o.wait() + Patience
	if within(awake, o.start, min(o.end, due)) {
		s.judge(Prompt, o.end <= due, o)
	}
}

// guessing allows a stranded node one kind of answer: a decision that it may
// have learnt before it was stranded.
func (s slotCheck) guessing(o op, stranded []Span) {
	for _, span := range stranded {
		if span.covers(o.start, o.end) {
			older := slices.ContainsFunc(s.ops, func(p op) bool { return p.proposes() && p.start < span.From })
			s.judge(NoGuess, !o.answered() || o.told() && older, o)
			return
		}
	}
}

func within(spans []Span, from, to time.Duration) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.covers(from, to) })
}
