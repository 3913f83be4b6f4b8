package node

import (
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/admission"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// Over HTTP/1 a call that waits holds its connection, so the client's next call opens
// another. Around an outage that feeds on itself: calls wait for the backlog, thousands
// connect, and their handshakes take the time that the backlog needs. So during an outage
// only a few calls may wait, and after it their number grows no faster than pools can.

// unserved counts the calls given up for want of a majority, less the answers since that took one.
// So it stays near zero at a node that has no majority itself, but a neighbour that has.
type unserved struct {
	atomic.Int64
	servedAt atomic.Int64 // the last such answer, as read from pace.Now
}

// maxUnserved is how many answers make up for an outage of any length.
const maxUnserved = 32

// add may miss one of two calls that end at the same moment, which does no harm.
func (u *unserved) add(calls int64) {
	if sum := u.Load() + calls; 0 <= sum && sum <= maxUnserved {
		u.Store(sum)
	}
}

func (u *unserved) served() {
	u.add(-1)
	u.servedAt.Store(int64(pace.Now()))
}

// total reports whether none of the node's groups has lately answered.
func (u *unserved) total() bool {
	return pace.Now()-time.Duration(u.servedAt.Load()) > minorityDeadline
}

// futile reports whether the call would only join a crowd that waits to be refused.
func (c *call) futile() bool {
	if c.node.unserved.Load() < maxUnserved/2 || !c.node.door.Busy() {
		return false
	}
	return c.outlook().inMinority()
}

// turnAway ends a futile call. All groups share the door, so it is left alone while any of them decides.
func (c *call) turnAway() {
	if c.node.unserved.total() {
		c.node.EaseIn()
	}
	c.finish(c.unavailable())
}

// EaseIn says that clients are about to crowd in, as after an outage or a restart.
func (n *Node) EaseIn() {
	if n.cfg.Guard != nil { // in plain text a connection is cheap
		n.door.EaseIn(time.Now())
		n.easedAt.Store(int64(pace.Now()))
	}
}

// crowdLasts is how long after a start, a pause or an outage its crowd may still be coming back.
const crowdLasts = 10 * time.Second

func (n *Node) stance() admission.Stance {
	switch eased := pace.Now() - time.Duration(n.easedAt.Load()); {
	case n.cfg.Guard == nil:
		return admission.Plain
	case min(eased, n.peers.Awake()) < crowdLasts:
		return admission.Recovering
	}
	return admission.Secure
}
