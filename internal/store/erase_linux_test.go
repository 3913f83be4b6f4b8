package store_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/vfs"
)

func TestAStoreThatHasRetiredNearlyAllTakesLittleRoomOnARealDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNodeIn(t, t.TempDir())
		n.opts.Dir, n.wrap = t.TempDir(), func(vfs.FS) vfs.FS { return vfs.Default }
		n.open().join(0)
		n.voteBulky(0, 16_000)
		n.voteBulky(1, 16_000)
		n.mark(seal.Retired, seal.Prefix("orders/0"), 0, 1)
		n.awaitErasure()
		paths, err := filepath.Glob(filepath.Join(n.opts.Dir, "*", "*"))
		must(t, err)
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.Size() > 1<<20 {
				t.Errorf("%s has %d bytes", path, info.Size())
			}
		}
		n.decide(100_000, 100_100)
		n.stop()
		n.open().expectEvidence(0, replica.Current)
		n.expectDecided(100_000, 100_100)
	})
}
