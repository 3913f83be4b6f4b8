package store_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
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
	heavy.Skip(t)
	m := newMachine(t, t.TempDir())
	m.shAndAwaitCommit("chmod u+w live/data/*/a.log")
	must(t, m.CloseAsIfKilled())
	m.rebooted().open().expectEvidence(0, replica.Unknown)
}

func TestLogsThatAreTouchedAreNoCopyUnlessPowerWasLost(t *testing.T) {
	m := newMachine(t, t.TempDir())
	for _, touch := range []string{"chmod u+w $logs", "chown $(id -u) $logs", "mkdir links; ln $logs links; rm -r links"} {
		t.Log(touch)
		script := "env true; logs='live/data/*/*.log'; " + touch
		m.sh(script)
		m.AcceptChanges()
		must(t, m.CloseAsIfKilled())
		m.rebooted().open().expectEvidence(0, replica.Unknown)
		m.stop()
		m.sh(script)
		m.rebooted().open().expectEvidence(0, replica.Unknown)
		if m.join(0); store.KeepsTruncationMarks(m.base) {
			must(t, m.CloseWithoutAWrite())
			m.sh(script)
			m.open().expectEvidence(0, replica.Current)
		}
	}
}

func TestTheTimesOfTheLogsShowARestoreThatTruncatesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		also  string
		after func(*machine)
	}{
		"without the counter":              {"", func(m *machine) { m.rebooted() }},
		"with the counter, after a reboot": {"counter/*", func(m *machine) { store.Reboot(m.t) }},
		"with the progress file too":       {"counter/* data/*/SEAL-*.at-*", func(*machine) {}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newMachine(t, t.TempDir())
				m.losePowerAfterABackup()
				m.sh("env true; cd backup; for f in data/*/*.log " + c.also + "; do dd if=$f of=../live/$f conv=notrunc; touch -r $f ../live/$f; done")
				c.after(m)
				m.open().expectEvidence(0, replica.Behind)
			})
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

const replaceDisk = `btrfs version; truncate -s 400M second.img; new=$(losetup -f --show second.img); trap "losetup -d $new" EXIT
	btrfs replace start -B 1 $new live`

// nearlyFull has too little room for a store to open.
type nearlyFull struct {
	vfs.FS
	full *atomic.Bool
}

func (d nearlyFull) Unwrap() vfs.FS { return d.FS }

func (d nearlyFull) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{AvailBytes: 2 << 20, TotalBytes: 10 << 30}, nil
	}
	return d.FS.GetDiskUsage(path)
}

// onAVolumeThatMayFill returns a stopped machine.
func onAVolumeThatMayFill(t *testing.T) (*machine, *atomic.Bool) {
	m, full := onVolume(t, "mkfs.btrfs"), new(atomic.Bool)
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, m.base, 0, unix.STATX_MNT_ID_UNIQUE, &stat) != nil || stat.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		t.Skip("this kernel does not tell mounts apart")
	}
	m.stop()
	m.wrap = func(vfs.FS) vfs.FS { return nearlyFull{vfs.Default, full} }
	return m, full
}

func TestADiskThatIsReplacedWhileItIsFullIsNoCopy(t *testing.T) {
	for name, c := range map[string]struct {
		running, waiting string
		want             replica.Standing
	}{
		"under a running store": {replaceDisk, "true", replica.Current},
		"while a start waits":   {"true", replaceDisk, replica.Current},
		"by a copy":             {"true", "umount live; cp first.img copy.img; mount -o loop copy.img live", replica.Behind},
	} {
		t.Run(name, func(t *testing.T) {
			m, full := onAVolumeThatMayFill(t)
			m.open()
			full.Store(true)
			m.sh(c.running)
			m.stop()
			if err := m.tryOpen(); !errors.Is(err, store.ErrFull) {
				t.Fatalf("a start on a full disk: %v", err)
			}
			m.sh(c.waiting)
			full.Store(false)
			m.open().expectEvidence(0, c.want)
		})
	}
}

func TestAFullDiskThatWasReplacedIsNoCopyAfterARebootAndItsCopyIs(t *testing.T) {
	for image, want := range map[string]replica.Standing{"second.img": replica.Unknown, "copy.img": replica.Behind} {
		t.Run(image, func(t *testing.T) {
			m, full := onAVolumeThatMayFill(t)
			m.opts.StateDirs, m.opts.SyncCounter = []string{t.TempDir()}, false
			m.open().stop()
			full.Store(true)
			for _, script := range []string{replaceDisk, "rm -r live/counter; umount live; cp second.img copy.img; mount -o loop " + image + " live", "true"} {
				if err := m.tryOpen(); !errors.Is(err, store.ErrFull) {
					t.Fatalf("a start on a full disk: %v", err)
				}
				m.sh(script)
			}
			full.Store(false)
			store.Reboot(t)
			m.open().expectEvidence(0, want)
		})
	}
}

func TestADiskThatIsReplacedUnderARunningStoreIsNoCopyAndItsCopyIs(t *testing.T) {
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed: ", killed), func(t *testing.T) {
			m := onVolume(t, "mkfs.btrfs")
			if killed {
				m.shAndAwaitCommit(replaceDisk)
				must(t, m.CloseAsIfKilled())
			} else {
				m.sh(replaceDisk)
				m.stop()
			}
			m.open().expectEvidence(0, replica.Current)
			m.stop()
			m.sh("umount live; cp second.img third.img; mount -o loop third.img live")
			m.open().expectEvidence(0, replica.Behind)
		})
	}
}
