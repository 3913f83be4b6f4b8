package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// shares offers some new slots, and returns the part of them that each node has proposed in runs, and their sum.
func (w *wired) shares(at []int) (shares []float64, sum float64) {
	w.t.Helper()
	const slots = 500
	shares = make([]float64, len(w.members))
	for _, i := range at {
		shares[i] = w.counter("verdict_run_slots_total", i)
	}
	if got := w.offer(10*slots, 100*time.Millisecond, at, values(10))(); got.answered != slots || got.slow > 0 {
		w.t.Errorf("of %d proposals: %v", slots, got)
	}
	for _, i := range at {
		shares[i] = (w.counter("verdict_run_slots_total", i) - shares[i]) / slots
		sum += shares[i]
	}
	return shares, sum
}

func TestOtherSeatsStandInForDeadNodesUntilTheyAreBack(t *testing.T) {
	heavy.Skip(t)
	const nearlyAll = 0.98 // a filter lets a few new slots through, and those go singly after a read of the disk
	for size, dead := range map[int]int{3: 1, 5: 2, 8: 1} {
		t.Run(fmt.Sprint(dead, " of ", size), func(t *testing.T) {
			onWires(t, size, 4, func(t *testing.T, w *wired) {
				w.settle(w.all())
				healthy, _ := w.shares(w.all())
				for range 2 {
					w.stop(w.all()[:dead]...)
					w.offer(300, 3*time.Second, w.all()[dead:], values(10))()
					if shares, sum := w.shares(w.all()[dead:]); sum < nearlyAll {
						t.Errorf("beside the dead nodes, these shares of the slots went in runs: %.2f", shares)
					}
					w.start(w.all()[:dead]...)
					w.offer(300, 3*time.Second, w.all()[dead:], values(10))()
					if shares, sum := w.shares(w.all()); sum < nearlyAll || shares[0] < healthy[0]/2 {
						t.Errorf("after their return the shares are %.2f, and they were %.2f", shares, healthy)
					}
				}
			})
		})
	}
}

func TestOneBrokenLinkDoesNotKeepHomesMoving(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 5, 2, func(t *testing.T, w *wired) {
		w.cuts.Store([2]int{0, 1}, true)
		w.stop(0)
		w.start(0)
		w.offer(200, 8*time.Second, w.all(), values(10))()
		turns := w.sum("verdict_turns_total")
		got := w.offer(200, 8*time.Second, w.all(), values(10))()
		if turns = w.sum("verdict_turns_total") - turns; turns > 0 || got.failed > 0 {
			t.Errorf("homes still changed %v times: %v", turns, got)
		}
	})
}

func TestAFewCallersWhoAvoidAHomeDoNotMoveIt(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 5, 2, func(t *testing.T, w *wired) {
		w.settle(w.all())
		proposal := values(10)
		w.offer(300, 5*time.Second, w.all(), func(i int) node.Request {
			req := proposal(i)
			req.Direct = i%7 == 0
			return req
		})()
		if turns := w.sum("verdict_turns_total"); turns > 0 {
			t.Errorf("homes changed %v times", turns)
		}
	})
}

func TestARestartedNodeStepsAsideUntilItHasCaughtUp(t *testing.T) {
	onLongWires(t, 5, 4, 20*time.Millisecond, func(t *testing.T, w *wired) {
		w.settle(w.all())
		w.stop(0)
		w.start(0)
		known := func() bool { return w.members[1].Replicas().IsAside(w.layout.Nodes[0].ID) }
		for began := time.Now(); !w.members[0].IsAside() || !known(); time.Sleep(time.Millisecond) {
			if time.Since(began) > 3*time.Second {
				t.Fatal("it never stepped aside, or told nobody")
			}
		}
		if time.Sleep(3 * time.Second); w.members[0].IsAside() || known() {
			t.Error("it has stayed aside")
		}
	})
}

// The member that is down may have release 0.3.0, which could read no turn.
func TestNoSeatIsPassedOverBeforeEveryMemberIsUpgraded(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.stop(w.all()...)
		w.layout.Level = 4
		for i := range w.members {
			w.members[i] = &member{counterDir: t.TempDir()}
			w.setDisk(i, pebblefs.NewMem())
		}
		w.start(w.all()...)
		w.ready(w.all()...)
		w.stop(0)
		w.offer(300, 3*time.Second, w.all()[1:], values(10))()
		if level, turns := w.members[1].Map().Level, w.sum("verdict_turns_total"); level != 4 || turns > 0 {
			t.Errorf("at level %d homes changed %v times", level, turns)
		}
	})
}
