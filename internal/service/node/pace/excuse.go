package pace

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// A timer that expires shows only that time has passed. A live connection loses
// nothing, so if disks or processors have grown slow everywhere, the round is still on
// its way. A rival would undo it and need two flushes of its own, and so the slower the
// cluster, the more work each decision would be. A wait therefore counts as a sign of
// failure only if other decisions show that it need not have been so long.

const (
	// maxHoldUp ends the wait of proposals that all wait for one of them to go first.
	maxHoldUp = time.Second
	// flushesPerRound is two phases, each of which may just have missed a flush.
	flushesPerRound = 4
	// hungFlush is a flush so long that a round can end in time only without that disk.
	hungFlush = Deadline / 2
)

// Wait is the beginning of a wait: its time, and how far the node's proposals had got.
type Wait struct {
	since        time.Time
	begun, ended int64
	// LetDown is set once a replica has been passed over for giving no answer.
	LetDown bool
}

// Wait begins a wait.
func (p *Pace) Wait(proposal bool, now time.Time) Wait {
	if proposal {
		return Wait{since: now, begun: p.begun.Add(1), ended: p.ended.Load()}
	}
	return Wait{since: now, begun: p.begun.Load(), ended: p.ended.Load()}
}

// AsLongAgain returns the delay that doubles a wait, but is no mere hiccup of the scheduler.
func (w Wait) AsLongAgain(now time.Time) time.Duration { return max(now.Sub(w.since), minRetry) }

// End reports how a wait has ended. Only a winner's time counts: a loser may have come late.
func (p *Pace) End(w Wait, outcome replica.Outcome, now time.Time) {
	switch outcome {
	case replica.Won:
		p.won(w, now)
		fallthrough
	case replica.Lost:
		p.ended.Add(1)
	}
}

// won leaves out a wait for a failed node, unless no other kind has ended meanwhile.
// It would lengthen the timers just when they are needed.
func (p *Pace) won(w Wait, now time.Time) {
	if !w.LetDown {
		p.lastWonAtOnce.Store(int64(now.Sub(processStart)))
	} else if p.lastWonAtOnce.Load() > int64(w.since.Sub(processStart)) {
		return
	}
	p.observe(now.Sub(w.since))
	p.lastWon.Store(int64(now.Sub(processStart)))
}

// HeldUp reports whether a wait is shared by all. Proposals have begun since, and most
// have not ended; or if there were none, the node's own disk says why.
func (p *Pace) HeldUp(w Wait, now time.Time) bool {
	begun, ended := p.begun.Load()-w.begun, p.ended.Load()-w.ended
	if 2*ended > begun {
		return false
	}
	age, flush := now.Sub(w.since), p.flush()
	return begun > 0 && age < maxHoldUp || flush < hungFlush && age < flushesPerRound*flush
}

// Excused reports whether a wait is held up, or no longer than others have just been.
func (p *Pace) Excused(w Wait, now time.Time) bool {
	recent := now.Sub(processStart)-time.Duration(p.lastWon.Load()) < Deadline
	return recent && now.Sub(w.since) < time.Duration(p.usual.Load()) || p.HeldUp(w, now)
}
