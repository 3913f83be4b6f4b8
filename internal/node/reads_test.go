package node_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// badReads is a fault that strikes each read of one node's tables, while it is on.
type badReads struct {
	on     atomic.Bool
	struck atomic.Int64
}

// restartWithBadReads restarts a node, which moves its records from memory to tables.
// The fault is on as soon as the store is open, before a scrub can have cached them all.
func (c *cluster) restartWithBadReads(i int, fault func() error) *badReads {
	bad, m := new(badReads), c.members[i]
	c.stop(i)
	m.fs = pebblefs.Inject(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(op.Path, ".sst") || !bad.on.Load() {
			return nil
		}
		bad.struck.Add(1)
		return fault()
	}))
	c.start(i)
	for !m.Replicas().Has(0) {
		time.Sleep(time.Millisecond)
	}
	bad.on.Store(true)
	return bad
}

func TestANodeWhoseReadsHangPassesRequestsOn(t *testing.T) {
	heavy.Skip(t)
	const slots = 1000
	c := startCluster(t, 5, 4)
	c.decide(0, "before/", slots)
	c.holds(slots, 0)
	// The disk mends by itself in the end, so that a node that waits for it fails the test.
	hung, mend := context.WithTimeout(context.Background(), time.Minute)
	defer mend()
	bad := c.restartWithBadReads(0, func() error { <-hung.Done(); return nil })

	c.ready(0)
	each("before/", slots, func(slot string) { c.expect(0, read(slot), node.Decided, slot) })
	c.challenge(0, "before/", slots)
	c.decide(0, "meanwhile/", 100)
	c.decide(1, "elsewhere/", 100)
	c.unready(0, "disk has not answered")
	if hung.Err() != nil || bad.struck.Load() == 0 {
		t.Fatalf("%d reads hung, and the wait for the disk ended with: %v", bad.struck.Load(), hung.Err())
	}

	mend()
	c.ready(0)
	c.stop(1, 2)
	c.challenge(0, "elsewhere/", 100)
	c.decide(0, "after/", 100)
}

func TestAReadThatFailsIsNotTakenForNoVote(t *testing.T) {
	const slots = 1000
	c := startCluster(t, 3, 1)
	c.stop(2)
	c.decide(0, "slot/", slots)
	bad := c.restartWithBadReads(0, func() error { return syscall.EIO })
	c.stop(1)

	// These two are a majority, and only the one that cannot read has voted.
	c.start(2)
	c.refuses(2, read("slot/500"), "")
	c.refuses(2, propose("slot/500", "rival", "other"), "")
	c.eventually(func() error {
		if bad.struck.Load() == 0 {
			return errors.New("no read has failed")
		}
		return nil
	})

	bad.on.Store(false)
	c.start(1)
	c.challenge(2, "slot/", slots)
}

func TestTablesThatNoNodeCanReadForAWhileAreNotGivenUp(t *testing.T) {
	const slots = 100
	c := startCluster(t, 3, 1)
	c.decide(0, "slot/", slots)
	c.holds(slots, c.all()...)
	c.stop(c.all()...)
	var mended atomic.Bool
	var struck [3]atomic.Int64
	for i := range struck {
		c.failReadsOfOneTable(i, func() bool { struck[i].Add(1); return !mended.Load() })
	}
	c.start(c.all()...)
	for i := range struck {
		c.eventually(func() error {
			if struck[i].Load() < 60 { // which takes three rechecks
				return errors.New("the table has not been tried often")
			}
			return nil
		})
	}
	mended.Store(true)
	c.ready(c.all()...)
	c.challenge(0, "slot/", slots)
}

func TestANodeThatCanBeSparedGivesUpATableThatItCannotRead(t *testing.T) {
	const slots = 100
	c := startCluster(t, 3, 1)
	c.decide(0, "slot/", slots)
	c.holds(slots, c.all()...)
	c.stop(0)
	c.failReadsOfOneTable(0, func() bool { return true })
	c.start(0)
	c.ready(0)
	c.holds(slots, 0)
}

// failReadsOfOneTable has the first table that a stopped node goes on to read fail, whenever fails says so.
func (c *cluster) failReadsOfOneTable(i int, fails func() bool) {
	var table atomic.Value
	c.beforeEachCall(i, func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) && strings.HasSuffix(op.Path, ".sst") {
			if table.CompareAndSwap(nil, op.Path); table.Load() == op.Path && fails() {
				return syscall.EIO
			}
		}
		return nil
	})
}
