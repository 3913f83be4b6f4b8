package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/members"
)

// A member has missed many decisions, and comes back on a link that cannot keep up with the load. The decisions are on a bare
// majority, which includes the leaving node.
func TestARemovalEndsWithoutAMemberThatLagsAndLeavesEveryDecisionOnAMajority(t *testing.T) {
	heavy.Skip(t)
	for _, rebooted := range []bool{false, true} {
		onWires(t, 6, 1, func(t *testing.T, w *wired) {
			const slots = 300
			holders, next := w.beginHandOver()
			leaver, laggard, at, value := holders[0], holders[1], holders[2], strings.Repeat("v", 16<<10)
			w.stop(laggard, at)
			each("late", slots, func(slot string) { w.expect(leaver, propose(slot, "first", value), node.Won, value) })
			if rebooted {
				w.reboot(laggard)
			}
			w.cards[laggard].in.bitsPerSecond.Store(1_000_000)
			w.start(laggard, at, next)
			for i := 0; w.members[at].Map().Moving(); i++ {
				if i == 500 {
					t.Fatal("the removal does not end")
				}
				w.expect(at, propose(fmt.Sprint("load", i), "first", value), node.Won, value)
				time.Sleep(40 * time.Millisecond)
			}
			if s, _ := w.members[laggard].Replicas().StatusOf(0); s.Records >= slots {
				t.Fatal("the member has caught up, so this shows nothing")
			}
			if s, _ := w.members[next].Replicas().StatusOf(0); s.Records < slots {
				t.Fatalf("the removal has ended while the new holder has %d of %d decisions", s.Records, slots)
			}
			w.cards[laggard].in.bitsPerSecond.Store(1_000_000_000)
			w.ready(laggard)
			w.stop(leaver, holders[3], holders[4])
			each("late", slots, func(slot string) { w.expect(at, propose(slot, "rival", "other"), node.Lost, value) })
		})
	}
}

func TestARemovalEndsWhileAMembersDiskHangs(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := newCluster(t, size, 1)
			stall := c.stallable(1)
			c.start(c.all()...)
			c.ready(c.all()...)
			c.decide(0, "slot/", 20)
			defer stall()()
			change := topology.Change{Remove: "n0", Add: c.newNode()}
			c.changeUntil(2, change, begun)
			c.join(size, 2)
			c.changeUntil(2, change, done)
			c.challenge(size, "slot/", 20)
		})
	}
}

func TestANewHolderWhoseDiskHangsIsNamedAndCanBeReplaced(t *testing.T) {
	heavy.Skip(t)
	t.Run("as a learner", func(t *testing.T) { replacesANodeWhoseDiskHangs(t, false) })
	t.Run("as a new holder", func(t *testing.T) { replacesANodeWhoseDiskHangs(t, true) })
}

func replacesANodeWhoseDiskHangs(t *testing.T, granted bool) {
	c := newCluster(t, 6, 1)
	newHolder := slices.IndexFunc(c.layout.Nodes, func(n topology.Node) bool { _, seated := c.layout.SeatOf(0, n.ID); return !seated })
	leaver, at := (newHolder+1)%6, (newHolder+2)%6
	stall := c.stallable(newHolder)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(at, "slot/", 20)
	defer stall()()
	c.unready(newHolder, "disk has not answered")
	name := fmt.Sprint("n", newHolder)
	c.changeUntil(at, topology.Change{Remove: fmt.Sprint("n", leaver)}, func(p members.Progress) bool { return slices.Contains(p.Faulty, name) })
	if granted {
		c.grant(at)
	}
	change := topology.Change{Remove: name, Add: c.newNode()}
	c.changeUntil(at, change, begun)
	c.join(6, at)
	c.changeUntil(at, change, done)
	c.challenge(6, "slot/", 20)
}

func TestANewNodeWhoseStoreNeverOpensIsNamedAndCanBeRemoved(t *testing.T) {
	c := startCluster(t, 3, 4)
	add := topology.Change{Add: c.newNode()}
	c.changeUntil(0, add, begun)
	var hangs sync.RWMutex
	hangs.Lock()
	defer hangs.Unlock()
	c.beforeSync(3, func() error {
		if c.members[0].Connected(4) { // so it gets as far as to ask for the map, which it then cannot store
			hangs.RLock()
			defer hangs.RUnlock()
		}
		return nil
	})
	c.join(3, 0)
	c.hasMap(1, 3)
	c.changeUntil(0, add, func(p members.Progress) bool { return slices.Contains(p.Faulty, "n3") })
	c.changeUntil(0, topology.Change{Remove: "n3"}, done)
}

func TestARemovalGivesNoSeatToANodeThatIsDeadToo(t *testing.T) {
	c := startCluster(t, 7, 8)
	c.decide(0, "slot/", 20)
	c.stop(0, 6)
	c.changeUntil(1, topology.Change{Remove: "n0"}, done)
	c.challenge(1, "slot/", 20)
}

func TestARemovalThatOnlyADeadNodeCanEndNamesItAndEndsOnceThatIsReplaced(t *testing.T) {
	c, first := startCluster(t, 6, 8), topology.Change{Remove: "n0"}
	c.decide(0, "slot/", 20)
	c.stop(0, 5)
	c.changeUntil(1, first, func(p members.Progress) bool { return slices.Contains(p.Silent, "n5") })
	c.decide(1, "meanwhile/", 20)
	c.replace(5, 1)
	c.changeUntil(1, first, done)
	c.challenge(1, "slot/", 20)
}

// beginHandOver has the first seat of the only group pass to the one node without a seat, which it leaves stopped.
func (w *wired) beginHandOver() (holders []int, newHolder int) {
	for _, seat := range w.layout.Groups[0] {
		holders = append(holders, int(seat.Node)-1)
	}
	newHolder = slices.IndexFunc(w.all(), func(i int) bool { return !slices.Contains(holders, i) })
	w.stop(newHolder)
	w.changeUntil(holders[1], topology.Change{Remove: fmt.Sprint("n", holders[0])}, begun)
	w.hasMap(1, holders...)
	time.Sleep(time.Second)
	return holders, newHolder
}
