//go:build known

package store_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
)

// Without its state directories, the store stands for one of 0.1.0, which keeps no lasting counter.
func TestKnownIssueADiskThatWasEmptiedDuringADowngradeIsBehindAgain(t *testing.T) {
	n := lastingNode(t)
	for i := 10; i < 100; i++ {
		n.decide(i, i+1)
	}
	dirs := n.opts.StateDirs
	n.opts.StateDirs = nil
	n.swap(vfs.NewCrashableMem()).open().decide(0, 100)
	n.join(0)
	n.crash().open().expectEvidence(0, replica.Current)

	n.opts.StateDirs = dirs
	var broken error
	if got := n.crash().open().evidence(0); got != replica.Current {
		broken = fmt.Errorf("a disk that had caught up, and has every commit since, is %v after the upgrade", got)
	}
	known.Issue(t, broken)
}
