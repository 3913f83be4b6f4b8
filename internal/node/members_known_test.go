//go:build known

package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

func TestKnownIssueARebootNeedsANewcomerThatWasRemovedAfterItsClaim(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newcomer()}, begun)
	c.stop(1)
	c.reboot(1)
	c.start(1, 3)
	c.join(4, 2)

	var broken error
	for end := time.Now().Add(7 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		got := c.do(2, propose("new", "key", "v"))
		if got.Outcome == node.Won {
			break
		} else if time.Now().After(end) {
			broken = fmt.Errorf("every machine is up and every disk whole, and the group refuses: %s", got.Reason)
			break
		}
	}
	c.refuses(2, read("fresh"), "verdict node vouch --endpoints "+c.layout.Nodes[1].Address)
	c.members[1].Replicas().Vouch()
	c.ready(1, 2, 4)
	c.challenge(4, "s", 20)
	known.Issue(t, broken)
}

// Without the change of members, the two trusted disks would be a majority.
func TestKnownIssueATrustedDiskWaitsForAVouchWhileItsSeatChangesHands(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.stop(0, 1, 2)
	c.reboot(0, 2, 3)
	for _, m := range c.members {
		m.trustDisk = true
	}
	c.start(0, 2, 3)

	var broken error
	for end := time.Now().Add(7 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		got := c.do(2, propose("new", "key", "v"))
		if got.Outcome == node.Won {
			break
		} else if time.Now().After(end) {
			broken = fmt.Errorf("every disk is trusted, and the group refuses: %s", got.Reason)
			break
		}
	}
	c.eventually(func() error {
		c.members[3].Replicas().Vouch("n0")
		return c.members[3].Replicas().Ready()
	})
	c.challenge(3, "s", 20)
	known.Issue(t, broken)
}
