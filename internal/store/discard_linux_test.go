package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// tightDisk is the real one, except that the blocks of a machine's tables may take only so many bytes.
type tightDisk struct {
	vfs.FS
	dir     string
	limit   atomic.Int64 // 0 for none
	crowded atomic.Bool  // others take all the room that is made
}

func (d *tightDisk) Unwrap() vfs.FS { return d.FS }

func (d *tightDisk) used() (bytes int64) {
	tables, _ := filepath.Glob(d.dir + "/store-*/*.sst")
	for _, table := range tables {
		if info, err := os.Stat(table); err == nil {
			bytes += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
	}
	return bytes
}

func (d *tightDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	switch limit := d.limit.Load(); {
	case d.crowded.Load():
		return vfs.DiskUsage{AvailBytes: spareBytes, TotalBytes: 10 << 30}, nil
	case limit > 0:
		return vfs.DiskUsage{AvailBytes: uint64(max(0, limit-d.used())), TotalBytes: 10 << 30}, nil
	}
	return d.FS.GetDiskUsage(path)
}

const (
	fullGroupBytes = 2 << 20
	spareBytes     = 1100 << 10
)

// fullMachine has four groups in one table, and no room to write even one of them again.
func fullMachine(t *testing.T) (*machine, *tightDisk) {
	m := newMachine(t, t.TempDir())
	if m.stop(); !store.KeepsTruncationMarks(m.base) {
		t.Skip("this file system may not free a part of a file")
	}
	disk := &tightDisk{dir: m.opts.Dir}
	disk.FS = pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if limit := disk.limit.Load(); op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && limit > 0 && disk.used() > limit {
			return syscall.ENOSPC
		}
		return nil
	}))
	m.wrap = func(vfs.FS) vfs.FS { return disk }
	m.open()
	for group := uint32(1); group <= 4; group++ {
		var entries []replica.Entry
		for i := range fullGroupBytes / 4096 {
			entries = append(entries, replica.Entry{Slot: fmt.Sprint(i), Record: paxos.Decision(paxos.Proposal{Key: "k", Value: noise(4096)})})
		}
		m.join(group)
		m.merge(group, entries...)
	}
	must(t, m.FlushTables())
	disk.limit.Store(disk.used() + spareBytes)
	return m, disk
}

func (m *machine) discardAndAwaitRoom(disk *tightDisk, group uint32) {
	m.t.Helper()
	before := disk.used()
	must(m.t, m.SetMeta("map", []byte("without the seat")))
	must(m.t, m.Group(group).Discard())
	for end := time.Now().Add(time.Minute); disk.used() > before-fullGroupBytes*9/10; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			m.t.Fatal("the discard has freed nothing")
		}
	}
}

func TestADiscardNeedsNoRoomToMakeRoom(t *testing.T) {
	m, disk := fullMachine(t)
	m.discardAndAwaitRoom(disk, 2)
	m.discardAndAwaitRoom(disk, 4)
}

func TestATableWhoseDiscardedPartWasFreedIsSound(t *testing.T) {
	m, disk := fullMachine(t)
	disk.crowded.Store(true)
	m.discardAndAwaitRoom(disk, 2)
	for range 2 {
		must(t, m.Scrub(t.Context(), 0))
		for _, group := range []uint32{1, 3, 4} {
			for i := range fullGroupBytes / 4096 {
				if !m.record(group, fmt.Sprint(i)).Decided {
					t.Fatalf("group %d has lost slot %d", group, i)
				}
			}
		}
		m.stop()
		disk.limit.Store(0)
		disk.crowded.Store(false)
		m.open().expectEvidence(0, replica.Current)
	}
}
