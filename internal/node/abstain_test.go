package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/node"
)

// unready waits until a node fails /readyz for the given reason.
func (c *cluster) unready(i int, reason string) {
	c.t.Helper()
	c.eventually(func() error {
		if why := c.members[i].Replicas().Ready(); why == nil || !strings.Contains(why.Error(), reason) {
			return fmt.Errorf("node %d does not say %q, but: %v", i, reason, why)
		}
		return nil
	})
}

func TestADiskThatHangsWhileIdleCountsAsNoVoter(t *testing.T) {
	c := newCluster(t, 3, 1)
	stall := c.stallable(0)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.gauge("verdict_spare_voters", 1, c.all()...)
	time.Sleep(2 * time.Second) // for the flushes of the start to end
	mend := stall()
	defer mend()
	time.Sleep(4 * time.Second)
	if s, _ := c.members[1].Replicas().StatusOf(0); s.Voters == 3 && c.members[0].Replicas().Ready() == nil {
		t.Error("a disk has hung for four seconds, and all three are said to vote")
	}
	c.gauge("verdict_spare_voters", 0, c.all()...)
	c.unready(0, "disk has not answered")
	mend()
	c.gauge("verdict_spare_voters", 1, c.all()...)
	c.ready(c.all()...)
}

func TestAnIdleNodeNoticesEachFaultOfItsDisk(t *testing.T) {
	for fault, reason := range map[string]string{"reads hang": "disk has not answered", "syncs fail": "disk has not answered", "full": "disk is full"} {
		t.Run(fault, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			var struck atomic.Bool
			defer struck.Store(false)
			c.beforeEachCall(0, func(op errorfs.Op) error {
				for fault == "reads hang" && op.Kind == errorfs.OpFileReadAt && struck.Load() {
					time.Sleep(10 * time.Millisecond)
				}
				// A failed sync of the log would end the node.
				if fault == "syncs fail" && op.Kind == errorfs.OpFileSyncData && !strings.HasSuffix(op.Path, ".log") && struck.Load() {
					return syscall.EIO
				}
				return nil
			})
			c.members[0].fs = cramped{c.members[0].fs, func() bool { return fault == "full" && struck.Load() }}
			c.start(c.all()...)
			c.ready(c.all()...)
			time.Sleep(2 * time.Second) // for the flushes of the start to end
			struck.Store(true)
			c.unready(0, reason)
			c.gauge("verdict_spare_voters", 0, c.all()...)
			struck.Store(false)
			c.gauge("verdict_spare_voters", 1, c.all()...)
			c.ready(c.all()...)
		})
	}
}

func TestANodeWhoseReadsHangIsNotReady(t *testing.T) {
	const slots = 1000
	c := startCluster(t, 3, 1)
	c.decide(0, "slot/", slots)
	c.holds(slots, 0)
	hung, mend := context.WithCancel(t.Context())
	defer mend()
	c.restartWithBadReads(0, func() error { <-hung.Done(); return nil })
	c.ready(0)
	each("slot/", slots, func(slot string) { c.expect(0, read(slot), node.Decided, slot) })
	c.gauge("verdict_spare_voters", 0, c.all()...)
	if c.members[0].Replicas().Ready() == nil {
		t.Error("no node can be spared, and the one whose reads hang says that it is ready")
	}
	mend()
	c.ready(0)
}
