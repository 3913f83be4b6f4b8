//go:build known

package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

func TestKnownIssueACounterThatComesBackAfterAThousandOthersMarksASoundDiskBehind(t *testing.T) {
	const others = 1025
	var broken error
	n := lastingNode(t)
	if n.runWithoutTheMount(others, false).open().evidence(0) == replica.Behind {
		broken = errors.New("a sound disk is behind when its lasting counter comes back")
	}

	n = lastingNode(t)
	first := n.opts.CounterDir
	for range others {
		n.boot(t, n.backup())
	}
	n.opts.CounterDir = first
	if n.crash().open().evidence(0) == replica.Behind {
		broken = errors.Join(broken, errors.New("a sound disk is behind when its rollback counter comes back"))
	}
	known.Issue(t, broken)
}

func TestKnownIssueAReplacedDiskPassesWhereNoLastingCounterCanBeWritten(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, nil, 0o600))
	n := newNodeIn(t, t.TempDir())
	n.opts.StateDirs = []string{file + "/impossible"}
	n.open().join(0)
	old := n.backup()
	n.boot(t, vfs.NewCrashableMem()).join(0) // after a reboot nothing tells this from a first start
	n.decide(0, 10)

	var broken error
	if got := n.boot(t, old).evidence(0); got != replica.Behind {
		broken = fmt.Errorf("after a reboot, a disk that lacks ten decisions is %v, as a sound one would be", got)
	}
	known.Issue(t, broken)
}
