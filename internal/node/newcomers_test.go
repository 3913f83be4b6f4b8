package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
)

// replaceAnHeirThatClaimed has the first seat of the only group pass to a node that claims it, stops, and is removed. The others cannot
// tell whether it has voted. It returns with every node stopped but one, which has the map and no seat.
func (w *wired) replaceAnHeirThatClaimed(oldHolderHears bool) (holders []int, first, second int) {
	for _, seat := range w.layout.Groups[0] {
		holders = append(holders, int(seat.Node)-1)
	}
	spares := slices.DeleteFunc(w.all(), func(i int) bool { return slices.Contains(holders, i) })
	w.stop(spares...)
	remove := func(i int) (heir int) {
		w.changeUntil(holders[1], topology.Change{Remove: fmt.Sprint("n", i)}, begun)
		time.Sleep(time.Second)
		return int(w.members[holders[1]].Map().Groups[0][0].Node) - 1
	}
	if first = remove(holders[0]); !oldHolderHears {
		w.stop(holders[0])
	}
	near := w.distance.Swap(int64(50 * time.Millisecond)) // so that it is stopped before it can end the change
	w.start(first)
	w.eventually(func() error {
		if !slices.ContainsFunc(holders[1:], func(i int) bool { return w.members[i].Holders(0)[0] == uint32(first+1) }) {
			return errors.New("nobody has heard of the claim")
		}
		return nil
	})
	w.stop(first)
	w.distance.Store(near)
	second = remove(first)
	seatless := slices.DeleteFunc(spares, func(i int) bool { return i == first || i == second })
	w.start(seatless...)
	w.hasMap(2, seatless...)
	w.stop(holders...)
	return holders, first, second
}

// The second heir copies the old holder, which has never heard of the first. That one and the two that are away have whole disks.
func TestALossAtASecondHeirDoesNotDoWithoutAMajorityThatIncludesTheFirst(t *testing.T) {
	for cure, emptied := range map[string]bool{"it returns": false, "it starts on an empty disk": true} {
		t.Run(cure, func(t *testing.T) {
			onWires(t, 8, 1, func(t *testing.T, w *wired) {
				holders, first, second := w.replaceAnHeirThatClaimed(false)
				old, lost, away := holders[0], holders[1:3], holders[3:]
				w.wipe(lost...)
				w.start(old, lost[0], lost[1], second)
				w.giveWord(lost...)
				w.giveWord(second)
				w.giveWord(lost...)
				w.refuses(second, propose("late0", "first", "late0"), "could form a majority of their own")

				if emptied {
					w.wipe(first)
				}
				w.start(first)
				w.giveWord(lost[0], lost[1], second)
				w.ready(second)
				w.decide(second, "late", 20)
				w.stop(lost...)
				w.start(away...)
				w.challenge(away[0], "late", 20)
			})
		})
	}
}

// On an empty disk the first heir runs no replica, so the second waits for it for as long as it is up.
func TestALossDoesWithoutARemovedNewcomerThatItHasFoundEmpty(t *testing.T) {
	onWires(t, 8, 1, func(t *testing.T, w *wired) {
		holders, first, second := w.replaceAnHeirThatClaimed(true)
		waiting := []int{holders[1], holders[2], second}
		w.start(holders...)
		w.distance.Store(int64(50 * time.Millisecond))
		w.start(second)
		w.awaitEach([]int{second}, "has not claimed", func(m *member) bool { return slices.Contains(m.Holders(0), uint32(second+1)) })
		w.stop(holders[1:]...) // while the claim is on its way
		w.wipe(holders[1], holders[2], first)
		w.start(holders[1], holders[2])
		w.giveWord(waiting...)
		w.refuses(second, read("late0"), "could form a majority of their own")
		w.start(first)
		time.Sleep(10 * time.Second)
		w.refuses(second, read("late0"), "or else stop it")
		w.stop(first)
		w.giveWord(waiting...)
		w.ready(second)
		w.decide(second, "late", 20)
	})
}

// If the old holder voted again, the removed newcomer's term would outrank it, and make a majority that lacks its votes.
func TestALossAtAnOldHolderWaitsForARemovedNewcomer(t *testing.T) {
	for cure, emptied := range map[string]bool{"it returns": false, "it starts on an empty disk": true} {
		t.Run(cure, func(t *testing.T) {
			onWires(t, 8, 1, func(t *testing.T, w *wired) {
				holders, first, second := w.replaceAnHeirThatClaimed(false)
				old, want := holders[0], node.Retired
				w.wipe(holders...)
				w.start(holders...)
				w.start(second)
				w.giveWord(old)
				if s, _ := w.members[old].Replicas().StatusOf(0); s.State == node.Voting {
					t.Fatal("the old holder votes beside a removed newcomer")
				}
				w.refuses(old, read("late0"), fmt.Sprintf("waits for n%d, which is being removed", first))

				if emptied {
					w.wipe(first)
					want = node.Voting
				}
				w.start(first)
				w.awaitState(old, want)
			})
		})
	}
}

