package client

import "time"

// The records of Once are urgent. If a claim or a renewal is late, a live owner is taken for dead and its action runs
// twice. If the end of a run is late, its result is lost. So they never wait for the client's other calls:
//
//   - At each link they have a window of their own, and go ahead of the queue.
//   - Each is hedged by a timer of its own, and is the first to be tried again in a group that has backed off.
//   - A node lets them in though the identity's other calls have used up its rate (server/tenant).

// hedgeWhenLate does not wait for the turn of the attempt among those that its link watches.
func (l *link) hedgeWhenLate(a *attempt) {
	l.client.after(l.hedgeDelay, func() {
		if !a.withdrawn() && !a.late {
			a.call.hedge(a, time.Since(a.since))
			l.hedgeWhenLate(a)
		}
	})
}
