package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// The power fails just before each sync, and keeps some of the blocks that were not synced.
// A commit spans several blocks, and tables are written while commits go on.
func TestAPowerLossAtAnySyncKeepsEveryConfirmedCommitAndNoPartOfAnother(t *testing.T) {
	t.Parallel()
	const commits, slots = 30, 100
	type loss struct {
		disk      *pebblefs.Mem
		confirmed uint64
	}
	var confirmed, seed atomic.Uint64
	losses := make(chan loss, 100*commits)
	n := newNodeIn(t, t.TempDir())
	n.inject(func(op errorfs.Op) error {
		if before := confirmed.Load(); isSync(op) && before > 0 {
			chance := rand.New(rand.NewPCG(seed.Add(1), 0))
			losses <- loss{n.disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: 70, RNG: chance}), before}
		}
		return nil
	}).open().join(0)
	for i := range commits {
		n.decide(i*slots, (i+1)*slots)
		confirmed.Add(slots)
		if i%3 == 0 {
			must(t, n.BeginFlushingTables())
		}
		if i%6 == 5 {
			must(t, n.FlushTables())
		}
	}
	n.stop()
	close(losses)

	for l := range losses {
		t.Run(fmt.Sprint("after ", l.confirmed), func(t *testing.T) {
			t.Parallel()
			n := newNodeIn(t, t.TempDir()).swap(l.disk).open()
			n.expectEvidence(0, replica.Unknown) // it has no rollback counter, and is not damaged
			n.expectDecided(0, int(l.confirmed))
			if got := n.Group(0).Count(); got%slots != 0 {
				t.Errorf("%d records are left", got)
			}
			n.stop()
		})
	}
}

func TestALogIsNotOverwrittenWhileItsTableIsStillBeingWritten(t *testing.T) {
	var held atomic.Bool
	reached, resume := make(chan struct{}), make(chan struct{})
	n := newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
		if isSync(op) && strings.Contains(op.Path, "MANIFEST") && held.CompareAndSwap(true, false) {
			close(reached)
			<-resume
		}
		return nil
	}).open()
	n.join(0)
	n.decide(0, 10)
	must(t, n.FlushTables())
	n.decide(10, 20) // in the second log
	held.Store(true)
	must(t, n.BeginFlushingTables())
	<-reached
	n.decide(20, 30) // in the first again, and not in the table
	n.SayACheckpointIsDue()
	n.decide(30, 40) // the next checkpoint is due, and must wait
	n.decide(40, 50)
	during := n.backup()
	close(resume)
	n.AwaitCheckpoint()
	n.decide(50, 60) // which begins it
	n.decide(60, 100)

	n.crash().open().expectEvidence(0, replica.Current)
	n.expectDecided(0, 100)
	n.swap(during).open().expectDecided(0, 50)
}

func TestOnceTheLogsHaveGrownACommitIsOneWriteAndOneSync(t *testing.T) {
	var others, writes, syncs atomic.Int32
	n := newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
		switch log := strings.HasSuffix(op.Path, ".log"); {
		case log && op.Kind == errorfs.OpFileWrite:
			writes.Add(1)
		case log && op.Kind == errorfs.OpFileSyncData:
			syncs.Add(1)
		case log && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose:
			others.Add(1)
		}
		return nil
	}).open()
	n.decide(0, 1000)
	must(t, n.FlushTables())
	n.decide(1000, 2000)
	n.crash().open() // they stay grown

	others.Store(0)
	writes.Store(0)
	syncs.Store(0)
	for i := 2000; i < 2600; i += 100 {
		n.decide(i, i+100)
		must(t, n.FlushTables())
	}
	if writes.Load() != 6 || syncs.Load() != 6 || others.Load() != 0 {
		t.Errorf("6 commits took %d writes, %d syncs and %d other changes", writes.Load(), syncs.Load(), others.Load())
	}
}

