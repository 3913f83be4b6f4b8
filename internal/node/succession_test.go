package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// decidesInTime checks that a node gets a new decision within the time of promise 4, with no operator.
func (c *cluster) decidesInTime(at int) {
	c.t.Helper()
	for end := time.Now().Add(history.Settling + history.Patience); ; time.Sleep(50 * time.Millisecond) {
		if got := c.do(at, propose("new", "key", "v")); got.Outcome == node.Won {
			return
		} else if time.Now().After(end) {
			c.t.Fatalf("the group refuses: %s", got.Reason)
		}
	}
}

func TestOldHoldersThatAreTheOnlyMajorityAnswer(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, size, 1)
			all, majority := c.all(), paxos.Majority(size)
			for i := range majority {
				c.changeUntil(size-1, topology.Change{Remove: fmt.Sprint("n", i), Add: c.newNode()}, begun)
			}
			c.grant(size - 1)
			c.hasMap(uint32(majority+1), all...)
			c.ready(all...)
			c.shareAnEpoch(all...)
			c.stop(all[majority:]...)
			for _, at := range all[:majority] {
				c.decidesInTime(at)
				if got := c.insist(at, read("fresh")); got.Outcome != node.Undecided {
					t.Errorf("a read at %d: %+v", at, got)
				}
			}
		})
	}
}

func TestARemovedNewNodeThatVotesIsListedFrom(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newNode()}, begun)
	c.start(3)
	c.eventually(func() error {
		if s, _ := c.members[3].Replicas().StatusOf(0); s.State != diagnosis.Voting {
			return errors.New("the removed new node does not vote")
		}
		return nil
	})
	c.stop(1)
	if got := c.list(2, "s"); len(got) != 20 {
		t.Errorf("%d of 20 decisions are listed", len(got))
	}
}

func TestARebootNeedsNoOperatorThoughANewNodeWasRemovedAfterItsClaim(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newNode()}, begun)
	c.stop(1)
	c.reboot(1)
	c.start(1, 3)
	c.join(4, 2)
	c.decidesInTime(2)
	c.ready(1, 2, 4)
	c.challenge(4, "s", 20)
	c.unready(3, "has been removed")
}

// The new node is away, and may have decided slots with the rebooted node alone.
func TestAGroupThatWaitsForARemovedNewNodeNamesBothCures(t *testing.T) {
	for name, cure := range map[string]func(*cluster){
		"it returns": func(c *cluster) { c.start(3) },
		"a vouch":    func(c *cluster) { c.members[1].Replicas().Vouch() },
	} {
		t.Run(name, func(t *testing.T) {
			c := stopAfterTheClaim(t)
			c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newNode()}, begun)
			c.stop(1)
			c.reboot(1)
			c.start(1)
			c.join(4, 2)
			c.refuses(2, read("fresh"), "Start n3 once more")
			c.refuses(2, read("fresh"), "verdict node vouch --endpoints "+c.layout.Nodes[1].Address)
			cure(c)
			c.ready(1, 2, 4)
			c.challenge(4, "s", 20)
		})
	}
}

// stopNewNodesAfterTheirClaims has each new node claim the seat of n0, stop before it votes, and be replaced by the next.
func stopNewNodesAfterTheirClaims(t *testing.T, count int) *cluster {
	c := newCluster(t, 3, 1)
	stalls := []func() func(){c.stallable(0), c.stallable(1), c.stallable(2)}
	c.start(0, 1, 2)
	c.claimAndStop(stalls[0], stalls[1])
	for version := 4; version <= 2*count; version += 2 {
		next := len(c.members)
		c.changeUntil(2, topology.Change{Remove: fmt.Sprint("n", next-1), Add: c.newNode()}, begun)
		c.grant(2)
		c.follow(uint32(version), 1, 2)
		c.holds(20+uint64(version), 1, 2)
		func() {
			defer stalls[1]()()
			c.join(next, 2)
			c.eventually(func() error {
				if !slices.Contains(c.members[2].Holders(0), uint32(next+1)) {
					return errors.New("the claim has not been heard")
				}
				return nil
			})
			c.stop(next)
		}()
	}
	return c
}

// The first new holder comes back only when the second has claimed the seat, so it can never vote, and counts as a lost disk.
func TestASeatMovesOnFromANewHolderThatNeverVotedAndARebootThenNeedsAVouch(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted=", rebooted), func(t *testing.T) {
			c := stopNewNodesAfterTheirClaims(t, 2)
			if c.stop(1); rebooted {
				c.reboot(1)
			}
			if c.start(1, 4, 3); rebooted {
				c.refuses(2, read("fresh"), "verdict node vouch --endpoints "+c.layout.Nodes[1].Address)
				c.members[1].Replicas().Vouch()
			}
			c.settle(1, 2, 4)
			c.challenge(4, "s", 20)
		})
	}
}

func TestASeatMovesOnToItsOldHolderThoughANodeReboots(t *testing.T) {
	c := newCluster(t, 3, 2)
	stalls := []func() func(){c.stallable(0), c.stallable(1), c.stallable(2)}
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	c.decide(0, "s", 20)
	c.changeUntil(0, topology.Change{Add: c.newNode()}, begun)
	c.grant(0)
	c.follow(2, 0, 1, 2)
	c.holds(22, 0, 1, 2)
	layout := c.members[0].Map()
	group := layout.Moves()[0].Group
	old := int(layout.Groups[group][slices.IndexFunc(layout.Groups[group], topology.Seat.Moving)].From) - 1
	rebooted, sound := (old+1)%3, (old+2)%3
	func() {
		defer stalls[old]()()
		defer stalls[rebooted]()()
		c.join(3, 0)
		c.eventually(func() error {
			if s, _ := c.members[old].Replicas().StatusOf(group); s.State != diagnosis.Retired {
				return errors.New("the old holder has not heard of the claim")
			}
			return nil
		})
		c.stop(3)
	}()
	c.retiresForGood(old, group)
	c.stop(old)
	c.changeUntil(sound, topology.Change{Remove: "n3"}, begun)
	c.stop(rebooted)
	c.reboot(rebooted)
	c.start(old, rebooted)
	c.unready(sound, "Start n3 once more")
	c.start(3)
	c.changeUntil(sound, topology.Change{Remove: "n3"}, done)
	c.ready(0, 1, 2)
	c.challenge(old, "s", 20)
}

// Without the change of members, the two trusted disks would be a majority.
func TestATrustedDiskNeedsNoVouchWhileItsSeatChangesHands(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.stop(0, 1, 2)
	c.reboot(0, 2, 3)
	for _, m := range c.members {
		m.trustDisk = true
	}
	c.start(0, 2, 3)
	c.decidesInTime(2)
	c.ready(3)
	c.challenge(3, "s", 20)
}

func TestANewHoldersTrustIsNoWordForTheOldOne(t *testing.T) {
	c := stopAfterTheClaim(t)
	c.stop(0, 1, 2)
	c.reboot(0)
	c.members[3].trustDisk = true
	c.start(0, 2, 3)
	c.refuses(2, read("fresh"), "--also n0")
	c.staysStopped(2)
}

func (c *cluster) wipe(nodes ...int) {
	for _, i := range nodes {
		c.setDisk(i, pebblefs.NewCrashableMem())
	}
}
