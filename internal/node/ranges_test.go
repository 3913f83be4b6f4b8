package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/changelog"
)

// loseChangeLog restarts a node without its change log.
func (w *wired) loseChangeLog(t *testing.T, i int) {
	w.stop(i)
	disk := w.members[i].disk
	var walk func(dir string)
	walk = func(dir string) {
		names, _ := disk.List(dir) // a file has none
		for _, name := range names {
			if path := disk.PathJoin(dir, name); !strings.HasSuffix(name, changelog.Suffix) {
				walk(path)
			} else if err := disk.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	walk("/")
	w.start(i)
}

func TestANodeThatOutlastsTheChangeLogsFetchesOnlyWhatItMissed(t *testing.T) {
	heavy.Skip(t)
	for _, rebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted=", rebooted), func(t *testing.T) {
			t.Parallel()
			onWires(t, 3, 1, func(t *testing.T, w *wired) {
				const held, missed = 6000, 2500
				w.decide(0, "s", held)
				time.Sleep(10 * time.Second)
				if w.stop(2); rebooted {
					w.reboot(2)
				}
				for i := range 5 {
					w.decide(0, fmt.Sprint("s", i+1, "7/"), missed/5)
				}
				w.loseChangeLog(t, 0)
				w.loseChangeLog(t, 1)
				w.start(2)
				if w.ready(2); rebooted && w.recordsAt(2) != held+missed {
					t.Errorf("it votes with %d records", w.recordsAt(2))
				}
				time.Sleep(10 * time.Second)
				if w.recordsAt(2) != held+missed || w.copied(w.all()...) > missed*3/2 {
					t.Errorf("it holds %d records, and the nodes have copied %d", w.recordsAt(2), w.copied(w.all()...))
				}
			})
		})
	}
}

// load gives a stopped node a table of decisions in each group, so that no change log names them.
func (w *wired) load(i, count int, holds func(n int) bool) {
	m := w.members[i]
	s, err := store.Open(store.Options{
		Dir: "/data", Cluster: w.layout.Cluster, Node: uint32(i + 1), NodeName: fmt.Sprint("n", i), FS: m.fs, CounterDir: m.counterDir,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		w.t.Fatal(err)
	}
	var tables []*store.Table
	for group := range uint32(len(w.layout.Groups)) {
		tables = append(tables, s.Group(group).NewTable(0, "", func() {}))
	}
	for n := 0; n < count && err == nil; n++ {
		if slot := fmt.Sprintf("s/%08d", n); holds(n) {
			err = tables[w.layout.GroupOf(slot)].Append([]byte(slot), paxos.Decision(paxos.Proposal{Key: "first", Value: slot}).Append(nil))
		}
	}
	for _, table := range tables {
		err = errors.Join(err, table.Sync(), table.Ingest())
		table.Close()
	}
	if err = errors.Join(err, s.Close()); err != nil {
		w.t.Fatal(err)
	}
}

// returnToSlowReads starts a rebooted node that lacks one record in a hundred. From then on, each node calls wait before it reads a file.
func (w *wired) returnToSlowReads(count int, wait func(node int)) {
	w.stop(w.all()...)
	var slow atomic.Bool
	for i := range w.members {
		w.load(i, count, func(n int) bool { return i < 2 || n%100 > 0 })
		w.beforeEachCall(i, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && slow.Load() {
				wait(i)
			}
			return nil
		})
	}
	w.start(0, 1)
	w.ready(0, 1)
	w.reboot(2)
	w.start(2)
	slow.Store(true)
}

// A range takes each end longer to read than the caller waits for its page, and the first has too many differences.
func TestAScanByRangesEndsOnSlowDisks(t *testing.T) {
	t.Parallel()
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		const count = 40_000
		mended := make(chan struct{})
		defer close(mended)
		w.returnToSlowReads(count, func(int) {
			select {
			case <-mended:
			case <-time.After(250 * time.Millisecond):
			}
		})
		if w.ready(2); w.recordsAt(2) != count || w.copied(2) > 3*count/100 {
			t.Errorf("it votes with %d records, and has copied %d", w.recordsAt(2), w.copied(2))
		}
	})
}

func TestASourceThatIsLateComparesARepeatedPullOnlyOnce(t *testing.T) {
	t.Parallel()
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		const count = 40_000
		mended := make(chan struct{})
		var reads [3]atomic.Int32
		w.returnToSlowReads(count, func(node int) {
			if reads[node].Add(1); node < 2 {
				<-mended
			}
		})
		time.Sleep(20 * time.Second)
		if most := max(reads[0].Load(), reads[1].Load()); most == 0 || most > 3 { // the scrub and the probe of the disk read too
			t.Errorf("%d reads wait for one disk", most)
		}
		close(mended)
		if w.ready(2); w.recordsAt(2) != count {
			t.Errorf("it votes with %d records", w.recordsAt(2))
		}
	})
}
