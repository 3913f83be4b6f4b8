package store_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// busyMachine has ten decisions in a table, and ten more in its log.
func busyMachine(t *testing.T) *machine {
	m := newMachine(t, t.TempDir())
	m.stop()
	m.open().decide(10, 20)
	return m
}

func (m *machine) expectWholeAfterARestart() {
	m.t.Helper()
	m.open().expectEvidence(0, replica.Current)
	if m.expectDecided(0, 20); m.HasDamagedFiles() {
		m.t.Error("files were set aside")
	}
}

func (m *machine) awaitFailure(want error) {
	m.t.Helper()
	select {
	case err := <-m.Failed():
		if !errors.Is(err, want) {
			m.t.Fatalf("the store fails with %v, want %v", err, want)
		}
	case <-time.After(30 * time.Second):
		m.t.Fatal("the store has noticed nothing")
	}
}

func TestAStoreWhosePathLeadsElsewhereConfirmsNothingAndWritesNothingThere(t *testing.T) {
	for name, c := range map[string]struct {
		away, back string
		want       error
	}{
		"swapped":          {"mv live/data own; cp -a other live/data", "diff -r other live/data; rm -r live/data; mv own live/data", store.ErrDisplaced},
		"linked elsewhere": {"mv live/data own; cp -a other there; ln -s ../there live/data", "diff -r other there; rm live/data; mv own live/data", store.ErrDisplaced},
		"database swapped": {"mkdir own; mv live/data/store-* own; cp -a other/store-* live/data", "diff -r other live/data; rm -r live/data/store-*; mv own/* live/data", store.ErrDisplaced},
		"renamed":          {"mv live/data own", "test ! -e live/data; mv own live/data", store.ErrAbsent},
		"detached":         {"mv live/data own; mkdir live/data", "rmdir live/data; mv own live/data", store.ErrAbsent},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := busyMachine(t)
			m.sh("cp -a live/data other; " + c.away)
			if err := m.tryDecide(20, 21); !errors.Is(err, c.want) {
				t.Fatalf("a commit gives %v, want %v", err, c.want)
			}
			m.awaitFailure(c.want)
			m.stop()
			if m.opts.Reopening = true; c.want == store.ErrAbsent {
				if err := m.tryOpen(); !errors.Is(err, store.ErrAbsent) {
					t.Fatalf("opening it again gives %v", err)
				}
			}
			m.sh(c.back)
			m.expectWholeAfterARestart()
		})
	}
}

func TestNoCommitIsConfirmedIntoALogThatIsGone(t *testing.T) {
	for _, script := range []string{"rm *.log", "truncate -s 0 *.log", "for f in *.log; do mv $f $f.1; touch $f; done"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			m := busyMachine(t)
			m.sh("env true; cd live/data/store-*; " + script)
			if err := m.tryDecide(20, 21); !errors.Is(err, store.ErrDisplaced) {
				t.Fatalf("a commit gives %v", err)
			}
			m.stop()
			m.expectWholeAfterARestart()
		})
	}
}

func TestAnIdleStoreNoticesDeletedFilesAndSavesWhatItHolds(t *testing.T) {
	for _, files := range []string{"a.log", "b.log", "MANIFEST", "*.sst", "SEAL-*", "*"} {
		for name, wait := range map[string]bool{files + " while it runs": true, files + " just before it stops": false} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				m := busyMachine(t)
				if m.sh("rm live/data/store-*/" + files); wait {
					m.awaitFailure(store.ErrDisplaced)
				}
				m.stop()
				m.expectWholeAfterARestart()
			})
		}
	}
}

func TestAStoreLeavesAnothersFilesAloneThatAreMovedIntoItsDirectory(t *testing.T) {
	m, other := busyMachine(t), busyMachine(t)
	other.stop()
	m.sh("mv " + other.opts.Dir + "/store-*/* live/data/store-*; cp -a live/data/store-* before")
	m.stop()
	m.sh("diff -r -x 'SEAL-*' before live/data/store-*; grep -q " + decision(19).Slot + " live/data/damaged-1.*/a.log")
}

func TestARunningStoreNoticesEmptiedFilesAndWritesThemAnew(t *testing.T) {
	for _, files := range []string{"MANIFEST", "SEAL-*", "SEAL-*.at-*"} {
		t.Run(files, func(t *testing.T) {
			t.Parallel()
			m := busyMachine(t)
			m.sh("truncate -s 0 live/data/store-*/" + files)
			m.awaitFailure(store.ErrDisplaced)
			m.stop()
			m.expectWholeAfterARestart()
		})
	}
}

func TestAStartNamesAnEmptiedFileAndDeletesNoTable(t *testing.T) {
	for files, cause := range map[string]string{"MANIFEST": "missing or empty", "SEAL-*": "was emptied", "*.sst": "has 0 bytes"} {
		t.Run(files, func(t *testing.T) {
			m := busyMachine(t)
			m.stop()
			var log strings.Builder
			m.opts.Logger = slog.New(slog.NewTextHandler(&log, nil))
			m.sh("env true; cd live/data/store-*; ls *.sst >../../tables; truncate -s 0 " + files)
			m.open().expectEvidence(0, replica.Behind)
			if m.stop(); !strings.Contains(log.String(), cause) {
				t.Errorf("the log is:\n%s", &log)
			}
			m.sh("env true; for table in $(cat live/tables); do ls live/data/*/$table; done")
		})
	}
}

func TestARunningStoreNoticesAnEmptiedFileThatIsEmptyNoLonger(t *testing.T) {
	for _, script := range []string{"truncate -s 0 live/data/store-*/SEAL-*.at-*", "env echo | tee live/data/store-*/SEAL-*"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			if !store.TruncatingFreesReserve(t.TempDir()) {
				t.Skip("this file system reserves no space")
			}
			m := busyMachine(t)
			m.BeforeProgressIsNoted(func() { m.sh(script) })
			m.awaitFailure(store.ErrDisplaced)
			m.stop()
			m.expectWholeAfterARestart()
		})
	}
}
