package store_test

import (
	"cmp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestACheckpointHoldsNoCopyOfTheSumsOfItsGroups(t *testing.T) {
	heavy.Skip(t)
	const groups = 1000
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var atManifest atomic.Int64
	n := openBeforeEachManifest(t, func() { atManifest.Store(live()) })
	var entries []replica.Entry
	for i := range 130 { // too many to be stored as hashes
		entries = append(entries, decision(i))
	}
	for group := range uint32(groups) {
		n.merge(group, entries...)
	}
	must(t, n.Checkpoint())
	must(t, n.Checkpoint()) // which drops the records from memory
	before := live()
	must(t, n.Checkpoint())
	if each := (atManifest.Load() - before) / groups; each > int64(iblt.EncodedBytes)/2 {
		t.Errorf("a checkpoint holds %d bytes for each group", each)
	}
}

func TestAManifestHasTheSumsOfItsCheckpointThoughWritesAndACutFollow(t *testing.T) {
	for _, retired := range []seal.Span{seal.Prefix("none/"), few, most} {
		var armed atomic.Bool
		reached, resume := make(chan struct{}), make(chan struct{})
		n := openBeforeEachManifest(t, func() {
			if armed.Swap(false) {
				close(reached)
				<-resume
			}
		})
		n.decide(0, 300)
		armed.Store(true)
		must(t, n.BeginFlushingTables())
		<-reached
		n.decide(300, 320)
		n.mark(seal.Retired, retired, 0)
		err, digest := n.CutGroups(), n.Group(0).Digest()
		close(resume)
		n.AwaitCheckpoint()
		must(t, cmp.Or(err, n.crash().open().CutGroups(), n.Scrub(t.Context(), 0)))
		if got := n.Group(0).Digest(); got != digest {
			t.Errorf("with %v retired, the digest was %x, and is %x", retired, digest, got)
		}
	}
}

func openBeforeEachManifest(t *testing.T, do func()) *node {
	n := newNodeIn(t, t.TempDir())
	n.wrap = func(disk vfs.FS) vfs.FS {
		return pebblefs.Inject(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, datadir.ManifestName+failstop.NextSuffix) {
				do()
			}
			return nil
		}))
	}
	return n.open()
}
