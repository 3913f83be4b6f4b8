package peer

import (
	"errors"
	"time"
)

const (
	// yieldInterval is the least time between two calls of Yield that take effect.
	yieldInterval = 5 * time.Second
	// yieldLasts is how long a node that has yielded dials no neighbour, even if some have dialled it.
	yieldLasts = time.Minute
)

var errYielded = errors.New("another machine runs under this node's name, so this one waits to be dialled")

// Yield ends every connection, and leaves it to the neighbours to dial. If two processes run as one node and both
// yield, the process at the node's address gets the links. The other dials no neighbour for as long as it has none.
// Yield does not block, and reports whether it took effect.
func (n *Network) Yield() bool {
	now, last := int64(n.now()), n.yielded.Load()
	if last != 0 && time.Duration(now-last) < yieldInterval || !n.yielded.CompareAndSwap(last, now) {
		return false
	}
	go func() {
		for _, r := range n.all() {
			r.links[Urgent].reset(errYielded)
		}
	}()
	return true
}

// dialUnlessYielded is dial for a link.
func (l *link) dialUnlessYielded() (*conn, error) {
	n := l.network
	if at := n.yielded.Load(); at != 0 && l.steady.Load() && (time.Duration(int64(n.now())-at) < yieldLasts || !n.hasNeighbour()) {
		return nil, errYielded
	}
	return n.dial(l.remote, l.lane)
}

// hasNeighbour reports whether any neighbour is connected.
func (n *Network) hasNeighbour() bool {
	for _, r := range n.all() {
		if r.state() == up && r.links[Urgent].steady.Load() {
			return true
		}
	}
	return false
}
