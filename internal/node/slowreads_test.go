package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// catchUpOnSlowReads has node 2 miss 20 s of a steady load, and suffer some harm. From its return on, every read of a disk takes 200 ms.
func (w *wired) catchUpOnSlowReads(harm func(nodes ...int)) error {
	const rate, patience = 300, 30
	var slow atomic.Bool
	defer time.Sleep(10 * time.Second) // for the reads to end, since a stop that waits for their locks would stop the clock too
	defer slow.Store(false)
	w.stop(w.all()...)
	for i := range w.members {
		w.beforeEachCall(i, func(op errorfs.Op) error {
			if slow.Load() && (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		})
	}
	w.start(w.all()...)
	w.ready(w.all()...)
	load := func(seconds time.Duration) { w.offer(rate, seconds*time.Second, []int{0, 1}, values(1000))() }
	load(10)
	w.stop(2)
	harm(2)
	load(20)
	w.start(2)
	slow.Store(true)
	for range patience {
		if load(1); w.members[2].Replicas().Ready() == nil {
			return nil
		}
	}
	return fmt.Errorf("after %d s it has %d records of %d", patience, w.recordsAt(2), w.recordsAt(0))
}

func TestACatchUpUnderLoadEndsThoughEveryReadIsSlow(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		if err := w.catchUpOnSlowReads(w.reboot); err != nil {
			t.Error(err)
		}
	})
}

func TestARefillUnderLoadEndsThoughEveryReadIsSlow(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		if err := w.catchUpOnSlowReads(w.wipe); err != nil {
			t.Error(err)
		}
	})
}
