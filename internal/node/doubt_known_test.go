//go:build known

package node_test

import (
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

// A fifth that cannot flush the others' claims is as good as away, and stopping it changes nothing.
func TestKnownIssueRebootedNodesWaitForAFifthWhoseDiskHangs(t *testing.T) {
	c := newCluster(t, 5, 4)
	stall := c.stallable(4)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(0, "slot/", 50)
	mend := stall()
	defer mend()
	c.stop(2, 3)
	c.reboot(2, 3)
	c.start(2, 3)
	var broken error
	for _, fifth := range []string{"runs", "has been stopped"} {
		if fifth != "runs" {
			c.stop(4)
		}
		time.Sleep(history.Settling + history.Patience)
		if got := c.do(0, propose(fifth, "key", "value")); got.Outcome != node.Won {
			broken = errors.Join(broken, errors.New("the fifth "+fifth+", and four sound nodes refuse: "+got.Reason))
		}
	}
	for i := 2; i <= 3; i++ {
		c.members[i].Replicas().Vouch()
	}
	c.challenge(2, "slot/", 50)
	known.Issue(t, broken)
}
