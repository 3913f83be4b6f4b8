package store_test

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/vfs"
)

// losePower leaves the volume with what had reached its image.
func (m *machine) losePower(closeStore func()) {
	m.sh("cp first.img lost.img")
	closeStore()
	m.sh("umount live; cp lost.img first.img; mount -o loop first.img live")
}

// losePowerAfterARename leaves the rename in the log of Btrfs, and the file itself in an earlier transaction.
func (m *machine) losePowerAfterARename(stopped bool) {
	m.sh("sync -f live; cd live/data/store-*; touch other; sync .; rm other")
	m.decide(10, 11)
	m.OutwaitProgressName()
	closeStore := func() { must(m.t, m.CloseWithoutAWrite()) }
	if stopped {
		m.stop()
		closeStore = func() {}
	}
	m.sh("dd if=/dev/zero of=live/other count=1 conv=fsync")
	m.losePower(closeStore)
}

func TestALossOfPowerAfterARenameLeavesNoCopy(t *testing.T) {
	for _, mkfs := range []string{"mkfs.ext4", "mkfs.xfs", "mkfs.btrfs"} {
		for state, stopped := range map[string]bool{"running": false, "stopped": true} {
			t.Run(mkfs+", "+state, func(t *testing.T) {
				m := onVolume(t, mkfs)
				m.losePowerAfterARename(stopped)
				m.open().expectEvidence(0, replica.Current)
				m.expectDecided(0, 11)
			})
		}
	}
}

// The backup has the progress file under its latest name, and only the files that differ are restored.
func TestARestoreOnBtrfsShowsThoughTheProgressFileWasRenamed(t *testing.T) {
	m := onVolume(t, "mkfs.btrfs")
	m.OutwaitProgressName()
	m.backUp()
	m.decide(10, 11)
	must(t, m.CloseWithoutAWrite())
	m.sh("env true; cd backup; for f in $(find . -type f); do cmp -s $f ../live/$f || cp $f ../live/$f; done; chown -R 1:1 ../live")
	m.open().expectEvidence(0, replica.Behind)
}

// touch changes only a file's time of change, as Btrfs may when it reserves a block.
func touch(path string) error {
	for {
		var stat syscall.Stat_t
		if err := syscall.Stat(path, &stat); err != nil || stat.Ctim != stat.Mtim {
			return err
		}
		if err := syscall.Chmod(path, stat.Mode); err != nil {
			return err
		}
	}
}

func TestALossOfPowerAfterAnErasureHasLaidATripwireLeavesNoCopy(t *testing.T) {
	for name, recorded := range map[string]bool{"before it is recorded": false, "just after": true} {
		t.Run(name, func(t *testing.T) {
			onTruncationMarks(t, func(m *machine) {
				var long atomic.Value
				var syncs atomic.Int32
				m.reopenWith(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSync && filepath.Base(op.Path) == long.Load() && syncs.Add(1) == 2 { // the first follows the truncation
						if !recorded {
							m.Crash()
						}
						return touch(op.Path)
					}
					if syncs.Load() >= 2 && op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, ".at-") { // which follows a commit
						m.Crash()
					}
					return nil
				})
				m.retireNearlyAll(func() { long.Store(m.longestLog().Name()) })
				m.t.Log("the store stopped:", <-m.Failed())
				m.stop()
				m.wrap = func(vfs.FS) vfs.FS { return vfs.Default }
				m.rebooted().open().expectEvidence(0, replica.Unknown)
			})
		})
	}
}

// When ext4 replays its fast commits, it may bring back a block that an erasure had truncated away.
func TestAnEarlierTripwireThatComesBackNeitherMakesNorHidesACopy(t *testing.T) {
	for restore, want := range map[string]replica.Standing{"true": replica.Unknown, copyLogs: replica.Behind} {
		t.Run(restore, func(t *testing.T) {
			onTruncationMarks(t, func(m *machine) {
				m.losePowerAfterABackup()
				m.sh(restore)
				// A replay sets no time. fallocate may set the two a tick apart, like a restore, and touch makes them equal again.
				m.sh("fallocate -V; for f in live/data/*/*.log; do fallocate --keep-size -o 64GiB -l 1 $f; touch $f; done")
				m.rebooted().open().expectEvidence(0, want)
			})
		})
	}
}
