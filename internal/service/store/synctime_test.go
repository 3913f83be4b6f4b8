package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestASyncCountsAsTheDisksTimeWhileItLasts(t *testing.T) {
	const delay = 20 * time.Millisecond
	var slow atomic.Bool
	var midway time.Duration
	n := newNodeIn(t, t.TempDir())
	n.wrap = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && slow.Swap(false) {
				time.Sleep(delay)
				midway = n.TotalSyncTime()
			}
			return nil
		}))
	}
	n.open()
	before := n.TotalSyncTime()
	slow.Store(true)
	n.decide(0, 1)
	if after := n.TotalSyncTime(); midway-before < delay || after != before+n.SyncTime() {
		t.Errorf("the total was %v, then %v, and is %v after a sync of %v", before, midway, after, n.SyncTime())
	}
}
