package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/wal"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// onTruncationMarks runs a test in which the progress file keeps its name, if the file system shows every truncation.
func onTruncationMarks(t *testing.T, test func(*machine)) {
	if !store.KeepsTruncationMarks(t.TempDir()) || !store.TruncatingFreesReserve(t.TempDir()) {
		t.Skip("the file system of the temporary directory does not show that a log was truncated")
	}
	synctest.Test(t, func(t *testing.T) { test(newMachine(t, t.TempDir())) })
}

// losePowerAfterABackup leaves a store that differs from its backup only in one commit of a log, and in its rollback counter.
func (m *machine) losePowerAfterABackup() {
	m.backUp()
	m.decide(10, 11)
	m.sh("cp -a live last")
	must(m.t, m.CloseWithoutAWrite())
	m.sh("diff -r last/data live/data; cd backup; for f in data/*/SEAL-*.at-*; do dd if=$f of=../live/$f conv=notrunc; done; sleep 0.02")
}

// rebooted takes the rollback counter away.
func (m *machine) rebooted() *machine {
	m.opts.CounterDir = m.t.TempDir()
	return m
}

// reopenWith puts faults between the store and the real disk.
func (m *machine) reopenWith(fault errorfs.InjectorFunc) {
	m.stop()
	m.wrap = func(vfs.FS) vfs.FS { return pebblefs.Inject(vfs.Default, fault) }
	m.open()
}

const copyLogs = "cp backup/data/*/*.log live/data/store-*/"

func TestLogsThatAreWrittenOverAfterALossOfPowerAreACopyWhateverTheirTimes(t *testing.T) {
	heavy.Skip(t)
	const chown = "chown -R $(id -u) live"
	for script, want := range map[string]replica.Standing{
		"true":   replica.Unknown,
		chown:    replica.Unknown,
		copyLogs: replica.Behind,
		"cp -p backup/data/*/*.log live/data/store-*/; " + chown:                                           replica.Behind,
		"rsync -ac --inplace --delete backup/ live; " + chown:                                              replica.Behind,
		"rsync -rc --inplace --no-whole-file backup/ live":                                                 replica.Behind,
		"tar -cf logs.tar backup/data/*/*.log; tar --overwrite -xmf logs.tar -C live --strip-components 1": replica.Behind,
		"env true; cd backup; for f in data/*/*.log; do cmp -s $f ../live/$f || cat $f >../live/$f; done":  replica.Behind,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			onTruncationMarks(t, func(m *machine) {
				m.losePowerAfterABackup()
				m.sh(script)
				m.rebooted().open().expectEvidence(0, want)
			})
		})
	}
}

func TestAStartThatFailsDoesNotHideThatTheLogsWereWrittenOver(t *testing.T) {
	onTruncationMarks(t, func(m *machine) {
		var failing atomic.Bool
		m.reopenWith(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "MANIFEST") {
				return syscall.EMFILE
			}
			return nil
		})
		m.losePowerAfterABackup()
		m.sh(copyLogs)
		if failing.Store(true); m.rebooted().tryOpen() == nil {
			m.t.Fatal("the start did not fail")
		}
		failing.Store(false)
		m.open().expectEvidence(0, replica.Behind)
	})
}

// retireNearlyAll has the eraser shorten the logs.
func (m *machine) retireNearlyAll(before func()) {
	m.voteBulky(0, 16_000)
	before()
	m.mark(seal.Retired, seal.Prefix("orders/0"), 0)
}

func TestALogThatAnErasureHasShortenedStillShowsARestore(t *testing.T) {
	for _, log := range wal.Names {
		onTruncationMarks(t, func(m *machine) {
			m.retireNearlyAll(func() {})
			m.awaitErasure()
			m.backUp()
			must(m.t, m.CloseWithoutAWrite())
			m.sh("cp backup/data/*/" + log + " live/data/store-*/")
			m.rebooted().open().expectEvidence(0, replica.Behind)
		})
	}
}

func TestACrashAsAnErasureShortensALogLeavesNoCopy(t *testing.T) {
	onTruncationMarks(t, func(m *machine) {
		var long atomic.Value
		m.reopenWith(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && filepath.Base(op.Path) == long.Load() {
				m.Crash() // only the truncation is followed by a full sync
			}
			return nil
		})
		m.retireNearlyAll(func() { long.Store(m.longestLog().Name()) })
		before := m.longestLog()
		m.t.Log("the store stopped:", <-m.Failed())
		m.stop()
		if now := m.longestLog(); now.Name() == before.Name() && now.Size() >= before.Size() {
			m.t.Fatal("the log was not shortened")
		}
		m.wrap = func(vfs.FS) vfs.FS { return vfs.Default }
		m.open().expectEvidence(0, replica.Current)
	})
}

func (m *machine) longestLog() (longest os.FileInfo) {
	paths, _ := filepath.Glob(m.opts.Dir + "/*/*.log")
	for _, path := range paths {
		info, err := os.Stat(path)
		if must(m.t, err); longest == nil || info.Size() > longest.Size() {
			longest = info
		}
	}
	return longest
}

func TestALogThatFindsNoRoomToGrowIsNoCopy(t *testing.T) {
	for _, mkfs := range []string{"mkfs.ext4", "mkfs.xfs"} {
		t.Run(mkfs, func(t *testing.T) {
			m := onVolume(t, mkfs)
			m.reopenWith(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpGetDiskUsage {
					return errors.ErrUnsupported // as if the disk filled just after each look
				}
				return nil
			})
			m.sh("fallocate -l $(($(stat -f -c '%a * %S' live) - 4000000)) live/filler; cat /dev/zero >live/rest || true")
			if err := m.SetMeta("large", make([]byte, 8<<20)); !errors.Is(err, store.ErrFull) {
				t.Fatalf("a commit on a full disk: %v", err)
			}
			m.stop()
			m.sh("rm live/filler; sync -f live")
			m.open().expectEvidence(0, replica.Current)
		})
	}
}

// A copy of a mounted image lacks what the kernel has yet to write.
func TestTripwiresOutlastALossOfPower(t *testing.T) {
	heavy.Skip(t)
	for mkfs, check := range map[string]string{"mkfs.ext4": "e2fsck -fy", "mkfs.xfs": "xfs_repair -f", "mkfs.btrfs": "btrfs check"} {
		t.Run(mkfs, func(t *testing.T) {
			m := onVolume(t, mkfs)
			m.voteBulky(0, 2000)
			m.sh("cp first.img lost.img")
			must(t, m.CloseWithoutAWrite())
			m.sh("umount live; cp lost.img first.img; mount -o loop first.img live; umount live; " + check + " first.img; mount -o loop first.img live")
			m.open().expectEvidence(0, replica.Current)
			must(t, m.CloseWithoutAWrite())
			m.backUp()
			m.sh(copyLogs)
			m.open().expectEvidence(0, replica.Behind)
		})
	}
}
