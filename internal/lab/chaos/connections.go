package chaos

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/lab/load"
)

// loadConnections is the most that the load keeps open. In an outage every request
// holds one until it is refused, and the process would run out of files.
const loadConnections = 15000

// connections is one budget for all nodes, since a share for each would not do:
// when a frozen node dies, all of its callers turn to the next in the same instant.
type connections struct {
	nodes []*load.HTTP
	most  int
	inUse atomic.Int64
}

// take reports whether a request to a node can have a connection, and if so must
// be followed by release. Only connections in use can stand in its way.
func (c *connections) take(node int) bool {
	inUse := int(c.inUse.Add(1))
	if inUse > c.most {
		c.release()
		return false
	}
	if c.nodes[node].Idle() == 0 && inUse+c.idle() > c.most {
		slices.MaxFunc(c.nodes, func(a, b *load.HTTP) int { return cmp.Compare(a.Idle(), b.Idle()) }).CloseOldest()
	}
	return true
}

func (c *connections) release() { c.inUse.Add(-1) }

func (c *connections) idle() (count int) {
	for _, node := range c.nodes {
		count += node.Idle()
	}
	return count
}
