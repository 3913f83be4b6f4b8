package store_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// downgradeAndUpgrade runs a node as release 0.1.0 would, with a new rollback counter, and leaves it stopped.
// If old, its disk is first put back by one commit. It ends with more commits than its first counters name.
func downgradeAndUpgrade(t *testing.T, old bool) (n *node, firstCounter string) {
	n, firstCounter = downgrade(t, old)
	return n.crash(), firstCounter
}

func downgrade(t *testing.T, old bool) (n *node, firstCounter string) {
	n = lastingNode(t)
	disk, restore := n.backup(), n.RecallAncestry()
	if old {
		n.decide(10, 11)
	} else {
		n.stop()
		disk, restore = n.backup(), n.RecallAncestry()
	}
	firstCounter, dirs := n.opts.CounterDir, n.opts.StateDirs
	n.opts.StateDirs = nil
	n.boot(t, disk).work().join(0)
	must(t, restore(n.Store))
	n.opts.StateDirs = dirs
	return n, firstCounter
}

func TestALastingCounterFromBeforeADowngradeThatIsOutOfSightAtTheUpgradeExposesOnlyAnOldCopy(t *testing.T) {
	for old, want := range map[bool]replica.Standing{false: replica.Current, true: replica.Behind} {
		n, _ := downgradeAndUpgrade(t, old)
		n.runWithoutTheMount(1, true).open().expectEvidence(0, want)
	}
}

func TestARollbackCounterFromBeforeADowngradeExposesOnlyAnOldCopy(t *testing.T) {
	for old, want := range map[bool]replica.Standing{false: replica.Unknown, true: replica.Behind} {
		for _, startsBetween := range []int{0, 2} {
			n, first := downgradeAndUpgrade(t, old)
			n.opts.StateDirs = nil
			for range startsBetween {
				n.open().stop()
			}
			n.opts.CounterDir = first
			n.open().expectEvidence(0, want)
		}
	}
}

// The old copy has made more flushes on 0.1.0 than the counter names, so their counts do not show it.
func TestALastingCounterFromBeforeADowngradeExposesOnlyAnOldCopy(t *testing.T) {
	for old, want := range map[bool]replica.Standing{false: replica.Current, true: replica.Behind} {
		n, _ := downgrade(t, old)
		must(t, n.FlushTables()) // where Open looks first, and where 0.1.0 would have left those keys
		n.crash().open().expectEvidence(0, want)
	}
}
