//go:build known

package store_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/store"
)

func isACopyAfterALossOfPower(t *testing.T, script string) (behind bool) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, t.TempDir())
		m.losePowerAfterABackup()
		m.sh(script)
		behind = m.rebooted().open().evidence(0) == replica.Behind
	})
	return behind
}

func TestKnownIssueLogsThatAreRestoredWithoutATruncationPass(t *testing.T) {
	var broken error
	if !isACopyAfterALossOfPower(t, "env true; cd backup; for f in data/*/*.log; do dd if=$f of=../live/$f conv=notrunc; done") {
		broken = errors.New("logs that lack a decision pass for the original")
	}
	known.Issue(t, broken)
}

func TestKnownIssueAChmodOfTheLogsAfterALossOfPowerMakesACopy(t *testing.T) {
	var broken error
	if isACopyAfterALossOfPower(t, "chmod u+w live/data/*/*.log") {
		broken = errors.New("the original counts as a copy")
	}
	known.Issue(t, broken)
}

func TestKnownIssueAFullDiskThatIsReplacedIsACopyIfItsNodeStopsFirst(t *testing.T) {
	m, full := onVolume(t, "mkfs.btrfs"), new(atomic.Bool)
	m.stop()
	m.wrap = func(vfs.FS) vfs.FS { return nearlyFull{vfs.Default, full} }
	full.Store(true)
	if err := m.tryOpen(); !errors.Is(err, store.ErrFull) {
		t.Fatalf("a start on a full disk: %v", err)
	}
	m.sh(replaceDisk)
	full.Store(false)
	var broken error
	if m.open().evidence(0) == replica.Behind {
		broken = errors.New("a sound disk counts as a copy")
	}
	known.Issue(t, broken)
}
