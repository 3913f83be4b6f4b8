package store_test

import (
	"cmp"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/vfs"
)

// tablesFS is a disk of 10 GiB of which only the tables take room. It is roomy until size is set.
type tablesFS struct {
	vfs.FS
	size *atomic.Int64
}

func (d tablesFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := cmp.Or(d.size.Load(), 1<<30)
	databases, _ := d.List(dataDir)
	for _, database := range databases {
		names, _ := d.List(d.PathJoin(dataDir, database))
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(dataDir, database, name)); err == nil && strings.HasSuffix(name, ".sst") {
				free -= info.Size()
			}
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: 10 << 30}, nil
}

func (d tablesFS) List(dir string) ([]string, error) {
	if info, err := d.Stat(dir); err != nil || !info.IsDir() {
		return nil, err
	}
	return d.FS.List(dir)
}

func TestAMergeLeavesTheReserveAlone(t *testing.T) {
	var size atomic.Int64
	n := newNodeIn(t, t.TempDir())
	n.wrap = func(fs vfs.FS) vfs.FS { return tablesFS{fs, &size} }
	n.open().voteBulky(0, 200)
	size.Store(datadir.ReserveBytes + 12*n.TableBytes()) // for eight tables, and half of their merge
	for group := range uint32(7) {
		n.voteBulky(group+1, 200)
	}
	if must(t, n.MergeTables()); n.TableStats().WrittenBytes != n.TableBytes() {
		t.Error("a merge has begun that needs the reserve")
	}
	size.Add(n.TableBytes())
	if must(t, n.MergeTables()); n.Runs() != 1 {
		t.Errorf("with room, %d runs are left", n.Runs())
	}
}

func TestAnOrderGetsALoanThoughHalfOfTheReserveIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var free atomic.Uint64
		free.Store(70 << 20)
		n := newNodeIn(t, t.TempDir())
		n.wrap = func(fs vfs.FS) vfs.FS { return roomFS{fs, &free} }
		expectFull := func(after string) {
			if err := n.tryDecide(10, 11); !errors.Is(err, store.ErrFull) {
				t.Fatalf("a commit after %s: %v", after, err)
			}
		}
		n.open().Lend(store.LoanToRule)
		expectFull("a loan to a rule")
		n.Lend(store.LoanToOrder)
		n.decide(0, 1)

		free.Store(36 << 20)
		n.Lend(store.LoanToOrder)
		expectFull("a renewal")
		time.Sleep(time.Minute)
		n.Lend(store.LoanToOrder)
		n.decide(1, 2)
		free.Store(datadir.OpenReserveBytes)
		expectFull("all that can be lent is gone")
	})
}
