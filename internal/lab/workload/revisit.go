package workload

import (
	"errors"
	"slices"
)

const (
	// lateShare is the share of an open revisit's requests that are proposals.
	lateShare = 0.2
	// longestStride limits how many slots are passed over for one request. Each
	// takes a microsecond to plan, which would make the generator late.
	longestStride = 100
)

// revisit turns w, which an earlier run took to its end, into a later visit to
// that run's slots. The earlier plan says what each was decided, so the visit
// needs no record of the run, however many slots it had.
//
// At rate 0 the visit reads every slot once. At any other it is an open loop of
// reads and late proposals, each on another slot, from the oldest on.
func (w *Workload) revisit(rate float64) error {
	first := w.Phases[0]
	if w.Clients == 0 || w.Slots == 0 || len(first.Racers) > 0 || first.ReproposalsPerSlot > 0 {
		return errors.New(`only a closed loop with a number of "slots" and no rivals can be revisited, such as fill`)
	}
	earlier := *w
	earlier.Phases = slices.Clone(w.Phases)
	w.earlier, w.Name = &earlier, w.Name+"-revisited"
	w.Phases = []Phase{{Seconds: first.Seconds, Rate: rate}}
	if rate != 0 {
		w.Clients = 0
	}
	return nil
}

// Revisits reports whether the workload is a later visit to an earlier run's slots.
func (w *Workload) Revisits() bool { return w.earlier != nil }

// revisitSlot plans a request on the next of the earlier run's slots.
func (p *Plan) revisitSlot() {
	ph, stride := p.phase(), 1
	if ph.Rate > 0 {
		stride = int(min(max(1, float64(p.workload.Slots)/(ph.Rate*ph.Seconds)), longestStride))
	}
	var old Request
	for goal := min(p.slots+stride, p.workload.Slots); p.slots < goal; {
		if old, _ = p.earlier.Next(); old.Kind == First {
			p.slots++
		}
	}
	r := Request{At: p.now, Kind: Read, Slot: old.Slot, Region: old.Region, Decided: old.Value}
	if ph.Rate > 0 && p.random.Float64() < lateShare {
		r.Kind, r.Value = Late, p.value()
	}
	p.add(r)
}
