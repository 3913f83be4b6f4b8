package load

import (
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

const (
	// A cluster is back to normal once no recoveryStep remains in which more than
	// one proposal in a hundred is missed or waits longer than normalWait.
	recoveryStep = 100 * time.Millisecond
	normalWait   = 100 * time.Millisecond
)

// phase counts the proposals of one phase of a workload.
type phase struct {
	from, to  time.Duration
	rate      float64
	decisions int        // told during the phase, whenever they were proposed
	proposals *histogram // planned for the phase
	steps     []struct{ all, slow int }
}

func newPhases(w *workload.Workload) (phases []*phase) {
	var from time.Duration
	for _, p := range w.Phases {
		length := time.Duration(p.Seconds * float64(time.Second))
		next := &phase{from: from, to: from + length, rate: p.Rate, proposals: newHistogram(3)}
		next.steps = make([]struct{ all, slow int }, length/recoveryStep+1)
		phases, from = append(phases, next), next.to
	}
	return phases
}

func (p *phase) add(o outcome, timeout time.Duration) {
	if o.first && p.from <= o.ended && o.ended < p.to {
		p.decisions++
	}
	if at := o.request.At; o.request.Kind != workload.Read && p.from <= at && at < p.to {
		p.proposals.addOutcome(o, timeout)
		step := &p.steps[(at-p.from)/recoveryStep]
		if step.all++; o.answer.Outcome.missed() || o.ended-at > normalWait {
			step.slow++
		}
	}
}

func (p *phase) report() PhaseReport {
	r := PhaseReport{AtSeconds: p.from.Seconds(), Offered: p.rate, Proposals: p.proposals.waits()}
	r.Decided = float64(p.decisions) / (p.to - p.from).Seconds()
	for i, step := range p.steps {
		if step.slow*100 > step.all {
			r.NormalAfter = min(time.Duration(i+1)*recoveryStep, p.to-p.from).Seconds()
		}
	}
	return r
}
