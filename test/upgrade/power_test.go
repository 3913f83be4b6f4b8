package upgrade

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	_ "github.com/verdict-project/verdict/internal/store/format4/pebbledb"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// inMemory returns a disk that holds the data of node b, all of it synced.
func (c *cluster) inMemory() *pebblefs.Mem {
	disk := pebblefs.NewCrashableMem()
	_, err := pebblefs.Clone(vfs.Default, disk, c.path("b/data"), "/data", pebblefs.CloneSync)
	c.check(err)
	root, err := disk.OpenDir("/")
	c.check(err)
	c.check(root.Sync())
	c.check(root.Close())
	return disk
}

// contents opens the store of node b, scrubs it, and describes every header, and every record of the history.
func (c *cluster) contents(disk vfs.FS, counters string) string {
	layout, err := topology.Load(c.path("cluster.yaml"))
	c.check(err)
	s, err := store.Open(store.Options{
		Dir: "/data", Cluster: layout.Cluster, Node: 2, NodeName: "b", FS: disk,
		CounterDir: counters, SyncCounter: true, Logger: slog.New(slog.DiscardHandler),
	})
	c.check(err)
	c.check(s.Scrub(c.t.Context(), 0))
	var text strings.Builder
	for _, id := range s.Groups() {
		header, evidence := s.Group(id).Saved()
		if evidence != replica.Current || !header.Joined {
			c.t.Fatalf("group %d is %v: %+v", id, evidence, header)
		}
		// A summary describes all the records, and then the ripe ones, whose part names the present second.
		summary, ripe := s.Group(id).Summary("", true), s.Group(id).RipeSummary("", true)
		fmt.Fprintf(&text, "%+v %q\n", header, summary[:len(summary)-len(ripe)])
	}
	for _, a := range c.Answers {
		record, err := s.Group(layout.Locate(a.Slot).Group).Record(a.Slot)
		c.check(err)
		fmt.Fprintf(&text, "%+v\n", record)
	}
	c.check(s.Close())
	return text.String()
}

func TestPowerMayFailAtAnyWriteOfAConversion(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	fixtures, _ := filepath.Glob("testdata/*/killed.zip")
	for _, fixture := range fixtures {
		c := unpack(t, fixture)
		disk, random := c.inMemory(), rand.New(rand.NewPCG(1, 2))
		var mu sync.Mutex
		outages := map[string]*pebblefs.Mem{} // by the directory that has the counter as it was then
		want := c.contents(pebblefs.Inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
			mu.Lock()
			defer mu.Unlock()
			for unsynced := 0; unsynced <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && err == nil; unsynced += 50 {
				counters := c.path(fmt.Sprint("counter-", len(outages)))
				err = os.CopyFS(counters, os.DirFS(c.path("b/counter")))
				outages[counters] = disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: unsynced, RNG: random})
			}
			return err
		})), c.path("b/counter"))
		if !strings.Contains(want, "not-at-c/19") || len(outages) < 30 {
			t.Fatalf("%s has %d outages, and holds:\n%s", fixture, len(outages), want)
		}
		for counters, left := range outages {
			if got := c.contents(left, counters); got != want {
				t.Fatalf("%s, after the outage with %s, holds\n%s\nand not\n%s", fixture, counters, got, want)
			}
		}
	}
}

// stored opens the store of a node that is stopped.
func (c *cluster) stored(name rune) (*store.Store, *topology.Map) {
	layout, err := topology.Load(c.path("cluster.yaml"))
	c.check(err)
	n := string(name)
	s, err := store.Open(store.Options{
		Dir: c.path(n + "/data"), Cluster: layout.Cluster, Node: uint32(1 + name - 'a'), NodeName: n,
		CounterDir: c.path(n + "/counter"), SyncCounter: true, Logger: slog.New(slog.DiscardHandler),
	})
	c.check(err)
	c.t.Cleanup(func() { c.check(s.Close()) })
	return s, layout
}

func TestTheFloorOfAnAcceptedLossIsKeptAndReachesANewDisk(t *testing.T) {
	t.Parallel()
	c := unpack(t, "testdata/d01b7dfa/accepted-loss.zip")
	c.check(os.RemoveAll(c.path("c/data")))
	c.expectWhole()
	c.end(syscall.SIGTERM, "abc")
	for _, name := range "abc" {
		s, layout := c.stored(name)
		for id := range uint32(len(layout.Groups)) {
			if header, _ := s.Group(id).Saved(); header.Floor < 1<<45 {
				t.Errorf("node %c has the floor %d in group %d", name, header.Floor, id)
			}
		}
	}
}

// Two scenes race with the nodes, so a recording could miss the state that it is for.
func TestTheRecordingsHoldAMissedSettlementAndAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	for _, release := range []string{firstRelease, "d01b7dfa"} {
		c := unpack(t, "testdata/"+release+"/conflicts.zip")
		for name, missed := range map[rune]bool{'b': false, 'c': true} {
			s, layout := c.stored(name)
			record, err := s.Group(layout.Locate("settled").Group).Record("settled")
			if c.check(err); record.Dispute == "" || record.Conflicted() != missed {
				t.Errorf("in %s, node %c holds %+v", release, name, record)
			}
		}
		s, _ := unpack(t, "testdata/"+release+"/moving.zip").stored('d')
		if !slices.ContainsFunc(s.Groups(), func(id uint32) bool {
			header, _ := s.Group(id).Saved()
			return header.Epoch[header.Seat].Holder == 4 && !header.Joined
		}) {
			t.Errorf("in %s, node d has no seat that it has claimed and does not vote in yet", release)
		}
	}
}
