package upgrade

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
)

// inMemory returns a disk that holds the data of node b, all of it synced.
func (c *cluster) inMemory() *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, disk, c.path("b/data"), "/data", vfs.CloneSync)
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
		fmt.Fprintf(&text, "%+v %q\n", header, s.Group(id).Summary("", true))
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
		outages := map[string]*vfs.MemFS{} // by the directory that has the counter as it was then
		want := c.contents(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
			mu.Lock()
			defer mu.Unlock()
			for unsynced := 0; unsynced <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && err == nil; unsynced += 50 {
				counters := c.path(fmt.Sprint("counter-", len(outages)))
				err = os.CopyFS(counters, os.DirFS(c.path("b/counter")))
				outages[counters] = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsynced, RNG: random})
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
