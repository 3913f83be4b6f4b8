package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// split returns the nodes of the first group, and the others.
func (c *cluster) split() (inside, outside []int) {
	for _, seat := range c.layout.Groups[0] {
		inside = append(inside, int(seat.Node)-1)
	}
	return inside, slices.DeleteFunc(c.all(), func(i int) bool { return slices.Contains(inside, i) })
}

// Nothing inside the group shows that it has run. Only the other nodes remember its five.
func TestAGroupWhoseDisksWereAllEmptiedDoesNotFormAgainBesideOtherNodes(t *testing.T) {
	c := startCluster(t, 6, 6)
	c.decide(0, "s", 60)
	emptied, _ := c.split()
	c.stop(emptied...)
	c.reboot(emptied...)
	for _, i := range emptied {
		c.setDisk(i, pebblefs.NewCrashableMem())
	}
	c.start(emptied...)

	for _, i := range emptied {
		c.eventually(func() error {
			s, _ := c.members[i].Replicas().StatusOf(0)
			if s.State == diagnosis.Voting {
				t.Fatalf("node %d votes on an empty disk", i)
			}
			if !strings.Contains(s.Trouble, "verdict recover") {
				return fmt.Errorf("node %d says: %s", i, s.Trouble)
			}
			return nil
		})
	}
	each("s", 60, func(slot string) {
		if got := c.do(emptied[0], read(slot)); got.Outcome != node.Unavailable && got.Value != slot {
			t.Errorf("%s was decided, and a read gets %+v", slot, got)
		}
	})
}

func TestANewGroupFormsWithoutTheNodesOfOtherGroups(t *testing.T) {
	c := newCluster(t, 7, 7)
	first, late := c.split()
	c.start(first...)
	for _, i := range first {
		c.eventually(func() error {
			if s, _ := c.members[i].Replicas().StatusOf(0); s.State != diagnosis.Voting {
				return fmt.Errorf("node %d: %+v", i, s)
			}
			return nil
		})
	}
	c.start(late...)
	c.ready(c.all()...)
	c.decide(0, "s", 60)
}
