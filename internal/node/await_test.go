package node_test

import (
	"fmt"
)

// startSlowly starts a node that is in reach, but whose store does not open until mend is called.
func (c *cluster) startSlowly(i int) (mend func()) {
	mend = c.stallable(i)()
	c.t.Cleanup(mend)
	c.start(i)
	return mend
}

func (c *cluster) hasMap(version uint32, nodes ...int) {
	c.t.Helper()
	c.awaitEach(nodes, "lacks the map", func(m *member) bool { return m.Map().Version == version })
}

func (c *cluster) awaitUp(other int, nodes ...int) {
	c.t.Helper()
	c.awaitEach(nodes, "does not reach the node that was started", func(m *member) bool { return m.Connected(uint32(other + 1)) })
}

func (c *cluster) awaitEach(nodes []int, otherwise string, holds func(*member) bool) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(func() error {
			if !holds(c.members[i]) {
				return fmt.Errorf("node %d %s", i, otherwise)
			}
			return nil
		})
	}
}
