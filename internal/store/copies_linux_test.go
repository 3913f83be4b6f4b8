package store_test

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
)

// machine is a node on the real file system, with its data in live/data and a synced rollback counter in live/counter.
type machine struct {
	*node
	t    *testing.T
	base string
}

func newMachine(t *testing.T, base string) *machine {
	m := &machine{node: newNodeIn(t, filepath.Join(base, "live/counter")), t: t, base: base}
	m.opts.Dir, m.opts.SyncCounter, m.wrap = filepath.Join(base, "live/data"), true, func(vfs.FS) vfs.FS { return vfs.Default }
	m.open().join(0)
	m.decide(0, 10)
	if !m.TellsCopies() {
		t.Skip("the file system of the temporary directory cannot tell copies")
	}
	return m
}

// sh runs a script in the machine's directory, at a later tick of the file system's clock than what came before.
func (m *machine) sh(script string) {
	m.t.Helper()
	time.Sleep(20 * time.Millisecond)
	if _, err := exec.LookPath(strings.Fields(script)[0]); err != nil {
		m.t.Skip(err)
	}
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = m.base
	if out, err := cmd.CombinedOutput(); err != nil {
		m.t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

// backUp copies the files of the running store, once they are at rest.
func (m *machine) backUp() {
	m.sh("env true; until rm -rf backup && cp -a live backup && diff -r live backup; do sleep 0.1; done")
}

func TestAStoreThatIsRestoredWithItsCounterIsBehind(t *testing.T) {
	heavy.Skip(t)
	for _, restore := range []string{
		"rm -r live; cp -a backup live", // which ext4 gives the same inode numbers, as a rule
		"rm -r live; mv backup live",
		"cp -a backup/. live",
		"cp -r backup/. live",
		"cp -a backup/counter backup/data live; chmod -R u+w live",
		"tar -cf backup.tar -C backup .; tar -xf backup.tar -C live",
		"tar -cf backup.tar -C backup .; tar --overwrite -xf backup.tar -C live",
		"rsync -ac --delete backup/ live",
		"rsync -ac --inplace --delete backup/ live",
		"rsync -ac --inplace backup/ live",
		"rsync -aI --inplace backup/ live",
		"rsync -rI --inplace backup/ live",
	} {
		for _, restarted := range []bool{false, true} {
			t.Run(fmt.Sprint(restore, ", restarted since the backup: ", restarted), func(t *testing.T) {
				t.Parallel()
				m := newMachine(t, t.TempDir())
				m.backUp()
				if restarted {
					m.stop()
					m.open()
				}
				m.decide(10, 11)
				must(t, m.CloseAsIfKilled())
				m.sh(restore)
				m.open().expectEvidence(0, replica.Behind)
				m.stop()
				m.open().expectEvidence(0, replica.Behind)

				m.join(0)
				m.stop()
				m.open().expectEvidence(0, replica.Current)
			})
		}
	}
}

// writeOver restores the files that differ, with no trace but the times of the writes.
const writeOver = `env true; cd backup; find . -type f | while read -r f; do 
	cmp -s $f ../live/$f || case $f in */SEAL-*) dd if=$f of=../live/$f conv=notrunc ;; *) cp $f ../live/$f ;; esac
done; cd ..`

func TestAfterAKillNoRestoreInPlacePasses(t *testing.T) {
	const chown = "; chown -R $(id -u) live"
	for _, restore := range []string{
		"rsync -ac --inplace --delete backup/ live" + chown,
		"rsync -ac --inplace backup/ live" + chown,
		"rsync -aI --inplace backup/ live" + chown,
		"rsync -rc --inplace --delete backup/ live",
		"cp -a backup/. live" + chown,
		"rsync -ac --inplace --delete --exclude 'SEAL-*' backup/ live" + chown,
	} {
		t.Run(restore, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, t.TempDir())
			if !store.TruncatingFreesReserve(t.TempDir()) {
				t.Skip("this file system is left to the name of the progress file")
			}
			m.backUp()
			m.decide(10, 11)
			must(t, m.CloseAsIfKilled())
			m.sh(restore)
			m.open().expectEvidence(0, replica.Behind)
			m.expectOneSeal()
		})
	}
}

func TestABackupThatIsSomeSecondsOldShowsHoweverItIsWrittenOverTheFiles(t *testing.T) {
	for name, restore := range map[string]string{"dd": writeOver, "cp": "cp -a backup/. live", "rsync": "rsync -ac --inplace --delete backup/ live"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newMachine(t, t.TempDir())
				m.backUp()
				time.Sleep(10 * time.Second) // so that the next commit itself renames the progress file
				m.decide(10, 11)
				must(t, m.CloseAsIfKilled())
				m.sh(restore + "; chown -R $(id -u) live")
				m.open().expectEvidence(0, replica.Behind)
				m.expectOneSeal()
			})
		})
	}
}

