package node_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/host"
)

// Nodes 3 and 4 are heard only by node 0, whose own links to them stay sound.
func TestCallsLeaveReplicasThatHearNoMajorityBeforeTheirLinksAreDown(t *testing.T) {
	for _, size := range []int{8, 1 << 10} { // in runs, and in single messages
		onWires(t, 5, 7, func(t *testing.T, w *wired) {
			w.silence([]int{3, 4}, []int{1, 2, 3, 4}, 3*time.Second)
			proposal := values(size)
			direct := w.offer(100, time.Second/4, []int{3}, func(i int) node.Request { req := proposal(i); req.Direct = true; return req })
			if got := w.offer(200, time.Second, []int{0}, values(size))(); got.answered != 200 || got.longestAnswer >= host.RoundLasts*3/4 {
				t.Errorf("with values of %d bytes: %v", size, got)
			}
			if got := direct(); got.failed != 25 || got.longestRefusal >= host.RoundLasts*3/4 {
				t.Errorf("of the calls of a client that can choose another replica, %v", got)
			}
		})
	}
}

func TestReplicasThatWereCutOffForAMomentStillAnswer(t *testing.T) {
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		calls := w.offer(200, 2*time.Second, w.all(), values(8))
		time.Sleep(time.Second / 2)
		w.silence(w.all(), w.all(), 700*time.Millisecond)
		if got := calls(); got.answered != 400 {
			t.Error(got)
		}
	})
}

// Node 0 has just returned, so it has stepped aside when nodes 3 and 4 are cut off.
func TestCallsLeaveNodesThatAreCutOffWhileAnotherIsAside(t *testing.T) {
	onLongWires(t, 5, 4, 20*time.Millisecond, func(t *testing.T, w *wired) {
		w.settle(w.all())
		w.stop(0)
		w.offer(2000, time.Second, []int{1, 2}, values(1<<10))()
		w.start(0)
		for began := time.Now(); !w.members[1].Replicas().IsAside(w.layout.Nodes[0].ID); time.Sleep(time.Millisecond) {
			if time.Since(began) > 3*time.Second {
				t.Fatal("it never stepped aside")
			}
		}
		w.silence([]int{3, 4}, w.all(), 3*time.Second)
		w.silence(w.all(), []int{3, 4}, 3*time.Second)
		if got := w.offer(200, time.Second/2, []int{1}, values(8))(); got.answered != 100 || got.slow > 0 {
			t.Error(got)
		}
	})
}
