package store_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// shAndAwaitCommit runs a script beside an idle store, and waits until the store has made a commit of its own.
func (m *machine) shAndAwaitCommit(script string) {
	m.t.Helper()
	before := m.Flushes()
	m.sh(script)
	for end := time.Now().Add(time.Minute); m.Flushes() == before; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			m.t.Fatal("the store has recorded nothing")
		}
	}
}

func TestLogsThatAreTouchedUnderARunningStoreAreNoCopy(t *testing.T) {
	for name, touch := range map[string]func(*machine){
		"both, before a commit": func(m *machine) {
			m.sh("chmod u+w live/data/*/*.log; sleep 0.02")
			m.decide(10, 11)
		},
		"both, after the progress file was renamed": func(m *machine) {
			m.sh("true")
			m.OutwaitProgressName()
			m.sh("chmod u+w live/data/*/*.log")
		},
		"one, while it is idle": func(m *machine) { m.shAndAwaitCommit("chmod u+w live/data/*/a.log") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, t.TempDir())
			touch(m)
			must(t, m.CloseAsIfKilled())
			m.open().expectEvidence(0, replica.Current)
		})
	}
}

func TestARestoredLogShowsThoughALossOfPowerHasTakenTheProgressFileBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that the progress file keeps its name
		m := newMachine(t, t.TempDir())
		m.backUp()
		m.decide(10, 11)
		must(t, m.CloseAsIfKilled())
		m.sh("env true; cd backup; for f in data/*/SEAL-*.at-*; do dd if=$f of=../live/$f conv=notrunc; done")
		m.sh("env true; cd backup; for f in data/*/*.log counter/*; do cmp -s $f ../live/$f || cp -a $f ../live/$f; done")
		m.open().expectEvidence(0, replica.Behind)
	})
}

func TestADiskThatIsReplacedUnderARunningStoreIsNoCopyAndItsCopyIs(t *testing.T) {
	const replace = `btrfs version; truncate -s 400M second.img; new=$(losetup -f --show second.img); trap "losetup -d $new" EXIT
		btrfs replace start -B 1 $new live`
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed: ", killed), func(t *testing.T) {
			m := onVolume(t, "mkfs.btrfs")
			if killed {
				m.shAndAwaitCommit(replace)
				must(t, m.CloseAsIfKilled())
			} else {
				m.sh(replace)
				m.stop()
			}
			m.open().expectEvidence(0, replica.Current)
			m.stop()
			m.sh("umount live; cp second.img third.img; mount -o loop third.img live")
			m.open().expectEvidence(0, replica.Behind)
		})
	}
}

func TestTheProgressFileIsSyncedWhenTheLogsChangePlaces(t *testing.T) {
	m := newMachine(t, t.TempDir())
	var syncs atomic.Int32
	m.stop()
	m.wrap = func(vfs.FS) vfs.FS {
		return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isSync(op) && strings.Contains(op.Path, ".at-") {
				syncs.Add(1)
			}
			return nil
		}))
	}
	m.open().decide(10, 11)
	before := syncs.Load()
	if must(t, m.FlushTables()); syncs.Load() == before {
		t.Error("a loss of power could take it back to before the checkpoint")
	}
}
