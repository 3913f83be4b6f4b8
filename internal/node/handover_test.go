package node_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// claimInSecret has n3 claim the seat of n0, and stops it. The others lose power before they can flush the claim.
func claimInSecret(t *testing.T) *cluster {
	c := newCluster(t, 3, 1)
	c.unstamped = true
	stalls := []func() func(){c.stallable(0), c.stallable(1), c.stallable(2)}
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newNode()}, begun)
	c.grant(0)
	c.follow(2, 0, 1, 2)
	c.holds(2, 0, 1, 2) // the map's own slot
	var disks []*pebblefs.Mem
	func() {
		for _, stall := range stalls {
			defer stall()()
		}
		c.join(3, 0)
		c.eventually(func() error {
			if s, _ := c.members[0].Replicas().StatusOf(0); s.State != diagnosis.Retired {
				return errors.New("the old holder has not heard of the claim")
			}
			return nil
		})
		c.stop(3)
		disks = append(disks, c.snapshot(0), c.snapshot(1), c.snapshot(2))
	}()
	c.stop(0, 1, 2)
	for i, disk := range disks {
		c.setDisk(i, disk)
	}
	c.reboot(0, 1, 2)
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	return c
}

// Only the old holder is rolled back, so the word for the new holder's own disk is true.
func TestAVouchForANewHolderIsNoWordForTheOldOne(t *testing.T) {
	c := claimInSecret(t)
	c.stop(0, 2)
	before := c.snapshot(0)
	c.start(0)
	c.decide(0, "late", 20)
	c.stop(0, 1)
	c.setDisk(0, before)
	c.reboot(0)
	c.start(0, 2, 3)

	c.refuses(3, read("late0"), "verdict node vouch")
	if c.members[3].Replicas().Vouch() != 0 {
		c.challenge(3, "late", 20)
	}
	c.refuses(2, read("late0"), "--also n0")
	c.start(1)
	c.challenge(3, "late", 20)
}

// With the new node's, two disks of three are gone, and no wait would end that.
func TestAGroupThatLacksADiskAndARemovedNewNodeNamesBothCures(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newNode()}, begun)
	c.stop(1)
	c.wipe(1)
	c.start(1)
	c.join(4, 2)
	c.refuses(2, read("fresh"), "first start n3 once more")
	c.refuses(2, read("fresh"), "verdict recover")
}