// Nothing tells such a write from the store's own.
func TestAFreshBackupThatIsWrittenOverTheFilesByteForByteIsLeftToTheLastingCounter(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.opts.StateDirs = []string{t.TempDir()}
	m.open()
	m.backUp()
	m.decide(10, 11)
	must(t, m.CloseAsIfKilled())
	m.sh(writeOver)
	m.open().expectEvidence(0, replica.Behind)
}

func TestAfterACleanStopNoRestoreInPlacePasses(t *testing.T) {
	for _, restore := range []string{
		"cp -a backup/. live",
		"rsync -rc --inplace --delete backup/ live",
		"rsync -ac --inplace --delete backup/ live; chown -R $(id -u) live",
		"rsync -ac --inplace backup/ live; chown -R $(id -u) live",
	} {
		t.Run(restore, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, t.TempDir())
			m.backUp()
			m.decide(10, 11)
			m.stop()
			m.sh(restore)
			m.open().expectEvidence(0, replica.Behind)
			m.expectOneSeal()
		})
	}
}

func (m *machine) expectOneSeal() {
	m.t.Helper()
	if seals, _ := filepath.Glob(m.opts.Dir + "/*/SEAL-*"); len(seals) != 2 { // with its progress file
		m.t.Errorf("the seals are %v", seals)
	}
}

func TestAStoreFromBeforeSealsIsToldFromItsBackups(t *testing.T) {
	const chown = "chown -R $(id -u) live"
	for script, want := range map[string]replica.Standing{
		"true":                                      replica.Current,
		chown:                                       replica.Current,
		"chmod -R g+rwX live":                       replica.Current,
		"mv live other; ln -s other live":           replica.Current,
		"cp -al live links; rm -r links":            replica.Current,
		"mv live old; cp -r old live":               replica.Behind,
		"cp -r live old; cp -r old/. live":          replica.Behind,
		"mv live old; cp -a old live":               replica.Behind,
		"mv live old; cp -a old live; " + chown:     replica.Behind,
		"tar -cf old live; rm -r live; tar -xf old": replica.Behind,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, t.TempDir())
			if !store.TellsBirths(m.opts.Dir) {
				t.Skip("the file system keeps no times of birth")
			}
			must(t, m.CloseAsFormat4(false))
			m.sh(script)
			m.open().expectEvidence(0, want)
		})
	}
}

func TestAStoreThatWasMovedAndThenRanWithoutSealsIsNoCopy(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.sh("mv live old; cp -a old live")
	m.open().join(0)
	must(t, m.CloseAsFormat4(false))
	m.sh("chown -R $(id -u) live")
	m.open().expectEvidence(0, replica.Current)
}

// Each start has a new rollback counter, as after a reboot.
func TestAnOriginalIsBehindOnceItsCopyHasVotedInAnotherDirectory(t *testing.T) {
	heavy.Skip(t)
	m := newMachine(t, t.TempDir())
	m.opts.StateDirs = []string{t.TempDir()}
	openIn := func(dir string) *node {
		m.stop()
		m.opts.Dir, m.opts.CounterDir = filepath.Join(m.base, dir), t.TempDir()
		return m.open()
	}
	openIn("live/data").stop()
	m.sh("mv live/data first; cp -a first second")
	openIn("first").expectEvidence(0, replica.Unknown)
	openIn("second").expectEvidence(0, replica.Behind)
	openIn("first").expectEvidence(0, replica.Unknown)
	openIn("second").join(0)
	openIn("second").expectEvidence(0, replica.Unknown)
	openIn("first").expectEvidence(0, replica.Behind)
	openIn("second").expectEvidence(0, replica.Unknown)
	openIn("empty").join(0)
	openIn("second").expectEvidence(0, replica.Behind)
}

func TestALastingCounterThatWasLeftBehindSaysNothingAgainstADirectoryThatWasRenamed(t *testing.T) {
	m := newMachine(t, t.TempDir())
	home, shared := t.TempDir(), t.TempDir()
	openIn := func(dir string, stateDirs ...string) *node {
		m.opts.Dir, m.opts.StateDirs = filepath.Join(m.base, dir), stateDirs
		return m.open()
	}
	m.stop()
	openIn("live/data", home, shared).stop()
	m.sh("mv live/data moved")
	openIn("moved", shared).expectEvidence(0, replica.Current)
	m.stop()
	openIn("moved", home, shared).expectEvidence(0, replica.Current)
}

func TestACopyThatLacksNothingIsBehindAndKeepsItsRecords(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.sh("cp -a live twin")
	original := m.opts
	m.opts.Dir, m.opts.CounterDir = filepath.Join(m.base, "twin/data"), filepath.Join(m.base, "twin/counter")
	m.open().expectEvidence(0, replica.Behind)
	m.expectDecided(0, 10)
	if m.HasDamagedFiles() {
		t.Error("a sound copy has files set aside")
	}
	m.stop()
	m.opts = original
	m.open().expectEvidence(0, replica.Current)
}

