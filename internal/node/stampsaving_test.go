package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A snapshot of a volume freezes it, which holds up the commit of stamps that an idle node is making.
func TestACommitThatWasHeldUpDoesNotSuspendTheStamps(t *testing.T) {
	c := newCluster(t, 3, 1)
	var frozen atomic.Bool
	thawed := make(chan struct{})
	c.beforeSync(0, func() error {
		if frozen.Swap(false) {
			time.Sleep(2 * time.Second)
			close(thawed)
		}
		return nil
	})
	c.start(c.all()...)
	c.ready(c.all()...)
	c.awaitProof([]int{1}, 0) // by when the node is idle
	frozen.Store(true)
	<-thawed
	began := time.Now()
	if c.awaitProof([]int{1}, 0); time.Since(began) > 30*time.Second {
		t.Errorf("the next proof took %v", time.Since(began))
	}
}

func TestANodeWhoseDiskIsFullGivesAndHoldsStamps(t *testing.T) {
	c := newCluster(t, 3, 1)
	var full atomic.Bool
	c.members[2].fs = cramped{c.members[2].fs, full.Load}
	c.start(c.all()...)
	c.ready(c.all()...)
	full.Store(true)
	c.awaitProof([]int{2}, 0)
	c.decide(0, "s", 4) // so that a flush waits for room
	c.awaitProof([]int{2}, 0)
	c.awaitProof([]int{0}, 2)
}

func TestANodeThatStopsSavesTheStampsThatItHasHeard(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		for was := w.greeting(0, 2).Given; w.greeting(0, 2).Given == was; {
			time.Sleep(time.Millisecond)
		}
		given := w.greeting(0, 2).Given
		time.Sleep(260 * time.Millisecond) // for the next beat
		w.stop(2, 0, 1)
		if w.start(2); w.greeting(2, 0).Held[0] != given {
			t.Errorf("the witness holds %+v, and had heard %+v", w.greeting(2, 0).Held[0], given)
		}
	})
}

func TestAWitnessWhoseDiskHangsHoldsProofInMemoryAndStoresItLater(t *testing.T) {
	c := newCluster(t, 3, 1)
	var hung atomic.Bool
	mended := make(chan struct{})
	mend := sync.OnceFunc(func() { close(mended) })
	defer mend()
	c.beforeSync(2, func() error {
		if hung.Load() {
			<-mended
		}
		return nil
	})
	c.start(c.all()...)
	c.ready(c.all()...)
	hung.Store(true)
	putBack := c.image([]int{2}, 0)
	c.stop(0, 1)
	mend()
	c.stop(2)
	putBack()
	c.start(0, 2)
	c.disproved(0)
}
