package client

import (
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The records of Once are urgent. If a claim or a renewal is late, a live owner is taken for dead and its action runs
// twice. If the end of a run is late, its result is lost. So they never wait for the client's other calls:
//
//   - At each link they have a window of their own, and go ahead of the queue.
//   - Each is hedged by a timer of its own, and is the first to be tried again in a group that has backed off.
//   - A rate limit is one for all of an identity's calls, and a batch uses all of it. So while nodes shed this client's
//     calls and an urgent one is open, no other leaves the queues. The next attempt of the urgent call then finds room.

// shedMemory is how long a shed call counts. It is longer than a node holds a refusal over the rate limit. It also
// bounds how long the other calls wait for an urgent one whose group has stopped.
const shedMemory = 2 * time.Second

// isUrgent goes by the value, so that the proxy also knows the records that the other languages' packages send through it.
func isUrgent(request stream.Call) bool { return strings.HasPrefix(request.Value, recordPrefix) }

// urgency is what decides whether a client's other calls give way.
type urgency struct {
	urgentCalls int       // that are open
	lastShed    time.Time // zero once that is shedMemory ago
}

func (u *urgency) givesWay() bool { return u.urgentCalls > 0 && !u.lastShed.IsZero() }

func (c *Client) noteShed(now time.Time) {
	if c.lastShed.IsZero() {
		c.after(shedMemory, c.forgetShed)
	}
	c.lastShed = now
}

func (c *Client) forgetShed() {
	if left := shedMemory - time.Since(c.lastShed); left > 0 {
		c.after(left, c.forgetShed)
		return
	}
	c.lastShed = time.Time{}
	c.drainLinks()
}

func (c *Client) endUrgentCall() {
	if c.urgentCalls--; c.urgentCalls == 0 && !c.lastShed.IsZero() {
		c.after(0, c.drainLinks) // a call may end while its link is being abandoned
	}
}

func (c *Client) drainLinks() {
	for _, l := range c.links {
		l.drain(time.Now())
	}
}

// hedgeWhenLate does not wait for the turn of the attempt among those that its link watches.
func (l *link) hedgeWhenLate(a *attempt) {
	l.client.after(l.hedgeDelay, func() {
		if !a.withdrawn() && !a.late {
			a.call.hedge(a, time.Since(a.since))
			l.hedgeWhenLate(a)
		}
	})
}
