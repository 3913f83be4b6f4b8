package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/upkeep"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// stopDrained has each node in turn drain itself and stop.
func (w *wired) stopDrained(rebooting bool, nodes ...int) {
	w.t.Helper()
	for _, i := range nodes {
		if err := w.members[i].Upkeep().DrainSelf(rebooting); err != nil {
			w.t.Fatal(err)
		}
		w.stop(i)
	}
}

// decidesOnceSettled holds a node to promise 4, for enough slots to meet every group.
func (w *wired) decidesOnceSettled(at int) {
	w.t.Helper()
	time.Sleep(history.Settling + history.Patience)
	for i, proposal := 0, values(1); i < 100; i++ {
		if got := w.do(at, proposal(i)); got.Outcome != node.Won {
			w.t.Fatal("a majority is up, and refuses:", got.Reason)
		}
	}
}

func TestANodeThatDrainsItselfBesideTwoFailedOnesVotesAfterARestart(t *testing.T) {
	heavy.Skip(t)
	for name, fail := range map[string]func(*wired){
		"dead": func(w *wired) { w.stop(3, 4) },
		"frozen": func(w *wired) {
			w.cards[3].delay.Store(int64(time.Minute))
			w.cards[4].delay.Store(int64(time.Minute))
		},
		"dead after an update": func(w *wired) {
			for _, i := range []int{3, 4} {
				w.stopDrained(false, i)
				w.start(i)
				w.decidesOnceSettled(0)
			}
			w.stop(3, 4)
		},
		"dead before the map shows the end of an update": func(w *wired) {
			w.stopDrained(false, 3)
			w.start(3)
			w.ready(3)
			w.stop(3, 4)
			w.decidesOnceSettled(0)
			if member, _ := w.members[2].Map().Node(4); !member.Maintenance {
				w.t.Fatal("the map is up to date, so the test shows nothing")
			}
		},
		"drained and then lost": func(w *wired) {
			w.stopDrained(true, 3, 4)
			w.declareLost(3, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onWires(t, 5, 2, func(t *testing.T, w *wired) {
				w.decide(0, "slot/", 10)
				fail(w)
				w.decidesOnceSettled(0)
				for range 2 {
					w.stopDrained(false, 2)
					w.start(2)
					w.decidesOnceSettled(0)
				}
				w.challenge(2, "slot/", 10)
			})
		})
	}
}

// Each node stops while the map still shows the maintenance of the one before.
func TestNodesThatDrainThemselvesInTurnBesideTwoDeadOnesVoteAfterTheirRestarts(t *testing.T) {
	onWires(t, 5, 2, func(t *testing.T, w *wired) {
		w.stop(3, 4)
		w.decidesOnceSettled(0)
		for _, i := range []int{0, 1, 2, 1, 0, 2} {
			w.stopDrained(false, i)
			w.start(i)
			w.ready(i)
		}
		w.decidesOnceSettled(0)
	})
}

// stopTogether is stopDrained for nodes that have all announced their drains before the first one stops.
func (w *wired) stopTogether(nodes ...int) {
	w.t.Helper()
	w.order(upkeep.Announce, nodes...)
	w.stopDrained(false, nodes...)
}

func TestNodesThatDrainThemselvesTogetherParkBesideTwoDeadOnes(t *testing.T) {
	onWires(t, 5, 2, func(t *testing.T, w *wired) {
		w.stop(3, 4)
		w.decidesOnceSettled(0)
		w.stopTogether(1, 2)
		w.reboot(1, 2, 3)
		w.start(1, 2, 3)
		w.decidesOnceSettled(0)
	})
}

func TestANodeThatDrainsItselfForARebootParksBesideTwoDeadOnes(t *testing.T) {
	onWires(t, 5, 2, func(t *testing.T, w *wired) {
		w.stop(3, 4)
		w.decidesOnceSettled(0)
		w.stopDrained(true, 2)
		w.reboot(2, 3)
		w.start(2, 3)
		w.decidesOnceSettled(0)
	})
}

func TestANodeThatDrainsItselfWithoutParkingNeedsOnlyAVouchIfItsCounterIsGone(t *testing.T) {
	onWires(t, 5, 2, func(t *testing.T, w *wired) {
		w.stop(3, 4)
		w.decidesOnceSettled(0)
		w.stopDrained(false, 2)
		w.reboot(2)
		w.start(2)
		w.refuses(0, read("fresh"), "vouch")
		w.members[2].Replicas().Vouch()
		w.decidesOnceSettled(0)
	})
}

// The two groups share no node. The control group stops first, so the map shows no maintenance of the other's nodes.
// Of those the first dies, and the second never returns, so the group goes on only if the last three were all parked.
func TestANodeThatDrainsItselfParksWhileItsWholeClusterShutsDown(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 10, 2, func(t *testing.T, w *wired) {
		var control, others []int
		for _, i := range w.all() {
			if _, seated := w.layout.SeatOf(0, uint32(i+1)); seated {
				control = append(control, i)
			} else {
				others = append(others, i)
			}
		}
		w.decide(0, "slot/", 40)
		w.stop(others[0])
		time.Sleep(100 * time.Millisecond) // so that no drain meets a periodic announcement
		w.stopDrained(false, slices.Concat(control, others[1:])...)
		w.reboot(w.all()...)
		w.start(slices.Concat(control, others[:1], others[2:])...)
		w.decidesOnceSettled(control[0])
		w.challenge(control[0], "slot/", 40)
	})
}

// To node 2 this looks like the shutdown of a whole cluster that has one dead machine.
func TestANodeThatDrainsItselfBesideADeadAndADrainedOneVotesAfterARestart(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		w.decide(0, "slot/", 10)
		w.stop(4)
		w.stopDrained(false, 3, 2)
		w.start(2)
		w.decidesOnceSettled(0)
		w.challenge(2, "slot/", 10)
	})
}

// The disk could still be opened by release 0.4.0, which would skip its sponsors and take any three witnesses for a snapshot of it.
func TestNoDiskNamesSponsorsBeforeEveryMemberIsUpgraded(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		w.stop(w.all()...)
		w.layout.Level = topology.SponsorLevel - 1
		for i := range w.members {
			w.members[i] = &member{counterDir: t.TempDir()}
			w.setDisk(i, pebblefs.NewMem())
		}
		w.start(w.all()...)
		w.ready(w.all()...)
		w.stop(4)
		w.decide(0, "slot/", 10)
		w.stopDrained(false, 3, 2)
		w.start(2)
		time.Sleep(history.Settling + history.Patience)
		if level, got := w.members[0].Map().Level, w.do(0, values(1)(0)); level >= topology.SponsorLevel || got.Outcome == node.Won {
			t.Errorf("at level %d, with two witnesses: %v", level, got.Outcome)
		}
		w.start(3)
		w.decidesOnceSettled(0)
	})
}

// Until the nodes start again, this is TestNodesThatDrainThemselvesTogetherParkBesideTwoDeadOnes.
func TestNodesThatDrainThemselvesTogetherBesideTwoDeadOnesVoteAfterTheirRestarts(t *testing.T) {
	for _, together := range [][]int{{1, 2}, {0, 1, 2}} {
		onWires(t, 5, 1, func(t *testing.T, w *wired) {
			w.decide(0, "slot/", 10)
			w.stop(1, 2, 3, 4)
			w.start(1, 2)
			w.decidesOnceSettled(0)
			w.stopTogether(together...)
			w.start(together...)
			w.decidesOnceSettled(0)
			w.challenge(2, "slot/", 10)
		})
	}
}
