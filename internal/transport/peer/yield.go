package peer

import (
	"errors"
	"sync"
	"time"
)

const (
	// firstYield is how long a node that has yielded dials no neighbour, unless it is dialled. That doubles with each
	// further Yield of a node that has not been dialled, up to longestYield.
	firstYield   = 4 * time.Second
	longestYield = 24 * time.Hour
)

var errYielded = errors.New("another machine runs under this node's name, so this one waits to be dialled")

// yielding is a node's last Yield.
type yielding struct {
	mu    sync.Mutex
	at    time.Time
	lasts time.Duration // 0 once the node has been dialled
}

// Yield ends every connection, and for a time leaves it to the neighbours to dial. Of two processes that run as one
// node, only the one at the node's address is dialled. That one is at once as before, and the other stays away ever
// longer. Yield does not block, and reports whether it took effect, which it does at most once in firstYield.
func (n *Network) Yield() bool {
	y := &n.yielding
	y.mu.Lock()
	defer y.mu.Unlock()
	if time.Since(y.at) < firstYield {
		return false
	}
	y.at, y.lasts = time.Now(), min(max(firstYield, 2*y.lasts), longestYield)
	go func() {
		for _, r := range n.all() {
			r.links[Urgent].reset(errYielded)
		}
	}()
	return true
}

// end notes that another node has dialled this process, which is therefore at its node's address.
func (y *yielding) end() {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.lasts = 0
}

func (y *yielding) holds() bool {
	y.mu.Lock()
	defer y.mu.Unlock()
	return time.Since(y.at) < y.lasts
}

// dialUnlessYielded is dial for a link, unless that is left to another process of this node.
func (l *link) dialUnlessYielded() (*conn, error) {
	if l.steady.Load() && l.network.yielding.holds() {
		return nil, errYielded
	}
	c, err := l.network.dial(l.remote, l.lane)
	if !l.remote.links[Urgent].steady.Load() || l.lane == Bulk && l.remote.state() == up {
		return c, err
	}
	if err = l.network.arrival.judge(l.remote.id, err); err != nil && c != nil {
		c.close() // before the first frame, so the other end has not taken it
		return nil, err
	}
	return c, err
}
