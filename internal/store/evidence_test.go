package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// workingNode has joined group 0 and decided ten slots.
func workingNode(t *testing.T) *node {
	n := newNode(t)
	n.expectEvidence(0, replica.Current)
	n.join(0)
	n.decide(0, 10)
	return n
}

func TestAnOldCopyIsBehindUntilEachGroupHasTakenNote(t *testing.T) {
	n := workingNode(t)
	old := n.backup()
	n.decide(10, 11)

	n.swap(old).open().expectEvidence(0, replica.Behind)
	n.decide(10, 20)
	n.crash().open().expectEvidence(0, replica.Behind) // although the rollback counter matches now

	n.join(0)
	n.expectEvidence(0, replica.Current)
	n.crash().open().expectEvidence(0, replica.Current)
	n.expectEvidence(1, replica.Behind) // it may have had a header that the copy lacks
}

func TestACopyFromAnAbandonedHistoryIsBehindThoughItIsLonger(t *testing.T) {
	n := workingNode(t)
	short := n.backup()
	for i := 10; i < 30; i++ {
		n.decide(i, i+1)
	}
	long := n.backup()
	n.swap(short).open().join(0)

	n.swap(long).open().expectEvidence(0, replica.Behind)
}

func TestAnEmptyDirectoryIsBehindIfTheNodeRanBefore(t *testing.T) {
	for name, meanwhile := range map[string]func(*node){
		"in the same directory": func(*node) {},
		"in another directory":  func(n *node) { n.opts.Dir = "/mistyped" },
		"before a reboot":       func(n *node) { store.Reboot(t) },
	} {
		t.Run(name, func(t *testing.T) {
			n := workingNode(t)
			meanwhile(n)
			n.swap(pebblefs.NewCrashableMem()).open().expectEvidence(0, replica.Behind)
		})
	}
}

func TestACounterFromBeforeARebootStillExposesAnOldCopy(t *testing.T) {
	n := workingNode(t)
	old := n.backup()
	n.decide(10, 11)
	store.Reboot(t)
	n.swap(old).open().expectEvidence(0, replica.Behind)
}

func TestAfterARebootOnlyASyncedCounterCounts(t *testing.T) {
	n := workingNode(t)
	store.Reboot(t)
	n.opts.SyncCounter = true
	n.crash().open().expectEvidence(0, replica.Unknown)
	n.crash().open().expectEvidence(0, replica.Unknown)
	n.join(0)
	old := n.backup()
	n.decide(10, 11)

	store.Reboot(t)
	n.crash().open().expectEvidence(0, replica.Current)
	store.Reboot(t)
	n.swap(old).open().expectEvidence(0, replica.Behind)
	n.crash().opts.CounterDir = t.TempDir()
	n.open().expectEvidence(0, replica.Behind) // a lesser doubt does not replace it
}

func TestACounterThatIsTakenIntoUseAgainIsNoEvidence(t *testing.T) {
	for _, starts := range []int{1, 70} { // more than the ancestry keeps
		n := workingNode(t)
		first := n.opts.CounterDir
		n.opts.CounterDir = t.TempDir()
		for range starts {
			n.crash().open()
		}
		n.join(0)
		n.decide(10, 11)

		n.opts.CounterDir = first
		n.crash().open().expectEvidence(0, replica.Unknown)
		n.crash().open().expectEvidence(0, replica.Unknown) // although the rollback counter matches now
		n.join(0)
		n.crash().open().expectEvidence(0, replica.Current)
	}
}

func TestACounterThatIsTakenIntoUseAgainStillExposesACopyThatLacksItsCommit(t *testing.T) {
	n := workingNode(t)
	old := n.backup()
	n.decide(10, 11)

	first := n.opts.CounterDir
	n.opts.CounterDir = t.TempDir()
	n.swap(old).open().expectEvidence(0, replica.Unknown)
	n.join(0)
	for i := 10; i < 20; i++ { // so that it has more flushes than the first counter names
		n.decide(i, i+1)
	}
	n.opts.CounterDir = first
	n.crash().open().expectEvidence(0, replica.Behind)
}

// readCounter returns the path and the contents of the rollback counter.
func (n *node) readCounter() (string, []byte) {
	counters, err := filepath.Glob(filepath.Join(n.opts.CounterDir, "*.mark"))
	must(n.t, err)
	counter, err := os.ReadFile(counters[0])
	must(n.t, err)
	return counters[0], counter
}

func TestACrashBeforeOpenHasMovedTheCounterRaisesNoDoubt(t *testing.T) {
	n := workingNode(t).crash()
	path, counter := n.readCounter()
	for range 2 {
		n.open().expectEvidence(0, replica.Current)
		n.crash()
		must(t, os.WriteFile(path, counter, 0o600))
	}
}

func TestASpoiltCounterIsNoEvidence(t *testing.T) {
	n := workingNode(t).crash()
	path, counter := n.readCounter()
	counter[16]-- // one flush fewer
	must(t, os.WriteFile(path, counter, 0o600))

	n.open().expectEvidence(0, replica.Unknown)
}
