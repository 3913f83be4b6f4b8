//go:build known

package store_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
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
	if !isACopyAfterALossOfPower(t, "env true; cd backup; for f in data/*/*.log; do dd if=$f of=../live/$f bs=4k count=1 conv=notrunc; dd if=$f of=../live/$f bs=4k skip=2 seek=2 conv=notrunc; done") {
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

func TestKnownIssueAHoleThatIsFilledAfterACrashMakesACopy(t *testing.T) {
	onHoles(t, func(m *machine) {
		must(m.t, m.CloseWithoutAWrite())
		m.sh("fallocate --version; for f in live/data/*/*.log; do fallocate -l 32k $f; done")
		var broken error
		if m.rebooted().open().evidence(0) == replica.Behind {
			broken = errors.New("the original counts as a copy")
		}
		known.Issue(m.t, broken)
	})
}

func TestKnownIssueALossOfPowerOnBtrfsCondemnsAStoreWithoutTripwires(t *testing.T) {
	m := onVolume(t, "mkfs.btrfs")
	m.stop()
	m.sh("rm -r live/*")
	m.wrap = func(vfs.FS) vfs.FS { // release 0.2.0 laid none
		return pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFilePreallocate && strings.HasSuffix(op.Path, ".log") {
				return errors.ErrUnsupported
			}
			return nil
		}))
	}
	m.open().decide(0, 10)
	m.stop()
	m.open().expectEvidence(0, replica.Current)
	m.losePowerAfterARename(false)
	var broken error
	if m.open().evidence(0) == replica.Behind {
		broken = errors.New("the original counts as a copy")
	}
	known.Issue(t, broken)
}
