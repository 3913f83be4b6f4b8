package client

import (
	"slices"
	"time"
)

// A node holds only so many reads that wait, and sheds the rest. A link remembers how many that was, and further waits go to the slot's
// other replicas. Only if all are full does a shed wait become a plain read, which [Client.Wait] repeats after a pause.

// waitRoomLasts is how long the client goes by a shed wait. The node's other callers may leave.
const waitRoomLasts = 2 * longPoll

// waitRoom is what the client knows of a node's room for waits.
type waitRoom struct {
	waits      int // sent and not answered
	mostWaits  int // how many those were when the node last shed one
	waitShedAt time.Time

	waitsInDoubt bool // the node has been overtaken, and has not shown since that it reaches a majority
	overtakenAt  time.Time
}

func (r *waitRoom) noteShedWait(now time.Time) { r.mostWaits, r.waitShedAt = r.waits, now }

func (l *link) isFullOfWaits() bool {
	return l.waits >= l.mostWaits && time.Since(l.waitShedAt) < waitRoomLasts
}

// waitElsewhere reports whether it has sent the call to a healthy replica with room, in place of a node that is full of waits.
func (call *call) waitElsewhere(node *link) bool {
	if call.request.Wait == 0 || !node.isFullOfWaits() {
		return false
	}
	for _, l := range call.replicas(nil) {
		if l.healthy() && !l.isFullOfWaits() {
			call.attempts = slices.DeleteFunc(call.attempts, func(a *attempt) bool { return a.unheld })
			call.try(l, true)
			return true
		}
	}
	return false
}

// markOvertaken is markSuspect for a node that may only have been slow for a moment. Its waits stay if it soon shows that it reaches a
// majority, as by its late answer. To move thousands takes as many plain reads, which would make the next node look slow in turn.
func (l *link) markOvertaken() {
	l.beginSuspicion()
	l.abandonBut(true, errOvertaken)
	if l.waits == 0 || l.waitsInDoubt {
		return
	}
	l.waitsInDoubt, l.overtakenAt = true, time.Now()
	l.client.after(maxHedgeDelay, func() {
		if l.waitsInDoubt && time.Since(l.overtakenAt) >= maxHedgeDelay {
			l.waitsInDoubt = false
			l.markSuspect(errOvertaken)
		}
	})
}
