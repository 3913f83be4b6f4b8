package node_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// replace has a new node take the place of a node, which is then stopped. The new node keeps the file with which it joined.
func (c *cluster) replace(old, at int) {
	c.t.Helper()
	change := topology.Change{Remove: fmt.Sprint("n", old), Add: c.newNode()}
	c.changeUntil(at, change, begun)
	c.join(len(c.members)-1, at)
	c.changeUntil(at, change, done)
	c.stop(old)
}

// loseAllButANewNode returns a stopped cluster in which n3 has replaced n2, and alone has the decisions under "s".
// The others have the founding file.
func loseAllButANewNode(t *testing.T) *cluster {
	c := startCluster(t, 3, 2)
	c.replace(2, 0)
	c.settle(0, 1, 3)
	c.stop(1) // the new node's vote is now needed
	c.decide(3, "s", 20)
	c.stop(c.all()...)
	c.wipe(0, 1)
	return c
}

// The founding file is new enough, and the machines have no counters.
func TestEmptyDisksDoNotFoundAClusterBesideAMemberThatTheirFileLacks(t *testing.T) {
	heavy.Skip(t)
	c := loseAllButANewNode(t)
	c.wipe(2)
	c.reboot(0, 1, 2)
	c.start(0, 1)
	mend := c.startSlowly(3)
	c.awaitUp(3, 0, 1)
	c.start(2)
	c.keepsRefusing(0, "s0")
	mend()
	c.awaitEach([]int{0, 1}, "lacks the map", func(m *member) bool { return m.Map().HasRemoved("n2") })
	c.refuses(0, read("s0"), "verdict recover")
}
