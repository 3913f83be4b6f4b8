package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestASyncShowsWhileItLastsAndIsAddedToTheTotal(t *testing.T) {
	const delay = 20 * time.Millisecond
	var slow atomic.Bool
	var shown bool
	n := newNodeIn(t, t.TempDir())
	n.wrap = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && slow.Swap(false) {
				time.Sleep(delay)
				_, shown = n.TotalSyncTime()
			}
			return nil
		}))
	}
	n.open()
	before, _ := n.TotalSyncTime()
	slow.Store(true)
	n.decide(0, 1)
	if after, syncing := n.TotalSyncTime(); !shown || syncing || n.SyncTime() < delay || after != before+n.SyncTime() {
		t.Errorf("a sync of %v showed: %v, still shows: %v, and took the total from %v to %v", n.SyncTime(), shown, syncing, before, after)
	}
}
