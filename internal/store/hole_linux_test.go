package store_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/wal"
)

// ddLogs writes the backup's logs over the store's, and truncates nothing.
func ddLogs(pattern string) string {
	return "env true; cd backup; for f in data/*/" + pattern + "; do dd if=$f of=../live/$f bs=64k conv=notrunc; done; cd .."
}

func onHoles(t *testing.T, test func(*machine)) {
	if !evidence.KeepsHoles(t.TempDir()) {
		t.Skip("the file system of the temporary directory may fill a hole by itself")
	}
	onTruncationMarks(t, test)
}

func TestLogsThatAreRestoredWithoutATruncationAreACopy(t *testing.T) {
	heavy.Skip(t)
	for _, script := range []string{ddLogs("a.log"), ddLogs("b.log"), ddLogs("*.log") + "; chown -R $(id -u) live; sync -f live"} {
		onHoles(t, func(m *machine) {
			m.losePowerAfterABackup()
			m.sh(script)
			m.rebooted().open().expectEvidence(0, replica.Behind)
		})
	}
}

func TestAStartThatFailsDoesNotHideThatAHoleWasFilled(t *testing.T) {
	onHoles(t, func(m *machine) {
		var failing atomic.Bool
		m.reopenWith(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "MANIFEST") {
				return errors.New("no manifest")
			}
			return nil
		})
		m.decide(20, 21)
		m.losePowerAfterABackup()
		m.sh(ddLogs("*.log"))
		if failing.Store(true); m.rebooted().tryOpen() == nil {
			m.t.Fatal("the start did not fail")
		}
		failing.Store(false)
		m.open().expectEvidence(0, replica.Behind)
	})
}

func TestALogKeepsItsHoleThroughAnErasure(t *testing.T) {
	for _, log := range wal.Names {
		onHoles(t, func(m *machine) {
			m.retireNearlyAll(func() {})
			m.awaitErasure()
			m.backUp()
			must(m.t, m.CloseWithoutAWrite())
			m.sh(ddLogs(log))
			m.rebooted().open().expectEvidence(0, replica.Behind)
		})
	}
}

// Tools that preallocate or deduplicate fill holes too, and are run while a node is down.
func TestAHoleMayBeFilledAfterACleanStopUnlessThatIsUndoneToo(t *testing.T) {
	onHoles(t, func(m *machine) {
		m.decide(20, 21)
		m.stop()
		m.sh("fallocate --version; for f in live/data/*/*.log; do fallocate -l 32k $f; done")
		m.rebooted().open().expectEvidence(0, replica.Unknown)

		m.decide(21, 22)
		m.backUp()
		m.decide(22, 23)
		m.stop()
		m.sh(ddLogs("*.log") + "; " + ddLogs("*.at-*") + "; cp backup/data/*/" + datadir.ManifestName + " live/data/store-*/")
		m.rebooted().open().expectEvidence(0, replica.Behind)
	})
}

// The record in such a backup has no holes, so it must not come back in place of the one that the next start has made.
func TestABackupOfAStoppedStoreIsACopyAfterALossOfPower(t *testing.T) {
	for _, pattern := range []string{"*.log", "*"} {
		onHoles(t, func(m *machine) {
			m.stop()
			m.backUp()
			m.sh("mv backup cold")
			m.open()
			m.losePowerAfterABackup()
			m.sh("rm -r backup; mv cold backup; " + ddLogs(pattern))
			m.rebooted().open().expectEvidence(0, replica.Behind)
		})
	}
}

func TestOnlyARestoreFillsTheHoleOfALog(t *testing.T) {
	for mkfs, defragment := range map[string]string{"mkfs.ext4": "e4defrag", "mkfs.xfs": "xfs_fsr", "mkfs.btrfs": "btrfs filesystem defragment -c"} {
		t.Run(mkfs, func(t *testing.T) {
			m := onVolume(t, mkfs)
			if !evidence.KeepsHoles(m.opts.Dir) {
				t.Skip("this kernel may fill a hole by itself")
			}
			m.sh("cp -a --reflink=auto live/data live/twin; cat live/data/*/*.log >/dev/null")
			for group := range uint32(3) { // each makes a checkpoint, so commits pass the hole of each log
				m.voteBulky(group, 200)
			}
			must(t, m.CloseWithoutAWrite())
			m.sh(defragment + " live/data/*/*.log; umount live; mount -o loop first.img live")
			m.rebooted().open().expectEvidence(0, replica.Unknown)

			m.decide(20, 21)
			m.backUp()
			must(t, m.CloseWithoutAWrite())
			m.sh(ddLogs("*.log"))
			m.rebooted().open().expectEvidence(0, replica.Behind)
		})
	}
}

// An image that is mounted lacks what the kernel has yet to write. Unasked, that writes a file only after 30 s.
func TestTheLastingCounterReachesItsDiskSoonAfterACommit(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.sh("mkfs.ext4 -V; truncate -s 4M state.img; mkfs.ext4 -q state.img; mkdir state")
	state := filepath.Join(m.base, "state")
	if out, err := exec.Command("mount", "-o", "loop", state+".img", state).CombinedOutput(); err != nil {
		t.Skipf("cannot mount an image: %v %s", err, out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "-l", state).Run() })
	m.opts.StateDirs = []string{state}
	defer m.open().stop()
	read := func(pattern string) []byte {
		paths, _ := filepath.Glob(pattern)
		content, err := os.ReadFile(paths[0])
		must(t, err)
		return content
	}
	before := read(state + "/*.last")
	m.decide(10, 11)
	for end := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if now := read(state + "/*.last"); !bytes.Equal(now, before) && bytes.Contains(read(state+".img"), now) {
			return
		} else if time.Now().After(end) {
			t.Fatal("the lasting counter is only in memory")
		}
	}
}
