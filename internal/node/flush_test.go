package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// beforeSync calls f before each sync of the node's log, and fails it if f does.
func (c *cluster) beforeSync(i int, f func() error) {
	m := c.members[i]
	m.fs = pebblefs.Inject(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".log") {
			return f()
		}
		return nil
	}))
}

func TestANodeThatStartsOnAHungDiskPassesRequestsOn(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "before", 20)
	c.stop(0)
	hung, mend := context.WithCancel(context.Background())
	defer mend()
	c.beforeSync(0, func() error { <-hung.Done(); return nil })

	c.start(0)
	c.challenge(0, "before", 20)
	c.decide(0, "meanwhile", 20)
	if c.members[0].Replicas().Ready() == nil {
		t.Error("it says that it is ready, with no store")
	}

	mend()
	c.ready(0)
	c.stop(1, 2)
	c.challenge(0, "meanwhile", 20)
}

func TestAFailedFlushStopsTheNodeAndIsNotRetried(t *testing.T) {
	c := newCluster(t, 3, 1)
	var failing atomic.Bool
	var failures atomic.Int64
	c.beforeSync(1, func() error {
		if failing.Load() {
			failures.Add(1)
			return errors.New("the disk is on fire")
		}
		return nil
	})
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(2)

	failing.Store(true)
	c.refuses(0, propose("slot", "key", "value"), "")
	if err := <-c.members[1].Failed(); !strings.Contains(err.Error(), "on fire") {
		t.Errorf("the node failed with %q", err)
	}
	if failures.Load() != 1 {
		t.Errorf("the log was synced %d times, want once", failures.Load())
	}
}

func TestAStalledDiskDoesNotStallTheGroup(t *testing.T) {
	c := newCluster(t, 5, 4)
	var stall sync.RWMutex
	c.beforeSync(0, func() error { stall.RLock(); defer stall.RUnlock(); return nil })
	c.start(c.all()...)
	c.ready(c.all()...)

	stall.Lock()
	mend := sync.OnceFunc(stall.Unlock)
	defer mend()
	c.decide(0, "at-the-stalled-node/", 100)
	c.decide(1, "at-another/", 100)
	c.eventually(func() error {
		if err := c.members[0].Replicas().Ready(); err == nil || !strings.Contains(err.Error(), "flush") {
			return fmt.Errorf("the node does not say that its disk hangs: %v", err)
		}
		return nil
	})
	mend()
	c.ready(0)
}

func TestThousandsOfWritesShareOneFlush(t *testing.T) {
	heavy.Skip(t)
	const slots = 6000
	c := newCluster(t, 5, 4)
	var stall sync.RWMutex
	var syncs atomic.Int64
	c.beforeSync(0, func() error { stall.RLock(); defer stall.RUnlock(); syncs.Add(1); return nil })
	c.start(c.all()...)
	c.ready(c.all()...)

	stall.Lock()
	c.decide(1, "slot/", slots)
	each("slot/", slots, func(slot string) { c.expect(0, read(slot), node.Decided, slot) })
	before := syncs.Load()
	stall.Unlock()
	c.holds(slots, 0)
	// One flush was stalled, and the next takes all the rest. The others are for
	// a change of log file and for the cursors of repair.
	if used := syncs.Load() - before; used > 10 {
		t.Errorf("%d waiting writes took %d syncs", slots, used)
	}
}

func TestNoReplyPrecedesItsFlush(t *testing.T) {
	c := newCluster(t, 5, 4)
	for cut := range 3 {
		for i := range c.members {
			// A slow sync leaves time for an early reply to reach the client.
			c.beforeSync(i, func() error { time.Sleep(20 * time.Millisecond); return nil })
		}
		c.start(c.all()...)
		c.ready(c.all()...)

		var mu sync.Mutex
		var confirmed []string
		var disks []*pebblefs.Mem
		each(fmt.Sprint("cut-", cut, "/"), 300, func(slot string) {
			result := c.insist(len(slot)%5, propose(slot, "first", slot))
			mu.Lock()
			defer mu.Unlock()
			if result.Outcome != node.Won || disks != nil {
				return
			}
			if confirmed = append(confirmed, slot); len(confirmed) == 200 {
				for i := range c.members {
					disks = append(disks, c.snapshot(i))
				}
			}
		})
		if disks == nil {
			t.Fatalf("only %d slots were decided", len(confirmed))
		}

		// Go back to the moment of the cut, with only what had been synced.
		c.stop(c.all()...)
		c.reboot(c.all()...)
		for i, disk := range disks {
			c.setDisk(i, disk)
		}
		c.start(c.all()...)
		for _, slot := range confirmed {
			c.expect(0, propose(slot, "rival", "other"), node.Lost, slot)
		}
		c.stop(c.all()...)
	}
}
