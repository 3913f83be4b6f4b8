package node

import (
	"sync/atomic"
	"time"
)

// Over HTTP/1 a call that waits holds its connection, so the client's next call opens
// another. Around an outage that feeds on itself: calls wait for the backlog, thousands
// connect, and their handshakes take the time that the backlog needs. So during an outage
// only a few calls may wait, and just after it the Go client's backlog gives way to HTTP.

const (
	// recovery is how long the backlog gives way, after an outage or a start. It is half of the
	// time that a majority has before it must answer all; the rest is for noticing that it is back.
	recovery = 2500 * time.Millisecond
	// recoveryCalls in flight are enough to keep a node busy meanwhile.
	recoveryCalls = 128
)

// unserved counts the calls given up for want of a majority, less the answers since that took one.
// So it stays near zero at a node that has no majority itself, but a neighbour that has.
type unserved struct{ atomic.Int64 }

// maxUnserved is how many answers make up for an outage of any length.
const maxUnserved = 32

// add may miss one of two calls that end at the same moment, which does no harm.
func (u *unserved) add(calls int64) {
	if sum := u.Load() + calls; 0 <= sum && sum <= maxUnserved {
		u.Store(sum)
	}
}

// futile reports whether the call would only join a crowd that waits to be refused.
func (c *call) futile() bool {
	if c.node.unserved.Load() < maxUnserved/2 || !c.node.door.Busy() {
		return false
	}
	return c.inMinority(c.node.replicas.StatusOf(c.route.Group))
}

// EaseIn says that clients are about to crowd in, as after an outage or a restart.
func (n *Node) EaseIn() {
	if n.cfg.Guard != nil { // in plain text a connection is cheap
		n.door.EaseIn(time.Now())
	}
}

// crowdsRecovery reports whether the call is part of a backlog that would hold up HTTP calls, and so make
// their clients open more connections. A client that routes by itself can queue it at no cost.
func (c *call) crowdsRecovery() bool {
	n, since := c.node, c.node.began
	if last := n.outage.Load(); last != nil {
		since = *last
	}
	return c.direct && n.pooled.Load() && c.began.Sub(since) < recovery && !n.replicas.SlowDisk() && n.door.Calls() > recoveryCalls
}
