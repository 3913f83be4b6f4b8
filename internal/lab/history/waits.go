package history

import (
	"slices"
	"time"
)

// Interval sums up the proposals that began in one stretch of a run.
type Interval struct {
	Answered, Unanswered int
	Median, P99, Longest time.Duration // the waits of those answered
}

// Waits divides the run up to end into count equal intervals.
func (h *History) Waits(end time.Duration, count int) []Interval {
	intervals := make([]Interval, count)
	waits := make([][]time.Duration, count)
	for _, ops := range h.slots {
		for _, o := range ops {
			if !o.proposes() || o.start < 0 || o.start >= end {
				continue
			}
			if i := int(o.start * time.Duration(count) / end); o.answered() {
				waits[i] = append(waits[i], o.end-o.start)
			} else {
				intervals[i].Unanswered++
			}
		}
	}
	for i, w := range waits {
		if in := &intervals[i]; len(w) > 0 {
			slices.Sort(w)
			in.Answered, in.Median, in.P99, in.Longest = len(w), w[len(w)/2], w[len(w)*99/100], w[len(w)-1]
		}
	}
	return intervals
}
