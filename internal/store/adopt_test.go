package store_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// copyFrom stops the node and gives it a new disk with a copy of its directory. Like cp, it flushes nothing.
func (n *node) copyFrom(disk *pebblefs.Mem) *node {
	n.t.Helper()
	n.stop()
	n.disk = pebblefs.NewCrashableMem()
	_, err := pebblefs.Clone(disk, n.disk, dataDir, dataDir)
	must(n.t, err)
	return n
}

func TestAnOldCopyThatNobodyFlushedSurvivesALossOfPowerOnceItIsOpened(t *testing.T) {
	n := workingNode(t)
	old := n.crash().open().backup() // its records are in a table now
	n.decide(10, 11)
	n.stop()

	n.disk = pebblefs.NewCrashableMem()
	must(t, store.MakeDir(n.disk, dataDir))
	_, err := pebblefs.Clone(old, n.disk, dataDir, dataDir) // like cp, it flushes nothing
	must(t, err)
	n.open().join(0)

	n.crash().open().expectEvidence(0, replica.Current)
	if e := decision(0); n.record(0, e.Slot) != e.Record {
		t.Error("a record that the node had voted with is gone")
	}
}

func TestACopyThatNobodyFlushedSurvivesALossOfPowerWhateverTheEvidence(t *testing.T) {
	for evidence, prepare := range map[replica.Standing]func(*testing.T, *node){
		replica.Current: func(*testing.T, *node) {},
		replica.Unknown: func(t *testing.T, n *node) { n.opts.CounterDir = t.TempDir() }, // another machine
		replica.Behind:  func(_ *testing.T, n *node) { n.open().join(0) },
	} {
		t.Run(evidence.String(), func(t *testing.T) {
			n := agedNode(t)
			original := n.backup()
			prepare(t, n)
			n.copyFrom(original).open().expectEvidence(0, evidence)
			n.join(0)

			n.crash().open().expectEvidence(0, replica.Current)
			n.expectDecided(0, agedSlots)
		})
	}
}

func TestANewStoreInADirectoryThatNobodyFlushedSurvivesALossOfPower(t *testing.T) {
	n := newNodeIn(t, t.TempDir())
	must(t, n.disk.MkdirAll(dataDir, 0o700))
	n.open().decide(0, 10)

	n.crash().open().expectDecided(0, 10)
}

// The first start is killed at each of its writes in turn, which keeps all that the system has cached.
func TestACopyIsFlushedThoughAnEarlierStartWasKilledHalfWay(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	original := agedNode(t).disk
	for nth, killed := int32(1), true; killed; nth++ {
		var writes atomic.Int32
		n := newNodeIn(t, t.TempDir()).copyFrom(original).inject(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) >= nth {
				return syscall.EROFS
			}
			return nil
		})
		killed = n.tryOpen() != nil
		n.stop()
		n.wrap = nil
		n.open().join(0)

		n.crash().open().expectEvidence(0, replica.Current)
		n.expectDecided(0, agedSlots)
		n.stop()
	}
}

func TestACommitThatAKillLeftUnflushedIsDurableOnceItHasBeenShown(t *testing.T) {
	var killed atomic.Bool
	n := workingNode(t).crash().inject(func(op errorfs.Op) error {
		if killed.Load() && isSync(op) {
			return syscall.EROFS
		}
		return nil
	}).open()
	killed.Store(true)
	if n.tryDecide(10, 20) == nil {
		t.Fatal("confirmed without a sync")
	}
	n.stop()
	n.wrap = nil
	n.open().expectDecided(0, 20)

	n.crash().open().expectEvidence(0, replica.Current)
	n.expectDecided(0, 20)
}

func TestLogsThatWereOverwrittenInPlaceDoNotComeBack(t *testing.T) {
	n := agedNode(t)
	for _, log := range n.logs() {
		restored := n.readFile(log)
		n.writeFile(log, laterLog(t))
		file, err := n.disk.OpenReadWrite(log)
		must(t, err)
		_, err = file.Write(slices.Concat(restored, make([]byte, len(n.readFile(log)))))
		must(t, err)
		must(t, file.Close())
	}
	n.open().join(0)

	n.crash().open().expectEvidence(0, replica.Current)
	n.expectDecided(0, agedSlots)
}

// laterLog returns the log of a store that has made more commits than an aged node.
func laterLog(t *testing.T) []byte {
	const commits = 100
	n := newNode(t)
	for i := range commits {
		n.decide(i, i+1)
	}
	log := n.readFile(n.largest(".log"))
	if !bytes.Contains(log, []byte(decision(commits-1).Slot)) {
		t.Fatal("the last commit is in the other log")
	}
	return log
}

func TestAFileOfACopyWhoseSyncFailsIsWrittenAgainBeforeAnyVote(t *testing.T) {
	n := agedNode(t)
	table := n.largest(".sst")
	var failed, rewritten atomic.Bool
	n.copyFrom(n.disk).inject(func(op errorfs.Op) error {
		switch {
		case op.Path != table:
		case isSync(op) && !failed.Swap(true):
			return syscall.EIO
		case isSync(op) && !rewritten.Load():
			t.Error("a sync was repeated, which on Linux succeeds without saving anything")
		case op.Kind == errorfs.OpFileWrite:
			rewritten.Store(true)
		}
		return nil
	})
	if err := n.tryOpen(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Open: %v", err)
	}
	n.open().crash().open().expectEvidence(0, replica.Current)
	n.expectDecided(0, agedSlots)
}

func TestADirectoryAboveThatIsNotOursDoesNotStopAStart(t *testing.T) {
	n := workingNode(t).crash().inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpenDir && op.Path == "/" {
			return syscall.EACCES
		}
		return nil
	})
	n.open().expectEvidence(0, replica.Current)
}
