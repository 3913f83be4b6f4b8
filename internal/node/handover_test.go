package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
)

// claimInSecret has n3 claim the seat of n0, and stops it. The others lose power before they can flush the claim.
func claimInSecret(t *testing.T) *cluster {
	c := newCluster(t, 3, 1)
	stalls := []func() func(){c.stallable(0), c.stallable(1), c.stallable(2)}
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.changeUntil(0, topology.Change{Remove: "n0", Add: c.newcomer()}, begun)
	c.follow(1, 0, 1, 2)
	c.holds(1, 0, 1, 2) // the map's own slot
	var disks []*vfs.MemFS
	func() {
		for _, stall := range stalls {
			defer stall()()
		}
		c.join(3, 0)
		c.eventually(func() error {
			if s, _ := c.members[0].Replicas().StatusOf(0); s.State != node.Retired {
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

// A newcomer keeps the cluster file that it was installed with, in which its seats are still being handed over.
func TestALossCanBeAcceptedWhenAFormerNewcomerStartsEmptyWithItsFirstClusterFile(t *testing.T) {
	for name, remove := range map[string]string{"the old holder has left": "n0", "the old holder has other seats": ""} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 4)
			c.decide(0, "s", 20)
			change := topology.Change{Remove: remove, Add: c.newcomer()}
			c.changeUntil(1, change, begun)
			c.join(3, 1)
			c.changeUntil(1, change, done)
			c.follow(2, 0, 1, 2, 3)
			members := []int{0, 1, 2, 3}
			if remove != "" {
				members = members[1:]
			}
			c.eventually(func() error {
				records := map[uint32]uint64{}
				for _, i := range members {
					for _, s := range c.members[i].Replicas().Status().Replicas {
						if others, seen := records[s.Group]; seen && others != s.Records {
							return fmt.Errorf("the replicas of group %d differ", s.Group)
						}
						records[s.Group] = s.Records
					}
				}
				return nil
			})
			c.stop(c.all()...)
			c.setDisk(2, vfs.NewCrashableMem())
			c.setDisk(3, vfs.NewCrashableMem())
			c.start(3) // alone, and so starts its replicas by that file only on an operator's word
			c.eventually(func() error { return c.members[3].TrustFile(t.Context(), []string{"n0", "n1", "n2"}) })
			c.refuses(3, read("s0"), "replicas vote")
			c.start(members[:len(members)-1]...)
			c.eventually(func() error {
				if why := c.members[2].Replicas().Ready(); why == nil || !strings.Contains(why.Error(), "accept-loss") {
					return fmt.Errorf("the loss is not seen: %v", why)
				}
				return nil
			})
			c.eventually(func() error {
				c.members[2].Replicas().AcceptLoss(nil)
				return errors.Join(c.members[2].Replicas().Ready(), c.members[3].Replicas().Ready())
			})
			c.challenge(3, "s", 20)
		})
	}
}

// The emptied node and the second newcomer never have a map that names the first, and so no link to it that could be down.
func TestALossCanBeAcceptedWithoutANewcomerThatWasRemovedAfterItsClaim(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newcomer()}, begun)
	c.stop(1)
	c.setDisk(1, vfs.NewCrashableMem())
	c.members[1].file = c.members[2].Map()
	c.start(1)
	c.join(4, 2)
	c.eventually(func() error {
		for _, i := range []int{1, 4} {
			c.members[i].Replicas().AcceptLoss(c.members[i].Replicas().Status().OutOfReach)
		}
		return errors.Join(c.members[1].Replicas().Ready(), c.members[4].Replicas().Ready())
	})
	c.challenge(4, "s", 20)
}

// The last copy is in the old holder's damaged files. It has retired, so it pulls no page that could tell it of the loss.
func TestARetiredHolderSalvagesItsDamagedFilesForAnAcceptedLoss(t *testing.T) {
	c := stopAfterTheClaim(t)
	for _, m := range c.members[:3] {
		m.file = m.Map()
	}
	c.stop(0, 1, 2)
	c.loseManifests(0)
	c.setDisk(1, vfs.NewCrashableMem())
	c.setDisk(2, vfs.NewCrashableMem())
	c.start(3, 0)
	c.eventually(func() error {
		if s, _ := c.members[0].Replicas().StatusOf(0); s.State != node.Retired {
			return errors.New("the old holder has not heard of the claim")
		}
		return nil
	})
	c.start(1, 2)
	c.acceptLossUntilReady(1, 2, 3)
	c.challenge(3, "s", 20)
}

// The old holder caught up long ago, and nobody has removed its damaged files.
func TestAnAcceptedLossDoesNotWaitForTheOldDamagedFilesOfARetiredHolder(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.stop(0, 1)
	c.loseManifests(0)
	stallOld, stallOther := c.stallable(0), c.stallable(1)
	c.start(0, 1)
	c.claimAndStop(stallOld, stallOther)
	c.members[1].file, c.members[2].file = c.members[1].Map(), c.members[2].Map()
	c.stop(1, 2)
	c.setDisk(1, vfs.NewCrashableMem())
	c.setDisk(2, vfs.NewCrashableMem())
	c.start(1, 2, 3)
	c.acceptLossUntilReady(1, 2, 3)
	c.challenge(3, "s", 20)
}

// With the newcomer's, two disks of three are gone, and no wait would end that.
func TestAGroupThatLacksADiskAndARemovedNewcomerNamesBothCures(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newcomer()}, begun)
	c.stop(1)
	c.wipe(1)
	c.start(1)
	c.join(4, 2)
	c.refuses(2, read("fresh"), "first start n3 once more")
	c.refuses(2, read("fresh"), "verdict node accept-loss --endpoints "+c.layout.Nodes[1].Address)
	c.acceptLossAt([]int{1}, 2, 0, "n3")
	c.ready(1, 2, 4)
	c.challenge(4, "s", 20)
}
