package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	trialGapGrowth = 4
	// longestTrialGap is within the 5 s that a majority is given to settle.
	longestTrialGap = 3 * time.Second
	// A group with a backlog of so many calls has a trial in each retryInterval, which is little for each call.
	backlog = 8
)

// backoff is a circuit breaker for one group: it holds the calls that no replica would take.
//
// If each call retried by itself, the retries would grow with the backlog. So only one call at a time
// is sent, as a half-open probe, and all the others resume once an answer shows that the group is back.
//
// Nor must these trials grow with the number of groups, of which a quiet client has one for each call. So a group's own
// come at growing gaps. The lane sees to one in each retryInterval, and if a trial is answered, every group has one.
type backoff struct {
	group int
	calls []*call

	triedAt time.Time
	gap     time.Duration // from then until its own next trial
}

func (call *call) backOff() {
	c, group := call.client, call.client.groupOf(call.request.Slot)
	b := c.backoffs[group]
	if b == nil {
		b = &backoff{group: group}
		c.backoffs[group] = b
		c.after(retryInterval, func() { c.tend(b) })
	}
	if b.gap == 0 {
		b.triedAt = time.Now()
	}
	if !c.takingTurns {
		c.takingTurns = true
		c.after(2*retryInterval, c.takeTurns)
	}
	call.backedOff, b.calls = true, append(b.calls, call)
	call.stranded = call.stranded || call.inFlight() == 0
}

func (c *lane) tend(b *backoff) {
	due := time.Since(b.triedAt) >= b.gap
	if b.isEmpty() && due {
		delete(c.backoffs, b.group)
		return
	}
	c.after(retryInterval, func() { c.tend(b) })
	if due || len(b.calls) >= backlog {
		c.makeTrial(b)
	}
}

// takeTurns tries the group that has waited longest, whenever a retryInterval has passed without any trial.
func (c *lane) takeTurns() {
	if c.takingTurns = len(c.backoffs) > 0; !c.takingTurns {
		return
	}
	if early := retryInterval - time.Since(c.triedAt); early > 0 {
		c.after(early, c.takeTurns)
		return
	}
	c.after(retryInterval, c.takeTurns)
	if due := c.rested(); len(due) > 0 {
		c.makeTrial(due[0])
	}
}

// rested returns the backoffs whose calls have waited for a retryInterval, the longest first.
func (c *lane) rested() []*backoff {
	due := slices.DeleteFunc(slices.Collect(maps.Values(c.backoffs)), func(b *backoff) bool {
		return time.Since(b.triedAt) < retryInterval || b.isEmpty()
	})
	slices.SortFunc(due, func(a, b *backoff) int { return cmp.Or(a.triedAt.Compare(b.triedAt), a.group-b.group) })
	return due
}

// hastenTrials makes a trial due in each group of a node that is back. The last one may only have begun its dial.
func (l *link) hastenTrials() {
	m := l.client.layout
	for group, b := range l.client.backoffs {
		if group >= 0 && group < len(m.holders) && slices.Contains(m.holders[group], l) {
			b.triedAt = time.Time{}
		}
	}
}

func (b *backoff) isEmpty() bool {
	b.calls = slices.DeleteFunc(b.calls, func(call *call) bool { return call.ended })
	return len(b.calls) == 0
}

func (c *lane) makeTrial(b *backoff) {
	b.triedAt, c.triedAt = time.Now(), time.Now()
	if !c.urgent() {
		b.gap = min(trialGapGrowth*max(b.gap, retryInterval), longestTrialGap)
	}
	first := b.calls[0]
	b.calls = slices.Delete(b.calls, 0, 1)
	first.resume(b)
}

func (call *call) resume(trialFor *backoff) {
	call.backedOff, call.trialFor = false, trialFor
	call.attempts = slices.DeleteFunc(call.attempts, (*attempt).withdrawn)
	call.advance()
}

// endBackoff resumes the calls that are backed off in this call's group, if its outcome shows that the group is
// back. Any answer to the half-open probe counts. For another call only Won and Undecided do, which take a
// majority: a minority can also answer with the decisions that it knows.
func (call *call) endBackoff(outcome stream.Outcome) {
	c, b := call.client, call.trialFor
	if b == nil && len(c.backoffs) > 0 && (outcome == stream.Won || outcome == stream.Undecided) {
		b = c.backoffs[c.groupOf(call.request.Slot)]
	}
	if b != nil {
		b.release()
	}
	if call.trialFor != nil {
		for _, other := range c.rested() {
			c.makeTrial(other)
		}
	}
}

func (b *backoff) release() {
	calls := b.calls
	b.calls, b.gap = nil, 0
	for _, call := range calls {
		call.resume(nil)
	}
}
