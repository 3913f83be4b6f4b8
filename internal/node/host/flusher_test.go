package host

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestAFlushThatFailsReleasesNothing(t *testing.T) {
	var failing atomic.Bool
	g := loneReplica(t, pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})))
	failing.Store(true)
	if err := g.host.flusher.flush(t.Context()); err == nil {
		t.Fatal("the replica's first header was stored")
	}
	if !g.replica.Gated() {
		t.Error("the replica was told that its header is durable")
	}
}
