package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestABookmarkIsRefusedAfterAKillThatFollowsACutAndAShipment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, source := newNode(t), newNode(t)
		source.decide(0, 10)
		for i := range 20 {
			n.merge(0, replica.Entry{Slot: fmt.Sprint("a/", i), Record: decision(i).Record})
		}
		n.mark(seal.Retired, seal.Prefix("a/"), 0)
		bookmark := n.Bookmark()
		must(t, n.CutGroups())
		n.ship(source, "")
		n.crash().open().expectDecided(0, 10)
		if names, err := n.namesSince(0, bookmark); !errors.Is(err, store.ErrLogEnded) {
			t.Errorf("the change log shows %d of 10 shipped decisions, and %v", len(names), err)
		}
	})
}

func TestAnErasureBlanksNoLiveNameOfAGroupThatWasEmptyWhenItBegan(t *testing.T) {
	n := newNode(t)
	n.join(0)
	bookmark := n.Bookmark()
	must(t, n.EraseChangesAround("orders/", func() {
		n.decide(0, 10)
		must(t, n.FlushTables())
	}))
	must(t, n.FlushTables())
	if names, err := n.crash().open().namesSince(0, bookmark); len(names) != 10 {
		t.Errorf("the change log shows %d of 10 decisions, and %v", len(names), err)
	}
}

func TestANodeThatHasDiscardedItsLastSeatKeepsNoRecord(t *testing.T) {
	for _, killed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := newNodeIn(t, t.TempDir())
			var discarding atomic.Bool
			var atSecondCommit *pebblefs.Mem
			commits := 0
			n.wrap = func(disk vfs.FS) vfs.FS {
				return pebblefs.Inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if discarding.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
						if commits++; commits == 2 {
							atSecondCommit = n.backup()
						}
					}
					return nil
				}))
			}
			n.open().join(0)
			n.decide(0, 10)
			discarding.Store(true)
			must(t, n.Group(0).Discard())
			if discarding.Store(false); killed && atSecondCommit != nil {
				n.opts.CounterDir = t.TempDir() // as after a loss of power
				n.swap(atSecondCommit).open()
			}
			time.Sleep(time.Minute)
			n.expectInNoFile(decision(7).Slot, decision(7).Record.Proposal.Value)
		})
	}
}

func TestDamagedFilesHoldWhatIsRetiredUnlessTheirErasureHadEnded(t *testing.T) {
	for _, ended := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n, span := newNode(t), seal.Slot(decision(2).Slot)
			n.decide(0, 5000)
			must(t, n.FlushTables())
			if n.mark(seal.Retired, span, 0); ended {
				n.awaitErasure()
				must(t, n.Checkpoint())
			}
			table := n.largest(".sst")
			n.flip(table, bytes.Index(n.readFile(table), []byte("value4000")), 0)
			time.Sleep(time.Minute)
			if err := n.Scrub(t.Context(), 0); !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("the scrub gives %v", err)
			}
			n.crash().open().mark(seal.Retired, span, 0)
			if n.DamagePredatesRetirement() == ended {
				t.Errorf("the erasure had ended: %v; the files count as holding the record: %v", ended, ended)
			}
		})
	}
}
