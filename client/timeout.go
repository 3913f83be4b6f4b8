package client

import (
	"context"
	"time"
)

// Calls that have DefaultTimeout reach it in the order in which they began. So they stand in one list, and share one
// timer. A context and a timer for each would cost a fifth of a call.

// timeout is a call's place in that list.
type timeout struct {
	at             time.Time // zero unless it is in the list
	earlier, later *call
}

// timeouts is the list.
type timeouts struct {
	first, last *call
	timerSet    bool
}

func (c *Client) startTimeout(call *call) {
	ts := &c.timeouts
	if call.timeout = (timeout{at: time.Now().Add(DefaultTimeout), earlier: ts.last}); ts.last == nil {
		ts.first = call
	} else {
		ts.last.timeout.later = call
	}
	if ts.last = call; !ts.timerSet {
		ts.timerSet = true
		c.after(DefaultTimeout, c.expireTimeouts)
	}
}

func (c *Client) stopTimeout(call *call) {
	ts, t := &c.timeouts, call.timeout
	if t.at.IsZero() {
		return
	}
	if t.earlier == nil {
		ts.first = t.later
	} else {
		t.earlier.timeout.later = t.later
	}
	if t.later == nil {
		ts.last = t.earlier
	} else {
		t.later.timeout.earlier = t.earlier
	}
	call.timeout = timeout{}
}

// expireTimeouts gives up the calls whose time is over. One of a batch that is only waiting for room gets as long again.
func (c *Client) expireTimeouts() {
	ts, now := &c.timeouts, time.Now()
	for ts.first != nil && !ts.first.timeout.at.After(now) {
		if call := ts.first; call.batch == nil || call.batch.isStuck(call) {
			call.giveUp(context.DeadlineExceeded)
		} else {
			c.stopTimeout(call)
			c.startTimeout(call)
		}
	}
	if ts.timerSet = ts.first != nil; ts.timerSet {
		c.after(ts.first.timeout.at.Sub(now), c.expireTimeouts)
	}
}