// Every node that the map seats is in reach. Nobody there can tell whether the two that were removed have voted.
func TestALossDoesNotDoWithoutAMajorityOfRemovedNewcomers(t *testing.T) {
	c := startCluster(t, 3, 1)
	for version, i := range []int{0, 1, 3, 4} {
		c.ready(0, 1, 2)
		c.stop(i) // a change may overlap another only to replace a node that is down
		c.changeUntil(2, topology.Change{Remove: fmt.Sprint("n", i), Add: c.newcomer()}, begun)
		if i < 2 {
			c.start(i)
		}
		c.hasMap(uint32(version+1), 0, 1, 2)
	}
	c.stop(1, 2)
	c.wipe(1, 2)
	c.start(1, 2)
	c.join(5, 0)
	c.join(6, 0)
	c.acceptLossAt([]int{2}, 4, 0)
	c.awaitEach([]int{2}, "has not heard of both claims", func(m *member) bool { return slices.Contains(m.Holders(0), 6) && slices.Contains(m.Holders(0), 7) })
	c.keepsRefusing(2, "late0")
	c.refuses(2, read("late0"), "Start or reconnect one of n3, n4")
	c.join(3, 0)
	c.acceptLossUntilReady(2, 5, 6)
	c.decide(2, "late", 20)
}

// loseAllButAHolderThatTakesItsSeatBack leaves every node up. The old holder still votes in its old term, since the others were never a majority without it.
func loseAllButAHolderThatTakesItsSeatBack(t *testing.T) (c *cluster, old int, lost []int, slot string) {
	c = startCluster(t, 3, 2)
	c.changeUntil(0, topology.Change{Add: c.newcomer()}, begun)
	c.follow(1, 0, 1, 2)
	layout := c.members[0].Map()
	group := layout.Arrivals()[4][0]
	old = int(layout.Groups[group][slices.IndexFunc(layout.Groups[group], topology.Seat.Moving)].From) - 1
	for i := 0; slot == "" || layout.Locate(slot).Group != group; i++ {
		slot = fmt.Sprint("late", i)
	}
	lost = []int{(old + 1) % 3, (old + 2) % 3}
	c.stop(lost[0])
	c.changeUntil(old, topology.Change{Remove: "n3"}, begun)
	c.expect(old, propose(slot, "first", slot), node.Won, slot)
	c.stop(lost...)
	c.wipe(lost...)
	c.start(lost...)
	c.hasMap(2, lost...)
	return c, old, lost, slot
}

func TestALossTakesEffectBesideAHolderThatTakesItsSeatBack(t *testing.T) {
	c, old, lost, slot := loseAllButAHolderThatTakesItsSeatBack(t)
	c.acceptLossUntilReady(lost...)
	c.ready(old)
	c.expect(lost[0], propose(slot, "rival", "other"), node.Lost, slot)
}

// Until it has claimed the new term, nothing fences the newcomer, which may have voted.
func TestALossWaitsForAHolderThatIsDownAndTakesItsSeatBack(t *testing.T) {
	for cure, emptied := range map[string]bool{"it returns": false, "it starts on an empty disk": true} {
		t.Run(cure, func(t *testing.T) {
			c, old, lost, slot := loseAllButAHolderThatTakesItsSeatBack(t)
			name := fmt.Sprint("n", old)
			c.stop(old)
			c.acceptLossAt(lost[:1], 2, lost[1], name)
			c.acceptLossAt(lost[1:], 2, lost[0], name)
			c.keepsRefusing(lost[0], slot)
			c.refuses(lost[0], read(slot), "waits for "+name+", which is taking a seat over")
			if emptied {
				c.wipe(old)
			}
			c.start(old)
			c.ready(0, 1, 2)
		})
	}
}

// An old holder and its heir are never up together, since they have one address.
func TestALossTakesEffectAfterAMajorityWasReplacedAtItsOwnAddresses(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(2, "s", 20)
	for i := range 2 {
		c.ready(0, 1, 2)
		c.stop(i)
		heir := c.newcomer()
		heir.Address = c.layout.Nodes[i].Address
		c.changeUntil(2, topology.Change{Remove: fmt.Sprint("n", i), Add: heir}, begun)
		c.start(i)
		c.hasMap(uint32(i+1), 0, 1, 2)
	}
	c.challenge(2, "s", 20)
	c.stop(0, 1)
	c.wipe(0, 1)
	c.join(3, 2)
	c.join(4, 2)
	c.refuses(2, read("late0"), "A new node has the address of n0, n1")

	giveWordUntil := func(holds func() error, nodes ...int) {
		c.eventually(func() error {
			for _, i := range nodes {
				replicas := c.members[i].Replicas()
				replicas.AcceptLoss(replicas.Status().OutOfReach)
			}
			return holds()
		})
	}
	c.stop(3)
	c.start(0)
	giveWordUntil(func() error {
		if s, _ := c.members[2].Replicas().StatusOf(0); !slices.Contains(c.members[2].Holders(0), 5) {
			return fmt.Errorf("n4 has not claimed its seat: %+v", s)
		}
		return nil
	}, 0, 4)
	c.stop(0)
	c.start(3)

	// That n3 answers at n0's address does not show that n0 has stopped. It must be asked again, now that n3 has claimed its seat.
	giveWordUntil(func() error {
		if !slices.Contains(c.members[4].Holders(0), 4) {
			return errors.New("n3 has not claimed its seat")
		}
		return nil
	}, 3, 4)
	c.refuses(4, read("late0"), "Make sure that one of those runs nowhere else")
	c.keepsRefusing(4, "late0")
	c.stop(3)
	c.start(0)
	giveWordUntil(func() error {
		if !c.members[4].LossHasCopied(0, 1) {
			return errors.New("n4 has not copied n0")
		}
		return nil
	}, 4)
	c.stop(0)
	c.start(3)
	giveWordUntil(func() error { return errors.Join(c.members[3].Replicas().Ready(), c.members[4].Replicas().Ready()) }, 3, 4)
	c.decide(2, "late", 20)
	c.challenge(3, "s", 20)
}
