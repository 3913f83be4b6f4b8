package store_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// The power fails just before each sync, and keeps some of the blocks that were not synced.
// A commit spans several blocks, and tables are written while commits go on.
func TestAPowerLossAtAnySyncKeepsEveryConfirmedCommitAndNoPartOfAnother(t *testing.T) {
	t.Parallel()
	const commits, slots = 30, 100
	type loss struct {
		disk      *vfs.MemFS
		confirmed uint64
	}
	var confirmed, seed atomic.Uint64
	losses := make(chan loss, 100*commits)
	n := newNodeIn(t, t.TempDir())
	n.inject(func(op errorfs.Op) error {
		if before := confirmed.Load(); isSync(op) && before > 0 {
			chance := rand.New(rand.NewPCG(seed.Add(1), 0))
			losses <- loss{n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: chance}), before}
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
	n.decide(20, 30) // there too, and not in the table
	during := n.backup()
	close(resume)
	n.awaitRest()
	n.decide(30, 40) // in the first again
	n.SayTablesGrew()
	n.decide(40, 100)

	n.crash().open().expectEvidence(0, replica.Current)
	n.expectDecided(0, 100)
	n.swap(during).open().expectDecided(0, 30)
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

func TestACommitThatIsLargerThanAMemtableSurvivesACrash(t *testing.T) {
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
	if logs := n.logs(); len(logs) > 4 { // Pebble makes an empty one at each Open
		t.Errorf("%v", logs)
	}
}

func (n *node) awaitRest() {
	for n.Busy() {
		time.Sleep(time.Millisecond)
	}
}
