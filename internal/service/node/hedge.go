package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// When a call stops waiting for one replica, and asks another.

const (
	// maxFailed is how many replicas in a row may fail a call that is still owed an answer.
	maxFailed = paxos.MaxSeats / 2
	// lastChance is the age by which a call must be past them. It leaves time for three
	// round trips between continents: to the next replica, and for its two phases.
	lastChance = pace.Deadline - 500*time.Millisecond
)

// passOver reports whether it is time to ask another replica, and otherwise sets the timer again.
func (c *call) passOver(now time.Time) bool {
	c.expiries++
	if c.target == 0 {
		c.tried, c.lapped = 0, true // all were tried; some may have recovered since
		return true
	}
	if !c.alone() && c.letDown(now) {
		c.wait.LetDown = true
		return true
	}
	c.setTimer(now)
	return false
}

// letDown reports whether the replica asked last will probably not answer. A silent node
// may be dead. One that talks is most likely just busy, like all the others, and a
// rival round would only add to their load.
func (c *call) letDown(now time.Time) bool {
	n, waited := c.node, now.Sub(c.asked)
	switch remote := c.target != n.id; {
	case remote && n.peers.BrokeWithin(c.target, waited):
		return true
	case remote && n.peers.Silence(c.target) >= n.pace.Limit():
		return !n.pace.HeldUp(c.wait, now)
	}
	overdue := waited >= n.pace.Forbearance() || c.tried.Len() <= maxFailed && now.Sub(c.began) >= lastChance
	return overdue && !n.pace.Excused(c.wait, now)
}
