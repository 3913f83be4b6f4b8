package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/fallback"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestAStopWaitsForADeletedStore(t *testing.T) {
	for _, script := range []string{"rm -r live/data", "rm live/data/store-*/a.log", "rm live/data/store-*/MANIFEST", "rm live/data/store-*/*.sst"} {
		synctest.Test(t, func(t *testing.T) {
			m, stopped := busyMachine(t), make(chan struct{})
			m.sh(script)
			time.AfterFunc(5*time.Second, func() { close(stopped) })
			if !fallback.AwaitStop(stopped, 100*time.Millisecond) { // which is before the store looks
				t.Errorf("a stop gives up after %s", script)
			}
			m.stop()
		})
	}
}

func TestADeletedStoreBehindALinkIsSaved(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.sh("mkdir volume; mv live/data volume; ln -s ../volume/data live/data")
	m.open().decide(10, 20)
	m.atOnce("rm -r volume")
	m.stop()
	m.expectWholeAfterARestart()
}

func TestNoStartPassesOverAStoreThatWasSavedWhereADeletedLinkLed(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.opts.StateDirs = []string{t.TempDir()}
	m.sh("mkdir volume; mv live/data volume; ln -s ../volume/data live/data")
	m.open().decide(10, 20)
	// Files bar the first two places, as being on another file system would.
	m.atOnce("rm -r volume live/data; touch live/data " + m.opts.StateDirs[0] + "/saved." + store.NewDirectory(m.opts).Name)
	m.stop()
	m.sh("rm live/data")
	if s, err := store.Open(m.opts); err == nil {
		t.Fatal("the node starts empty", s.Close())
	} else if !strings.Contains(err.Error(), "volume/data") {
		t.Fatal(err)
	}
	m.sh("ln -sT ../volume/data live/data")
	m.expectWholeAfterARestart()
	m.stop()
	m.sh("rm live/data") // on purpose, this time
	m.open()
}

// smallDisk is as full as a store leaves it.
type smallDisk struct{ vfs.FS }

func (d smallDisk) Unwrap() vfs.FS { return d.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 20, UsedBytes: 72 << 20, AvailBytes: 28 << 20}, nil
}

func TestASaveOnASmallDiskWaitsForNoMoreThanItsReserve(t *testing.T) {
	for _, script := range []string{"rm -r live/data", "rm live/data/store-*/MANIFEST"} {
		m := newMachine(t, t.TempDir())
		m.stop()
		m.wrap = func(vfs.FS) vfs.FS { return smallDisk{vfs.Default} }
		m.open().decide(10, 20)
		m.atOnce(script)
		m.stop()
		m.expectWholeAfterARestart()
	}
}

func TestASaveFreesTheDeletedLogsBeforeItCopiesATable(t *testing.T) {
	expectFreed(t, "rm -r live/data", ".log", ".sst")
}

func TestASaveFreesTheDeletedTablesOnceItHasCopiedThem(t *testing.T) {
	expectFreed(t, "rm live/data/*/*.sst", ".sst", "MANIFEST")
}

// expectFreed has a store save one kind of deleted file, of which none may be open when it first writes another kind.
func expectFreed(t *testing.T, script, deleted, written string) {
	var armed, looked atomic.Bool
	m := newMachine(t, t.TempDir())
	m.stop()
	m.wrap = func(vfs.FS) vfs.FS {
		return pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileWrite || !strings.Contains(op.Path, written) || !armed.Load() || looked.Swap(true) {
				return nil
			}
			open, _ := filepath.Glob("/proc/self/fd/*")
			for _, fd := range open {
				if path, _ := os.Readlink(fd); strings.Contains(path, t.Name()) && strings.HasSuffix(path, deleted+" (deleted)") {
					t.Errorf("%s still takes room", path)
				}
			}
			return nil
		}))
	}
	m.open().decide(10, 20)
	m.atOnce(script)
	armed.Store(true)
	if m.stop(); !looked.Load() {
		t.Errorf("no %s was written", written)
	}
	m.expectWholeAfterARestart()
}

// fullForAWhile has no room until it has been asked so many times.
type fullForAWhile struct {
	vfs.FS
	looks *atomic.Int32
}

func (d fullForAWhile) Unwrap() vfs.FS { return d.FS }

func (d fullForAWhile) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.looks.Add(-1) >= 0 {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return d.FS.GetDiskUsage(path)
}

func TestASaveWaitsForRoom(t *testing.T) {
	for _, script := range []string{"rm -r live/data", "rm live/data/store-*/*.sst"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			var looks atomic.Int32
			m := newMachine(t, t.TempDir())
			m.stop()
			m.wrap = func(vfs.FS) vfs.FS {
				return fullForAWhile{pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileWrite && looks.Load() > 0 {
						return syscall.ENOSPC
					}
					return nil
				})), &looks}
			}
			m.open().decide(10, 20)
			m.atOnce(script)
			looks.Store(10)
			m.stop()
			looks.Store(0)
			m.expectWholeAfterARestart()
		})
	}
}

func TestAStoreThatIsDeletedDuringItsLastCheckpointIsSaved(t *testing.T) {
	var armed atomic.Bool
	m := newMachine(t, t.TempDir())
	m.stop()
	m.wrap = func(vfs.FS) vfs.FS {
		return pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, "MANIFEST.next") && armed.Swap(false) {
				return os.RemoveAll(m.opts.Dir)
			}
			return nil
		}))
	}
	m.open().decide(10, 20)
	armed.Store(true)
	m.stop()
	m.expectWholeAfterARestart()
}
