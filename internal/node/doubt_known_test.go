//go:build known

package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

func TestKnownIssueAMajorityWaitsAfterReboots(t *testing.T) {
	for name, parts := range map[string]struct{ rebooted, away []int }{
		"one rebooted, two away": {[]int{2}, []int{3, 4}},
		"two rebooted, one away": {[]int{2, 3}, []int{4}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5, 4)
			c.decide(0, "slot/", 50)
			c.stop(2, 3, 4)
			c.reboot(parts.rebooted...)
			c.start(parts.rebooted...)
			time.Sleep(history.Settling + history.Patience)
			var broken error
			if got := c.do(0, propose("fresh", "key", "value")); got.Outcome != node.Won {
				broken = errors.New("a majority has been up for seven seconds, and refuses: " + got.Reason)
			}
			c.start(parts.away...)
			c.challenge(2, "slot/", 50)
			known.Issue(t, broken)
		})
	}
}

// A fifth whose store has not opened cannot be copied, and so is as good as away.
func TestKnownIssueRebootedNodesWaitForAStoreThatIsSlowToOpen(t *testing.T) {
	c := newCluster(t, 5, 4)
	stall := c.stallable(4)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(0, "slot/", 50)
	c.stop(2, 3, 4)
	c.reboot(2, 3)
	mend := stall()
	defer mend()
	c.start(2, 3, 4)
	time.Sleep(history.Settling + history.Patience)
	var broken error
	if got := c.do(0, propose("fresh", "key", "value")); got.Outcome != node.Won {
		broken = errors.New("four sound nodes have been up for seven seconds, and refuse: " + got.Reason)
	}
	mend()
	c.challenge(2, "slot/", 50)
	known.Issue(t, broken)
}

func TestKnownIssueADiskThatHangsWhileIdleCountsAsAVoter(t *testing.T) {
	c := newCluster(t, 3, 1)
	stall := c.stallable(0)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.gauge("verdict_spare_voters", 1, c.all()...)
	time.Sleep(2 * time.Second) // for the flushes of the start to end
	mend := stall()
	defer mend()
	time.Sleep(4 * time.Second)
	var broken error
	if s, _ := c.members[1].Replicas().StatusOf(0); s.Voters == 3 && c.members[0].Replicas().Ready() == nil {
		c.stop(2)
		if got := c.do(1, propose("fresh", "key", "value")); got.Outcome != node.Unavailable {
			t.Fatalf("one disk decided: %+v", got)
		}
		broken = errors.New("a disk had hung for four seconds, all three were said to vote, and stopping one stopped the group")
	}
	mend()
	c.ready(0, 1)
	known.Race(t, broken)
}

func TestKnownIssueANodeWhoseReadsHangStaysReady(t *testing.T) {
	const slots = 1000
	c := startCluster(t, 3, 1)
	c.decide(0, "slot/", slots)
	c.holds(slots, 0)
	hung, mend := context.WithCancel(t.Context())
	defer mend()
	c.restartWithBadReads(0, func() error { <-hung.Done(); return nil })
	c.ready(0)
	each("slot/", slots, func(slot string) { c.expect(0, read(slot), node.Decided, slot) })
	c.gauge("verdict_spare_voters", 0, c.all()...)
	var broken error
	if c.members[0].Replicas().Ready() == nil {
		broken = errors.New("no node can be spared, and the one whose reads hang says that it is ready")
	}
	known.Issue(t, broken)
}
