package history

import (
	"math"
	"slices"
	"time"
)

// Closing is an administrator's order to seal or to retire some slots.
type Closing struct {
	// From returns the earliest time at which the order may close a slot, and false if it leaves that slot alone. For a
	// command that is when it was given, and for a retention rule when the slot's time runs out.
	From    func(slot string) (time.Time, bool)
	Retires bool
}

const never time.Duration = math.MaxInt64

type closing struct {
	Closing
	confirmed time.Duration
}

// Close records an order, before it is given. Call confirmed once the cluster has said that it is carried out.
func (h *History) Close(c Closing) (confirmed func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	recorded := &closing{c, never}
	h.closings = append(h.closings, recorded)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		recorded.confirmed = min(recorded.confirmed, time.Since(h.origin))
	}
}

// fate is what all the orders together mean for one slot.
type fate struct {
	maySeal, mayRetire time.Duration // from when
	closed             time.Duration // by when
}

func (h *History) fateOf(slot string) fate {
	f := fate{never, never, never}
	for _, c := range h.closings {
		from, covered := c.From(slot)
		if !covered {
			continue
		}
		f.maySeal, f.closed = min(f.maySeal, from.Sub(h.origin)), min(f.closed, c.confirmed)
		if c.Retires {
			f.mayRetire = min(f.mayRetire, from.Sub(h.origin))
		}
	}
	return f
}

// finality judges a slot that an order covers, or that some caller was told is sealed or retired. A node that has not
// heard of a retirement may still give the decision, so "retired" may come before that as well as after it.
func (s slotCheck) finality() {
	if s.fate.maySeal == never && !slices.ContainsFunc(s.ops, op.gone) {
		return
	}
	s.never(Ordered, func(o op) bool {
		return o.outcome == Sealed && o.end < s.fate.maySeal || o.outcome == Retired && o.end < s.fate.mayRetire
	})
	closed := s.fate.closed
	for _, o := range s.ops {
		if o.gone() {
			closed = min(closed, o.end)
		}
	}
	first, decided := firstTold(s.ops)
	winners := possibleWinners(s.ops, first.answer)
	// With no possible winner at all, another promise is broken.
	wonLate := len(winners) > 0 && !slices.ContainsFunc(s.ops, func(o op) bool { return winners[o.proposal] && o.start <= closed })
	s.never(Final, func(o op) bool {
		return o.outcome == Sealed && decided || o.outcome == Undecided && o.start > closed || o.told() && wonLate
	})
}
