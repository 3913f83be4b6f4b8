package client

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// longestTrialGap, between two trials of one group, is within the 5 s that a majority is given to settle.
	longestTrialGap = 3 * time.Second
	// longestTurnGap is between two trials of any groups.
	longestTurnGap = time.Second
)

// backoff is a circuit breaker for one group: it holds the calls that no replica would take.
//
// If each call retried by itself, the retries would grow with the backlog. So only one call at a time
// is sent, as a half-open probe, and all the others resume once an answer shows that the group is back.
//
// A quiet client has about one group for each call, so the groups take turns, at gaps that grow from retryInterval. A whole
// crowd then makes one trial a second for each client, or one in longestTrialGap for each call. If a trial is answered, the
// groups on the same nodes resume with it, and each of the others has a trial at once.
type backoff struct {
	group   int
	calls   []*call
	triedAt time.Time
}

func (call *call) backOff() {
	c, group := call.client, call.client.stoppedWith(call.client.groupOf(call.request.Slot))
	b := c.backoffs[group]
	if b == nil {
		b = &backoff{group: group, triedAt: time.Now()}
		c.backoffs[group], c.turns = b, append(c.turns, b)
	}
	if c.turnGap == 0 {
		c.turnGap = retryInterval
		c.planTurn(retryInterval)
	}
	call.backedOff, call.listed, b.calls = true, true, append(b.calls, call)
	call.stranded = call.stranded || call.inFlight() == 0
}

// stoppedWith returns the group whose backoff takes the calls of another. Groups that have stopped because the same nodes have gone
// will return together, so they share one, and its trials.
func (c *lane) stoppedWith(group int) int {
	if !c.hasLostMajority(group) {
		return group
	}
	return slices.IndexFunc(c.layout.holders, func(others []*link) bool { return isSubset(others, c.holders(group)) })
}

// hasLostMajority reports whether most of a group's nodes have failed or are mute, though the client has known them.
func (c *lane) hasLostMajority(group int) bool {
	holders, gone := c.holders(group), 0
	for _, l := range holders {
		if l.pings.count > 0 && (l.fault != nil || l.muteFor() > maxRoundTrip) {
			gone++
		}
	}
	return 2*gone > len(holders)
}

// sparesSurvivors reports whether the nodes that a group has left are to be asked as little as possible. They have all its callers
// to refuse, and other groups to serve. The client will hear of the others' return from those themselves.
func (c *lane) sparesSurvivors(group int) bool {
	return c.kind < beatLane && c.hasLostMajority(group)
}

// isRefusedForAll reports whether one survivor's refusal of the call stands for the others', since the trials ask them all.
func (call *call) isRefusedForAll() bool {
	c := call.client
	if call.trialFor != nil || !call.isKnownToFail() || !c.sparesSurvivors(int(call.route.Group)) {
		return false
	}
	b := c.backoffs[c.stoppedWith(int(call.route.Group))]
	return b != nil && !b.isEmpty()
}

func isSubset(some, all []*link) bool {
	return !slices.ContainsFunc(some, func(l *link) bool { return !slices.Contains(all, l) })
}

// takeTurn tries the group that has waited longest. A group that has no calls at its turn is forgotten.
func (c *lane) takeTurn() {
	for len(c.turns) > 0 && c.turns[0].isEmpty() {
		delete(c.backoffs, c.turns[0].group)
		c.turns = c.turns[1:]
	}
	if len(c.turns) == 0 {
		c.turnGap = 0
		return
	}
	b := c.turns[0]
	c.turns, c.turnGap = append(c.turns[1:], b), min(c.turnGap*3/2, longestTurnGap)
	if c.kind == renewalLane { // a term has little time left once an outage is over
		c.turnGap = min(c.turnGap, retryInterval)
	}
	c.planTurn(min(c.turnGap, longestTrialGap/time.Duration(len(c.turns)), max(longestTrialGap/time.Duration(len(b.calls)), retryInterval)))
	if !c.sparesSurvivors(b.group) || time.Since(b.triedAt) >= longestTurnGap {
		b.makeTrial()
		return
	}
	for _, l := range c.holders(b.group) {
		if !l.connected() {
			l.want(b.calls[0].request.Slot, false)
		}
	}
}

// hastenTrials follows the return of a node. Its groups go first. Its links to the others may take a moment more, so the
// gaps begin anew.
func (l *link) hastenTrials() {
	if c := l.client; len(c.turns) > 0 {
		elsewhere := func(b *backoff) int { return -min(slices.Index(c.holders(b.group), l), 0) }
		slices.SortStableFunc(c.turns, func(a, b *backoff) int { return elsewhere(a) - elsewhere(b) })
		c.turnGap = retryInterval / 4
		c.takeTurn()
	}
}

// holders returns the links to a group's nodes, or nil if the client had no map when it chose the group.
func (c *lane) holders(group int) []*link {
	if group < 0 || group >= len(c.layout.holders) {
		return nil
	}
	return c.layout.holders[group]
}

// planTurn replaces the turn that was planned, if any.
func (c *lane) planTurn(delay time.Duration) {
	c.turnsPlanned++
	plan := c.turnsPlanned
	c.after(delay, func() {
		if plan == c.turnsPlanned {
			c.takeTurn()
		}
	})
}

func (b *backoff) isEmpty() bool {
	for len(b.calls) > 0 && b.calls[0].ended {
		b.calls[0], b.calls = nil, b.calls[1:]
	}
	return len(b.calls) == 0
}

func (b *backoff) makeTrial() {
	first := b.calls[0]
	if c := first.client; time.Since(c.relayedAt) >= longestTurnGap {
		c.relayedAt, c.relayed = time.Now(), first
	}
	b.calls[0], b.calls, b.triedAt = nil, b.calls[1:], time.Now()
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
	c := call.client
	if len(c.backoffs) == 0 || call.trialFor == nil && outcome != stream.Won && outcome != stream.Undecided {
		return
	}
	if b := c.backoffs[c.groupOf(call.request.Slot)]; b != nil {
		b.release()
	}
	if call.trialFor == nil {
		return
	}
	back := c.holders(call.trialFor.group)
	for _, b := range slices.Clone(c.turns) {
		if isSubset(c.holders(b.group), back) {
			b.release()
		} else if time.Since(b.triedAt) >= retryInterval && !b.isEmpty() {
			b.makeTrial()
		}
	}
	c.turnGap = retryInterval
	c.planTurn(retryInterval / 4)
}

func (b *backoff) release() {
	calls := b.calls
	b.calls = nil
	for _, call := range calls {
		call.resume(nil)
	}
}