func TestWhatIsDoneToTheOriginalDoesNotMakeItACopy(t *testing.T) {
	heavy.Skip(t)
	scripts := []string{
		"true",
		"mv live/data live/other; ln -s other live/data",
		"chown -R $(id -u):$(id -g) live",
		"chmod -R g+rwX live",
		"chmod -R g+w live; chmod -R g-w live",
		"find live -name '*.log' -exec chmod 0604 {} +",
		"cp -a live backup",
		"cp -al live links; rm -r links",
		"tar --atime-preserve -cf backup.tar live",
	}
	if os.Geteuid() == 0 {
		scripts = append(scripts, "chown -R 7400:7400 live")
	}
	for _, script := range scripts {
		for _, killed := range []bool{false, true} {
			t.Run(fmt.Sprint(script, ", killed: ", killed), func(t *testing.T) {
				t.Parallel()
				m := newMachine(t, t.TempDir())
				stop := m.stop
				if killed {
					stop = func() { must(t, m.CloseAsIfKilled()) }
				}
				for i := 10; i < 12; i++ {
					stop()
					if i == 10 {
						m.sh(script)
					}
					m.open().expectEvidence(0, replica.Current)
					stop()
					m.open().expectEvidence(0, replica.Current) // with no commit between
					m.decide(i, i+1)
					m.OutwaitProgressName()
				}
				m.expectOneSeal()
			})
		}
	}
}

func TestAFileSystemThatCannotTellCopiesIsReported(t *testing.T) {
	var log strings.Builder
	n := newNodeIn(t, t.TempDir())
	n.opts.Logger = slog.New(slog.NewTextHandler(&log, nil))
	if n.open().stop(); !strings.Contains(log.String(), "cannot tell files from their copies") {
		t.Errorf("the log is:\n%s", &log)
	}
}

// onVolume returns a machine whose data and rollback counter are on a mounted image, first.img. That takes root.
func onVolume(t *testing.T, mkfs string) *machine {
	m := &machine{t: t, base: t.TempDir()}
	m.sh(mkfs + " -V; truncate -s 400M first.img; " + mkfs + " -q first.img; mkdir live")
	live := filepath.Join(m.base, "live")
	if out, err := exec.Command("mount", "-o", "loop", filepath.Join(m.base, "first.img"), live).CombinedOutput(); err != nil {
		t.Skipf("cannot mount an image: %v %s", err, out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "-l", live).Run() })
	return newMachine(t, m.base)
}

func TestAVolumeThatIsRestoredAsANewDeviceIsBehindAndOneThatIsMountedAgainIsNot(t *testing.T) {
	for _, mkfs := range []string{"mkfs.ext4", "mkfs.xfs", "mkfs.btrfs"} {
		t.Run(mkfs, func(t *testing.T) {
			m := onVolume(t, mkfs)
			must(t, m.CloseAsIfKilled())
			m.sh("umount live; cp first.img second.img; mv first.img renamed.img; mount -o loop renamed.img live; chown -R 1:1 live")
			m.open().expectEvidence(0, replica.Current)
			m.decide(10, 11)
			m.stop()
			m.sh("umount live; mount -o loop second.img live")
			m.open().expectEvidence(0, replica.Behind)
		})
	}
}

// A copy that shares its blocks with the original makes the original's next write a copy on write.
func TestABackupLeavesTheOriginalCurrentAndIsBehindWhenWrittenOverIt(t *testing.T) {
	for _, mkfs := range []string{"mkfs.ext4", "mkfs.xfs", "mkfs.btrfs"} {
		t.Run(mkfs, func(t *testing.T) {
			m := onVolume(t, mkfs)
			m.sh("cp -a --reflink=auto live/data live/twin")
			m.decide(10, 11)
			must(t, m.CloseAsIfKilled())
			m.sh("umount live; mount -o loop first.img live; chown -R 1:1 live")
			m.open().expectEvidence(0, replica.Current)
			m.backUp()
			m.decide(11, 12)
			if !store.TruncatingFreesReserve(filepath.Join(m.base, "live")) {
				t.Log("only the name shows it")
				m.OutwaitProgressName()
			}
			must(t, m.CloseAsIfKilled())
			m.sh("rsync -ac --inplace backup/ live; chown -R 2:2 live")
			m.open().expectEvidence(0, replica.Behind)
		})
	}
}

func TestASnapshotOfBtrfsIsBehind(t *testing.T) {
	m := onVolume(t, "mkfs.btrfs")
	must(t, m.CloseAsIfKilled())
	m.sh("btrfs subvolume snapshot live live/old; umount live; mount -o loop first.img live; chown -R 1:1 live")
	m.open().expectEvidence(0, replica.Current)
	m.decide(10, 11)
	m.stop()
	m.sh("umount live; mount -o loop,subvol=old first.img live")
	m.open().expectEvidence(0, replica.Behind)
}
