package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
)

// beginHandOver has the first seat of the only group pass to the one node without a seat, which it leaves stopped.
func (w *wired) beginHandOver() (holders []int, heir int) {
	for _, seat := range w.layout.Groups[0] {
		holders = append(holders, int(seat.Node)-1)
	}
	heir = slices.IndexFunc(w.all(), func(i int) bool { return !slices.Contains(holders, i) })
	w.stop(heir)
	w.changeUntil(holders[1], topology.Change{Remove: fmt.Sprint("n", holders[0])}, begun)
	w.hasMap(1, holders...)
	time.Sleep(time.Second)
	return holders, heir
}

func (w *wired) awaitState(i int, want node.ReplicaState) {
	w.t.Helper()
	w.eventually(func() error {
		if s, _ := w.members[i].Replicas().StatusOf(0); s.State != want {
			return fmt.Errorf("node %d is not %s: %+v", i, want, s)
		}
		return nil
	})
}

// giveWord accepts a loss at each node, without whoever it cannot reach, and leaves time for that to take effect.
func (w *wired) giveWord(nodes ...int) {
	time.Sleep(10 * time.Second)
	for _, i := range nodes {
		w.members[i].Replicas().AcceptLoss(w.members[i].Replicas().Status().OutOfReach)
	}
	time.Sleep(10 * time.Second)
}

// The old holder has not heard of the claim, and those in reach that had have lost their disks.
func TestALossWaitsForAnHeirThatIsDownAndMayHaveVoted(t *testing.T) {
	for _, size := range []int{3, 5} {
		for cure, emptied := range map[string]bool{"it returns": false, "it starts on an empty disk": true} {
			t.Run(fmt.Sprint(size, " seats, ", cure), func(t *testing.T) {
				onWires(t, size+1, 1, func(t *testing.T, w *wired) {
					holders, heir := w.beginHandOver()
					old, lost, away := holders[0], holders[1:1+size/2], holders[1+size/2:]
					w.stop(old)
					w.start(heir)
					w.awaitState(heir, node.Voting)
					w.stop(w.all()...)
					w.wipe(lost...)
					w.start(old)
					w.start(lost...)
					w.giveWord(lost...)
					for _, i := range append([]int{old}, lost...) {
						w.refuses(i, propose("late0", "first", "late0"), fmt.Sprintf("waits for n%d, which is taking a seat over", heir))
					}

					if emptied {
						w.wipe(heir)
					}
					w.start(heir)
					w.ready(heir)
					w.decide(lost[0], "late", 20)
					w.stop(lost...)
					w.start(away...)
					w.challenge(heir, "late", 20)
				})
			})
		}
	}
}

// Only the heir knows of its claim, and it reaches only the old holder, from which it does not pull.
func TestAnOldHolderThatAcceptsALossRetiresIfItsHeirHasClaimed(t *testing.T) {
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		holders, heir := w.beginHandOver()
		old, unaware, lost := holders[0], holders[1], holders[2]
		w.stop(unaware)
		w.start(heir)
		w.awaitState(heir, node.Voting)
		w.stop(w.all()...)
		w.wipe(old, lost)
		for _, i := range []int{unaware, lost} {
			w.cuts.Store([2]int{min(i, heir), max(i, heir)}, true)
		}
		w.start(old, unaware, lost, heir)
		w.giveWord(old, lost)
		if s, _ := w.members[old].Replicas().StatusOf(0); s.State == node.Voting {
			t.Error("the old holder votes beside its heir")
		}
		if got := w.do(unaware, propose("late", "first", "value")); got.Outcome != node.Unavailable {
			t.Errorf("a proposal without the heir got %+v", got)
		}
	})
}

// Only the heir knows of its claim, and it is down. Alone it is no majority, so nothing else holds the loss back.
func TestALossAtAnOldHolderWaitsForItsHeirThatIsDown(t *testing.T) {
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		holders, heir := w.beginHandOver()
		old, unaware, lost := holders[0], holders[1], holders[2:]
		w.stop(unaware)
		w.start(heir)
		w.awaitState(heir, node.Voting)
		w.stop(w.all()...)
		w.wipe(old)
		w.wipe(lost...)
		w.start(holders...)
		w.giveWord(holders...)
		if s, _ := w.members[old].Replicas().StatusOf(0); s.State == node.Voting {
			t.Error("the old holder votes, though its heir has claimed the seat")
		}
		w.start(heir)
		w.ready(lost...)
		w.decide(unaware, "late", 20)
	})
}

// The old holder and those that are away with it have whole disks, and would never hear of the claim.
func TestALossDoesNotDoWithoutAMajorityThatIncludesAnOldHolder(t *testing.T) {
	for _, size := range []int{3, 5} {
		for cure, emptied := range map[string]bool{"it returns": false, "it starts on an empty disk": true} {
			t.Run(fmt.Sprint(size, " seats, ", cure), func(t *testing.T) {
				onWires(t, size+1, 1, func(t *testing.T, w *wired) {
					holders, heir := w.beginHandOver()
					old, left, away := holders[0], holders[1:1+size/2], holders[1+size/2:]
					w.distance.Store(int64(50 * time.Millisecond))
					w.start(heir)
					w.awaitEach([]int{heir}, "has not claimed", func(m *member) bool { return slices.Contains(m.Holders(0), uint32(heir+1)) })
					w.stop(old) // while the claim is on its way
					w.stop(away...)
					w.giveWord(heir)
					w.refuses(heir, propose("late0", "first", "late0"), "could form a majority of their own")

					if emptied {
						w.wipe(old)
					}
					w.start(old)
					w.giveWord(heir)
					w.ready(heir)
					w.decide(heir, "late", 20)
					w.stop(left...)
					w.start(away...)
					w.challenge(heir, "late", 20)
				})
			})
		}
	}
}

// After a reboot a member does not vote until it has caught up, which takes some seconds here.
func TestARemovalWaitsForAMemberThatIsCatchingUpAfterAReboot(t *testing.T) {
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		const slots = 500
		holders, heir := w.beginHandOver()
		leaver, laggard, value := holders[0], holders[1], strings.Repeat("v", 16<<10)
		w.stop(laggard)
		each("late", slots, func(slot string) { w.expect(leaver, propose(slot, "first", value), node.Won, value) })
		w.reboot(laggard)
		w.cards[laggard].in.bitsPerSecond.Store(8_000_000)
		w.start(laggard)
		time.Sleep(time.Second)
		w.start(heir)
		w.hasMap(2, leaver)
		if s, _ := w.members[laggard].Replicas().StatusOf(0); s.Records < slots {
			t.Errorf("the removal has ended while a member has %d of %d decisions", s.Records, slots)
		}
	})
}
