package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
)

// beforeEachCall has each call to a node's disk ask fault first, from its next start.
func (c *cluster) beforeEachCall(i int, fault func(errorfs.Op) error) {
	c.members[i].fs = errorfs.Wrap(c.members[i].fs, errorfs.InjectorFunc(fault))
}

func TestAnAcceptedLossWaitsUntilDamagedFilesCanBeRead(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.stop(0)
	c.decide(1, "slot/", 50)
	c.stop(1, 2)
	c.setDisk(1, vfs.NewCrashableMem())
	c.loseManifests(2)
	var mended atomic.Bool
	c.beforeEachCall(2, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "damaged") && !mended.Load() {
			return syscall.EIO
		}
		return nil
	})

	c.start(c.all()...)
	c.refuses(1, read("fresh"), "verdict node accept-loss")
	c.members[1].Replicas().AcceptLoss(nil)
	c.keepsRefusing(0, "slot/1")
	time.Sleep(2 * time.Second) // by when a salvage has begun
	c.keepsRefusing(0, "slot/1")
	mended.Store(true)
	c.ready(c.all()...)
	c.challenge(0, "slot/", 50)
}

// The node's map was in its damaged store, so at first it has only the seats that its cluster file gives it.
func TestASeatThatANodeLearnsOfAfterASalvageIsSalvagedToo(t *testing.T) {
	c := startCluster(t, 4, 8)
	c.changeUntil(0, topology.Change{Remove: "n3"}, done)
	version := c.members[0].Map().Version
	c.follow(version, 0, 1, 2)
	c.stop(0, 3)
	c.decide(1, "slot/", 100)
	c.stop(1, 2)
	c.setDisk(1, vfs.NewCrashableMem())
	c.loseManifests(2)

	c.start(1, 2)
	c.eventually(func() error {
		if !slices.ContainsFunc(c.members[2].Replicas().Status().Replicas, func(s node.ReplicaStatus) bool { return s.Records > 0 }) {
			return errors.New("nothing has been salvaged")
		}
		return nil
	})
	c.start(0)
	c.eventually(func() error {
		for _, m := range c.members[:3] {
			if m.Map().Version != version {
				return errors.New("the map has not spread")
			}
		}
		c.members[1].Replicas().AcceptLoss(nil)
		return errors.Join(c.members[0].Replicas().Ready(), c.members[1].Replicas().Ready(), c.members[2].Replicas().Ready())
	})
	c.challenge(0, "slot/", 100)
}

func TestANodeStopsThoughItsDiskHangs(t *testing.T) {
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

func TestASalvageOfLargeValuesIsFlushedInSmallCommits(t *testing.T) {
	const slots, size = 500, 64 << 10
	c := newCluster(t, 3, 1)
	for i := range c.members {
		c.setDisk(i, vfs.NewMem()) // no power is lost here, and a disk that allows for that copies a whole log at each sync
	}
	c.start(c.all()...)
	c.ready(c.all()...)
	value := strings.Repeat("v", size)
	for i := range slots { // one at a time: on a starved core, many at once would all run out of time, again and again
		c.expect(0, propose(fmt.Sprint("slot/", i), "key", value), node.Won, value)
	}
	c.holds(slots, 2)
	c.stop(c.all()...)
	c.setDisk(1, vfs.NewMem())
	c.setDisk(0, vfs.NewMem())
	c.loseManifests(2)
	var largest atomic.Int64
	c.members[2].fs = commitMeter{c.members[2].fs, &largest}

	c.start(c.all()...)
	c.holds(slots, 2)
	if got := largest.Load(); got > 4<<20 {
		t.Errorf("a commit had %d MiB", got>>20)
	}
}

// commitMeter notes the largest write to a log. Such writes take a while, so that records pile up behind them.
type commitMeter struct {
	vfs.FS
	largest *atomic.Int64
}

func (m commitMeter) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(name, category, opts...)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return meteredLog{file, m.largest}, nil
}

type meteredLog struct {
	vfs.File
	largest *atomic.Int64
}

func (f meteredLog) Write(p []byte) (int, error) {
	f.largest.Store(max(f.largest.Load(), int64(len(p))))
	time.Sleep(50 * time.Millisecond)
	return f.File.Write(p)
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
	c := newCluster(t, 5, 12)
	var full atomic.Bool
	c.members[0].fs = cramped{c.members[0].fs, full.Load}
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decide(0, "slot/", 300)
	c.holds(300, 0)
	full.Store(true)
	c.decide(1, "more/", 50) // so that a flush waits for room

	change := topology.Change{Add: c.newcomer()}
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
