package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// atOnce runs a script so that the store does not look half-way.
func (m *machine) atOnce(script string) { m.BeforeProgressIsNoted(func() { m.sh(script) }) }

func TestAStoreWhoseDirectoryIsDeletedWholeIsSaved(t *testing.T) {
	for _, script := range []string{"rm -r live/data", "rm -r live/data/*", "rm -r live/data/store-*", "rm -r live/data; mkdir live/data"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			m := busyMachine(t)
			must(t, m.Checkpoint()) // so that the manifest and a table are newer than the start
			m.decide(20, 30)
			m.atOnce(script)
			if err := m.tryDecide(30, 31); !errors.Is(err, store.ErrDisplaced) {
				t.Fatalf("a commit gives %v", err)
			}
			m.stop()
			m.expectWholeAfterARestart()
			m.expectDecided(0, 30)
		})
	}
}

func TestAStoreThatIsDeletedDuringACheckpointIsSaved(t *testing.T) {
	for _, c := range []struct {
		file, deleted string
		kind          errorfs.OpKind
	}{
		{".sst", "", errorfs.OpCreate},
		{".sst", "", errorfs.OpFileWrite},
		{"MANIFEST.next", "", errorfs.OpFileWrite},
		{"MANIFEST.next", "/store-*/*", errorfs.OpFileWrite},
	} {
		t.Run(c.file+c.deleted, func(t *testing.T) {
			t.Parallel()
			var armed atomic.Bool
			m := newMachine(t, t.TempDir())
			m.stop()
			m.wrap = func(vfs.FS) vfs.FS {
				return pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
					if op.Kind == c.kind && strings.HasSuffix(op.Path, c.file) && armed.Swap(false) {
						paths, _ := filepath.Glob(m.opts.Dir + c.deleted)
						for _, path := range paths {
							err = errors.Join(err, os.RemoveAll(path))
						}
					}
					return err
				}))
			}
			m.open().decide(10, 20)
			armed.Store(true)
			if err := m.Checkpoint(); !errors.Is(err, store.ErrDisplaced) {
				t.Errorf("the checkpoint gives %v", err)
			}
			m.stop()
			m.open().expectEvidence(0, replica.Current)
			m.expectDecided(0, 20)
		})
	}
}

func TestADeletedStoreThatLacksACommitIsSavedOnlyForARecovery(t *testing.T) {
	m := busyMachine(t)
	m.sh("mkdir old; cp live/data/store-*/*.log old")
	m.decide(20, 21)
	m.atOnce("cp old/* live/data/store-*; rm -r live/data")
	m.stop()
	m.sh("grep -q " + decision(19).Slot + " live/data/damaged-1.*/a.log; rm -r live/counter")
	m.open().expectEvidence(0, replica.Behind)
}

func TestADeletedStoreIsSavedBesideAnotherThatHasItsPlace(t *testing.T) {
	m := busyMachine(t)
	m.backUp()
	m.decide(20, 21)
	m.atOnce("rm -r live/data; cp -a backup/data live")
	m.stop()
	m.sh("diff -r backup/data/store-* live/data/store-*; grep -q " + decision(20).Slot + " live/data/damaged-1.*/a.log")
	m.open().expectEvidence(0, replica.Behind)
}

func TestADeletedStoreWaitsElsewhereIfItsDirectoryCannotBeMadeAgain(t *testing.T) {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.opts.StateDirs = []string{filepath.Join(m.base, "state")}
	m.open().decide(10, 20)
	m.atOnce("rm -r live/data; touch live/data")
	m.stop()
	m.sh("test ! -s live/data; rm live/data; mkdir live/data")
	var advice []string
	for range 2 { // as by a supervisor
		err := m.tryOpen()
		if err == nil {
			t.Fatal("the store starts empty")
		}
		if advice = regexp.MustCompile(`run '(.*)'`).FindStringSubmatch(err.Error()); advice == nil {
			t.Fatal(err)
		}
	}
	m.sh(advice[1])
	m.expectWholeAfterARestart()
}

func TestAStoreThatAnEarlierReleaseSavedElsewhereStillWaits(t *testing.T) {
	for _, save := range []string{"mkdir state/saved.$old; mv $old state/saved.$old", "mkdir volume; mv $old volume; ln -s $PWD/volume state/saved-at.$old"} {
		m := newMachine(t, t.TempDir())
		m.stop()
		m.opts.StateDirs = []string{filepath.Join(m.base, "state")}
		m.open().decide(10, 20)
		m.stop()
		old := store.NewDirectory(m.opts).NameIn(6)
		m.sh("env true; old=" + old + "; mv live/data/store-* $old; " + save)
		if err := m.tryOpen(); err == nil || !strings.Contains(err.Error(), "saved its store") {
			t.Fatalf("after %q, a start gives %v", save, err)
		}
		m.sh("env true; mv $(find state volume -name " + old + ") live/data")
		m.expectWholeAfterARestart()
	}
}

func TestADeletedStoreIsNotSavedBeneathTheMountPointOfItsVolume(t *testing.T) {
	m := onVolume(t, "mkfs.ext4")
	m.atOnce("rm -r live/data; umount -l live")
	m.stop()
	m.sh("test ! -e live/data; mount -o loop first.img live")
}
