package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// beforeEachCall has each call to a node's disk ask fault first, from its next start.
func (c *cluster) beforeEachCall(i int, fault func(errorfs.Op) error) {
	c.members[i].fs = pebblefs.Inject(c.members[i].fs, errorfs.InjectorFunc(fault))
}

func TestANodeStopsThoughItsDiskHangs(t *testing.T) {
	heavy.Skip(t)
	c := newCluster(t, 3, 2)
	var hung atomic.Bool
	reached, mended := make(chan struct{}), make(chan struct{})
	defer close(mended)
	reach := sync.OnceFunc(func() { close(reached) })
	c.beforeEachCall(2, func(op errorfs.Op) error {
		if hung.Load() && op.Kind == errorfs.OpFileSyncData {
			reach()
			<-mended
		}
		return nil
	})
	c.start(c.all()...)
	c.ready(c.all()...)
	hung.Store(true)
	c.decide(0, "slot/", 10)
	<-reached

	stopped, stopping := make(chan error, 1), c.members[2].Node
	c.members[2].Node = nil
	go func() { stopped <- stopping.Close() }()
	select {
	case err := <-stopped:
		if err == nil {
			t.Error("Close says that the store has closed")
		}
	case <-time.After(time.Minute):
		t.Fatal("Close still waits")
	}
}

// cramped is a disk of 10 GiB that has 100 MiB free, which is less than the store's reserve, while full says so.
type cramped struct {
	vfs.FS
	full func() bool
}

func (d cramped) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.full() {
		return vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 10 << 30}, nil
	}
	return d.FS.GetDiskUsage(path)
}

func TestDamagedFilesThatFillTheDiskAreRemovedOnlyOnceAMajorityHasFullCopies(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.decide(0, "slot/", 50)
	c.stop(1, 2)
	c.loseManifests(2)
	disk := c.members[2].disk
	holdsDamagedTables := func() bool {
		dirs, _ := disk.List("/data")
		return slices.ContainsFunc(dirs, func(dir string) bool {
			files, _ := disk.List("/data/" + dir)
			return strings.HasPrefix(dir, "damaged") && slices.ContainsFunc(files, func(f string) bool { return strings.HasSuffix(f, ".sst") })
		})
	}
	c.members[2].fs = cramped{c.members[2].fs, holdsDamagedTables}

	c.start(2)
	c.eventually(func() error {
		if !c.members[2].Replicas().Status().DiskFull {
			return errors.New("the disk is not full")
		}
		return nil
	})
	time.Sleep(3 * time.Second) // in which it looks several times
	if !holdsDamagedTables() {
		t.Fatal("the files are gone, though only one other node has a copy")
	}
	c.start(1)
	c.ready(c.all()...)
	c.challenge(2, "slot/", 50)
}

func TestANodeWhoseDiskIsFullDiscardsTheSeatsThatItHasHandedOver(t *testing.T) {
	heavy.Skip(t)
	c := newCluster(t, 5, 12)
	var full atomic.Bool
	c.members[0].fs = cramped{c.members[0].fs, full.Load}
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(0, "slot/", 300)
	c.holds(300, 0)
	full.Store(true)
	c.decide(1, "more/", 50) // so that a flush waits for room

	change := topology.Change{Add: c.newNode()}
	c.changeUntil(1, change, begun)
	c.join(5, 1)
	c.changeUntil(1, change, done)
	c.eventually(func() error {
		if s := c.members[0].Replicas().Status(); len(s.Replicas) == 12 || s.Spare > 0 {
			return fmt.Errorf("it runs %d replicas, and has %d to spare", len(s.Replicas), s.Spare)
		}
		return nil
	})
	full.Store(false)
	c.ready(c.all()...)
	c.challenge(0, "more/", 50)
}