func TestACommitThatIsLargerThanACheckpointSurvivesACrash(t *testing.T) {
	heavy.Skip(t)
	n := newNode(t)
	n.join(0)
	entries := make([]replica.Entry, 300)
	for i := range entries {
		entries[i] = decision(i)
		entries[i].Record.Proposal.Value = strings.Repeat("v", 64<<10)
	}
	update, err := merging(n.Group(0), entries)
	must(t, err)
	must(t, n.Commit([]store.Update{update}))

	n.crash().open().expectEvidence(0, replica.Current)
	if got := n.Group(0).Count(); got != 300 {
		t.Errorf("%d records", got)
	}
}

func TestRestartsLeaveNoLogsBehind(t *testing.T) {
	n := newNode(t)
	for range 5 {
		n.stop()
		n.open()
	}
	n.stop()
	if logs := n.logs(); len(logs) != 2 {
		t.Errorf("%v", logs)
	}
}

// rebooted returns a node with a copy of n's disk, and no rollback counter.
func (n *node) rebooted(t *testing.T) *node { return newNodeIn(t, t.TempDir()).swap(n.disk) }

func TestALogThatIsMissingOrCutShortIsDamageWithoutACounter(t *testing.T) {
	n := newNode(t)
	n.join(0)
	n.decide(0, 10)
	n.decide(10, 2000) // more than the log has room for
	n.decide(2000, 2010)
	n.crash()
	for _, name := range []string{"a.log", "b.log"} {
		log := n.largest(name)
		whole := n.readFile(log)
		// All of these cut a commit, or leave a log that could have held one.
		cuts := []int{0, 1, 4096, len(whole) / 2}
		if end := bytes.LastIndex(whole, []byte(decision(2009).Slot)); end >= 0 {
			cuts = []int{0, 1, 100, 4096, 32<<10 + 32, 40 << 10, end / 2, end - 1000, end}
		}
		for _, cut := range append(cuts, -1) {
			spoilt := n.rebooted(t)
			if cut < 0 {
				must(t, spoilt.disk.Remove(log))
			} else {
				spoilt.writeFile(log, whole[:cut])
			}
			if got := spoilt.open().evidence(0); got != replica.Behind {
				t.Errorf("with %s cut to %d of %d bytes, the store is %v", name, cut, len(whole), got)
			}
			spoilt.stop()
		}
	}
}

func TestACleanStopLeavesNoDecisionOnlyInALog(t *testing.T) {
	n := workingNode(t)
	n.stop()
	for _, log := range n.logs() {
		must(t, n.disk.Remove(log))
	}
	n.open().expectEvidence(0, replica.Behind)
	n.salvage().expectDecided(0, 10)
}

// Any of these commits outgrows its log, and the power fails before each sync.
func TestALogThatWasGrowingWhenThePowerFailedIsNotDamaged(t *testing.T) {
	var mu sync.Mutex
	var disks []*pebblefs.Mem
	n := newNodeIn(t, t.TempDir())
	n.inject(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for i := 0; isSync(op) && strings.HasSuffix(op.Path, ".log") && i < 3; i++ {
			chance := rand.New(rand.NewPCG(uint64(len(disks)), 0))
			disks = append(disks, n.disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: 50, RNG: chance}))
		}
		return nil
	}).open().join(0)
	n.decide(0, 1000)
	n.decide(1000, 10_000)
	n.stop()
	for i, disk := range disks {
		after := newNodeIn(t, t.TempDir()).swap(disk).open()
		if after.HasDamagedFiles() {
			t.Errorf("loss of power %d counts as damage", i)
		}
		after.stop()
	}
}

func TestALogThatIsRemovedWhileItIsNotInUseIsMadeAgain(t *testing.T) {
	n := workingNode(t)
	must(t, n.disk.Remove(n.largest("b.log")))
	must(t, n.FlushTables())
	n.decide(10, 20)
	must(t, n.FlushTables())
	n.crash().open().expectEvidence(0, replica.Current)
	n.expectDecided(0, 20)
}
