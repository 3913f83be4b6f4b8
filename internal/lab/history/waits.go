package history

import (
	"slices"
	"time"
)

// Interval sums up the proposals that began in one stretch of a run.
type Interval struct {
	Answered   int `json:"answered"`
	Unanswered int `json:"unanswered"`
	// The waits of those answered.
	Median  time.Duration `json:"p50_ns"`
	P99     time.Duration `json:"p99_ns"`
	P999    time.Duration `json:"p99_9_ns"`
	Longest time.Duration `json:"max_ns"`
}

// Waits divides the run up to end into count equal intervals.
func (h *History) Waits(end time.Duration, count int) []Interval {
	tallies := make([]tally, count)
	h.eachProposal(Span{0, end}, func(o op) { tallies[o.start*time.Duration(count)/end].add(o) })
	intervals := make([]Interval, count)
	for i, t := range tallies {
		intervals[i] = t.interval()
	}
	return intervals
}

// WaitsIn sums up the proposals of some records that began in span, at a node that counts.
func WaitsIn(span Span, records []*History, counts func(node int) bool) Interval {
	var t tally
	for _, h := range records {
		h.eachProposal(span, func(o op) {
			if counts(int(o.node)) {
				t.add(o)
			}
		})
	}
	return t.interval()
}

func (h *History) eachProposal(began Span, visit func(op)) {
	for _, ops := range h.slots {
		for _, o := range ops {
			if o.proposes() && began.From <= o.start && o.start < began.To {
				visit(o)
			}
		}
	}
}

type tally struct {
	waits      []time.Duration
	unanswered int
}

func (t *tally) add(o op) {
	if o.answered() {
		t.waits = append(t.waits, o.end-o.start)
	} else {
		t.unanswered++
	}
}

func (t tally) interval() Interval {
	w, n := t.waits, len(t.waits)
	if n == 0 {
		return Interval{Unanswered: t.unanswered}
	}
	slices.Sort(w)
	return Interval{n, t.unanswered, w[n/2], w[n*99/100], w[n*999/1000], w[n-1]}
}
