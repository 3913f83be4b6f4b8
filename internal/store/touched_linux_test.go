package store_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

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
	m := newMachine(t, t.TempDir())
	m.shAndAwaitCommit("chmod u+w live/data/*/a.log")
	must(t, m.CloseAsIfKilled())
	m.open().expectEvidence(0, replica.Current)
}

func TestLogsThatAreTouchedBeforeAKillOrAfterACleanStopAreNoCopy(t *testing.T) {
	for _, script := range []string{
		"find live -name '*.log' -exec chmod u+w {} +",
		"find live -name '*.log' -exec chown $(id -u) {} +",
		"mkdir links; ln live/data/*/*.log links; rm -r links",
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, t.TempDir())
			m.sh(script)
			m.AcceptChanges()
			must(t, m.CloseAsIfKilled())
			m.open().expectEvidence(0, replica.Current)
			m.stop()
			m.sh(script)
			m.open().expectEvidence(0, replica.Current)
		})
	}
}

func TestARestoredLogShowsThoughALossOfPowerHasTakenTheProgressFileBack(t *testing.T) {
	const changed = "for f in data/*/*.log counter/*; do cmp -s $f ../live/$f || cp -a $f ../live/$f; done"
	for name, c := range map[string]struct{ before, restore string }{
		"one log":              {"true", changed},
		"both logs":            {"true", "for f in data/*/*.log data/*/MANIFEST counter/*; do cp -p $f ../live/$f; done"},
		"one log, and a chown": {"true", changed + "; chown $(id -u) ../live/data/*/*.log"},
		"after a new mode":     {"chmod 0604 live/data/*/*.log", changed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { // so that the progress file keeps its name
				m := newMachine(t, t.TempDir())
				m.sh(c.before)
				m.AcceptChanges()
				m.backUp()
				m.decide(10, 11)
				must(t, m.CloseAsIfKilled())
				m.sh("env true; cd backup; for f in data/*/SEAL-*.at-*; do dd if=$f of=../live/$f conv=notrunc; done")
				m.sh("sleep 0.02; cd backup; " + c.restore)
				m.open().expectEvidence(0, replica.Behind)
			})
		})
	}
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
