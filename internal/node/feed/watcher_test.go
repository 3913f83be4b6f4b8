package feed

import (
	"context"
	"iter"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// endless is a cluster whose old decisions never end.
type endless struct{ oneVote }

func (endless) List(_ context.Context, _ uint32, _, after string) (page Listing, _ error) {
	last, _ := strconv.Atoi(after)
	for i := range 100 {
		page.Next = strconv.Itoa(last + 1 + i)
		page.Decisions = append(page.Decisions, replica.Entry{Slot: page.Next})
	}
	return page, nil
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestWatchersThatCatchUpShareTheMemoryForNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := oneVote{resolve: func(string) (Listing, error) { return Listing{}, nil }}
		f, before := c.start(t), liveBytes()
		f.cluster = endless{c}
		var stops []func()
		for range 50 {
			updates, _ := f.Watch(t.Context(), Query{})
			next, stop := iter.Pull(updates)
			stops = append(stops, stop)
			for given := 0; given < 33_000; {
				u, _ := next()
				given += len(u.Decisions)
			}
		}
		if taken := liveBytes() - before; taken > 48<<20 {
			t.Errorf("50 watchers take %d MiB", taken>>20)
		}
		for _, stop := range stops {
			stop()
		}
		if synctest.Wait(); f.setBytes.Load() != 0 {
			t.Errorf("%d bytes stay charged after the watchers have left", f.setBytes.Load())
		}
	})
}
