package node_test

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node/members"
)

// The hung member still serves its records, but could never flush the claim.
func TestANewHolderThatCannotReachTheOldHolderDoesNotCountAHungDiskTowardsItsClaim(t *testing.T) {
	heavy.Skip(t)
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			moveBesideAHungDisk(t, size, size == 5, func(*cluster) {})
		})
	}
}

// moveBesideAHungDisk replaces a node while a disk hangs and, of five, the last node is down. A group of five then stores no notice
// unless that comes first, which is a known issue.
func moveBesideAHungDisk(t *testing.T, size int, noticeFirst bool, onceMended func(*cluster)) {
	const old, hung, sound = 0, 1, 2
	c := newCluster(t, size, 1)
	change, newHolder := topology.Change{Remove: "n0", Add: c.newNode()}, size
	var mended atomic.Bool
	for i, other := range map[int]topology.Node{old: change.Add, newHolder: c.layout.Nodes[old]} {
		c.members[i].dial = func(address string) (net.Conn, error) {
			if address == other.PeerAddress() && !mended.Load() {
				return nil, net.ErrClosed
			}
			return net.Dial("tcp", address)
		}
	}
	stall := c.stallable(hung)
	c.start(c.all()[:size]...)
	c.ready(c.all()[:size]...)
	c.shareAnEpoch(c.all()[:size]...)
	c.stop(c.all()[2+size/2 : size]...)
	if noticeFirst {
		c.changeUntil(sound, change, begun)
		c.grant(sound)
		c.giveNotice(sound, hung)
	}
	defer stall()()
	c.decide(sound, "before", 20)
	c.unready(hung, "disk has not answered")

	if !noticeFirst {
		c.changeUntil(sound, change, begun)
		c.grant(sound)
	}
	c.join(newHolder, sound)
	c.awaitUp(newHolder, hung, sound)
	time.Sleep(3 * time.Second)
	if slices.Contains(c.members[sound].Holders(0), uint32(newHolder+1)) {
		t.Fatal("the new holder has ended a vote that the group needs")
	}
	c.decide(sound, "meanwhile", 20)

	mended.Store(true)
	onceMended(c)
	c.changeUntil(sound, change, done)
	c.challenge(newHolder, "meanwhile", 20)
}

// Where the new node is taking a live node's seat, it waits to copy a dead one.
func TestALearnerThatWaitsForADeadNodeTakesItsSeatOnceThatIsRemoved(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, size, 8)
			c.decide(0, "slot/", 20)
			c.stop(c.all()[size/2+1:]...)
			c.changeUntil(0, topology.Change{Add: c.newNode()}, begun)
			remove := topology.Change{Remove: fmt.Sprint("n", size-1)}
			c.changeUntil(0, remove, begun)
			c.join(size, 0)
			c.changeUntil(0, remove, done)
			c.challenge(size, "slot/", 20)
		})
	}
}

// The new holder waits to copy the dead node, and nobody else is left to take that node's seat. So its own seat goes back to the old holder.
func TestARemovalEndsThoughTheOnlyFreeNodeWasJustGrantedAnotherSeat(t *testing.T) {
	heavy.Skip(t)
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c, dead := startCluster(t, size, 8), size-1
			c.decide(0, "slot/", 20)
			add, remove := topology.Change{Add: c.newNode()}, topology.Change{Remove: fmt.Sprint("n", dead)}
			c.changeUntil(0, add, func(p members.Progress) bool { return p.Begun && p.Blocking == nil })
			c.grant(0)
			c.stop(c.all()[size/2+1:]...)
			c.join(size, 0)
			c.changeUntil(0, add, func(p members.Progress) bool { return slices.Contains(p.Blocking, remove.Remove) })
			if size == 5 { // four nodes are up, so it takes a fifth
				c.changeUntil(0, remove, func(p members.Progress) bool { return slices.Equal(p.Silent, []string{"n3"}) && p.Blocking == nil })
				remove.Add = c.newNode()
				c.changeUntil(0, remove, begun)
				c.join(size+1, 0)
			}
			c.changeUntil(0, remove, done)
			c.changeUntil(0, add, done)
			c.challenge(size, "slot/", 20)
		})
	}
}

func TestADeadNodeOfFiveCanBeRemovedDuringAnAdd(t *testing.T) {
	c := startCluster(t, 5, 8)
	c.stop(4)
	c.changeUntil(0, topology.Change{Add: c.newNode()}, begun)
	remove := topology.Change{Remove: "n4"}
	c.changeUntil(0, remove, begun)
	c.join(5, 0)
	c.changeUntil(0, remove, done)
}
