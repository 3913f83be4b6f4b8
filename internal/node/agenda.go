package node

import "time"

// agenda is a timing wheel, which says what is due without a look at any other call. Nothing is taken out of it
// early, so whoever is handed an appointment must check that it still stands.
type agenda struct {
	steps [2*time.Second/lookPeriod + 1][]appointment // one turn outlasts any call
	done  int                                         // the first step that has not been handed out
	spare []appointment                               // the memory of a step that has
}

// appointment is a time to look at a call: that with a number in a gate's line or, with no gate, that with a tag.
type appointment struct {
	at   instant
	gate *gate
	call uint64
}

func (a *agenda) add(p appointment) {
	step := &a.steps[max(int(p.at/lookPeriod), a.done)%len(a.steps)]
	if *step == nil {
		*step, a.spare = a.spare, nil
	}
	*step = append(*step, p)
}

// take gives due each appointment whose step has passed.
func (a *agenda) take(now instant, due func(appointment)) {
	end := int(now / lookPeriod)
	for a.done = max(a.done, end-len(a.steps)); a.done < end; a.done++ {
		step := &a.steps[a.done%len(a.steps)]
		later := (*step)[:0] // made after the wheel had stood still for a turn
		for _, p := range *step {
			if p.at <= now {
				due(p)
			} else {
				later = append(later, p)
			}
		}
		if *step = later; len(later) == 0 && later != nil {
			*step, a.spare = nil, later
		}
	}
}
