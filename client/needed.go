package client

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Once two replicas of five are gone, no proposal can be decided without any of the other three. To pass a slow one over then gains nothing.
// The next would run both phases, at several times the cost to all three, which would make more calls late and keep the
// group overloaded far below its capacity (journal/a-zone-dies-on-fifty-machines.md). So such a replica keeps its proposals.

// neededFor bounds how long a proposal stays with it, since the others may be gone only for this client.
const neededFor = 2 * maxHedgeDelay

func (l *link) isGone() bool { return l.fault != nil && !l.connected() }

// hasOutwaited reports whether the call has waited long enough for a replica that seems to be needed.
func (call *call) hasOutwaited(l *link) bool {
	return time.Since(call.sentAt) >= neededFor || !l.connected() || l.muteFor() >= maxHedgeDelay
}

// mustWaitFor reports whether the call is a proposal that stays with a late replica, since its group's majority needs that.
func (call *call) mustWaitFor(l *link) bool {
	if call.request.Kind != stream.Propose || call.routedBy == nil || l.aside || call.hasOutwaited(l) {
		return false
	}
	holders, others := call.routedBy.holders[call.route.Group], 0
	for _, other := range holders {
		if other != l && !other.isGone() {
			others++
		}
	}
	return 2*others < len(holders) && slices.Contains(holders, l)
}

// acquitMajority ends the suspicion of a group's replicas if most of them are suspects or gone. The others could not decide without
// them. And after an outage every call would go to those few, while every client probed the rest. A node that has stepped aside
// stays a suspect, since it says that only once. It does not count, since it still votes.
func acquitMajority(replicas []*link) {
	lacking, countsGone := 0, !slices.ContainsFunc(replicas, func(l *link) bool { return l.suspect && l.dispensable && l.connected() })
	for _, l := range replicas {
		if l.suspect && !l.aside || countsGone && l.isGone() {
			lacking++
		}
	}
	if 2*lacking > len(replicas) {
		for _, l := range replicas {
			l.suspect = l.aside
		}
	}
}
