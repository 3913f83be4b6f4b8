package load

import (
	"math"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
)

const forever = time.Duration(math.MaxInt64 / 2)

// majorities lists the stretches of a run in which every group had a majority.
// The last one lasts for ever, unless an outage is under way.
type majorities []history.Span

func newMajorities() majorities { return majorities{{From: -history.Settling, To: forever}} }

// set records whether there is an outage from the given time on.
func (m *majorities) set(outage bool, at time.Duration) {
	switch last := &(*m)[len(*m)-1]; {
	case outage && last.To == forever:
		last.To = at
	case !outage && last.To != forever:
		*m = append(*m, history.Span{From: at, To: forever})
	}
}

// late reports whether a proposal broke promise 4 as its caller saw it, from its
// planned start and across all its attempts.
func (m majorities) late(o outcome) bool {
	return slices.ContainsFunc(m, func(up history.Span) bool {
		settled := up.From + history.Settling
		due := max(o.request.At, settled) + history.Patience
		if o.ended < settled || min(o.ended, due) > up.To {
			return false
		}
		return o.ended > due || o.request.At >= settled && o.answer.Outcome.missed()
	})
}
