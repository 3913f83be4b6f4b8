package store_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

var benchRecords = flag.Int("records", 500_000, "size of the full store in benchmarks")

const benchGroups = 200

// benchStore is a store on the real disk.
type benchStore struct {
	*store.Store
	b      *testing.B
	opts   store.Options
	groups [benchGroups]*store.Group
}

func newBenchStore(b *testing.B) *benchStore {
	s := &benchStore{b: b, opts: store.Options{Dir: b.TempDir(), Node: 1, Logger: slog.New(slog.DiscardHandler)}}
	s.opts.CounterDir = b.TempDir()
	if inMemory, err := os.MkdirTemp("/dev/shm", "counters"); err == nil { // like the default
		s.opts.CounterDir = inMemory
		b.Cleanup(func() { must(b, os.RemoveAll(inMemory)) })
	}
	s.open()
	b.Cleanup(func() { must(b, s.Close()) })
	return s
}

func (s *benchStore) open() {
	var err error
	s.Store, err = store.Open(s.opts)
	must(s.b, err)
	for id := range s.groups {
		s.groups[id] = s.Group(uint32(id))
	}
}

// payment is the i-th slot of a benchmark: a name of 41 bytes in no order, and
// a key and a value that cannot be compressed.
func payment(i int) (group int, e replica.Entry) {
	rng := rand.New(rand.NewPCG(uint64(i), 1))
	var noise [16 + 64]byte
	for i := range noise {
		noise[i] = byte(rng.Uint32())
	}
	return i % benchGroups, replica.Entry{
		Slot:   fmt.Sprintf("payments/%016x%016x", rng.Uint64(), rng.Uint64()),
		Record: paxos.Decision(paxos.Proposal{Key: string(noise[:16]), Value: string(noise[16:])}),
	}
}

const paymentBytes = 41 + 16 + 64

func (s *benchStore) fill(records int) {
	for from := 0; from < records; from += 5000 {
		updates := make([]store.Update, benchGroups)
		for i := from; i < from+5000; i++ {
			id, e := payment(i)
			updates[id].Group = s.groups[id]
			updates[id].Batch.Writes = append(updates[id].Batch.Writes, replica.Write{Slot: e.Slot, Now: e.Record})
		}
		must(s.b, s.Commit(updates))
	}
}

func (s *benchStore) bytesOf(suffix string) (total int64) {
	must(s.b, filepath.WalkDir(s.opts.Dir, func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(path, suffix) {
			total += info.Size()
		}
		return nil
	}))
	return total
}

func BenchmarkEmptyStore(b *testing.B) {
	s := newBenchStore(b)
	b.Run("Idle", func(b *testing.B) { reportHeap(b) })
	b.Run("Peak", func(b *testing.B) { benchmarkPeak(b, s, 0) })
}

// BenchmarkFullStore is meant for -benchtime 1x.
func BenchmarkFullStore(b *testing.B) {
	s, records := newBenchStore(b), *benchRecords
	s.fill(records)
	b.Run("Reopen", func(b *testing.B) {
		must(b, s.Close())
		b.ResetTimer()
		s.open()
	})
	b.Run("Peak", func(b *testing.B) { benchmarkPeak(b, s, records) })
	b.Run("Size", func(b *testing.B) {
		b.ReportMetric(float64(s.bytesOf(".sst"))/float64(records+peakDecisions)-paymentBytes, "extra-B/record")
	})
	b.Run("LookUpMissing", func(b *testing.B) { benchmarkLookUp(b, s, 2*records+peakDecisions, records) })
	b.Run("LookUpCold", func(b *testing.B) { benchmarkLookUp(b, s, 0, records) })
	b.Run("Memory", func(b *testing.B) { reportHeap(b) })
	b.Run("CopyToWipedNode", func(b *testing.B) { benchmarkCopy(b, s, newBenchStore(b)) })
	b.Run("Scrub", func(b *testing.B) { must(b, s.Scrub(b.Context(), 0)) })
	b.Run("Salvage", func(b *testing.B) {
		must(b, s.Close())
		manifests, _ := filepath.Glob(filepath.Join(s.opts.Dir, "*", "MANIFEST"))
		must(b, os.Remove(slices.Max(manifests)))
		s.open()
		b.ResetTimer()
		must(b, s.Salvage(func(uint32, []replica.Entry) error { return nil }))
	})
}

func reportHeap(b *testing.B) {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapInuse)/(1<<20), "heap-MiB")
}

func reportWaits(b *testing.B, name string, waits []time.Duration) {
	slices.Sort(waits)
	for _, percent := range []float64{50, 99, 99.9, 100} {
		wait := waits[int(float64(len(waits)-1)*percent/100)]
		b.ReportMetric(float64(wait)/float64(time.Microsecond), fmt.Sprintf("%s-p%v-µs", name, percent))
	}
}

const (
	peakRate      = 3000
	peakDecisions = 30 * peakRate
)

// benchmarkPeak does what a replica does at the peak rate: it looks a new slot
// up and votes, and with the next commit looks it up again and marks it decided.
// A vote's wait counts from when it was due, so a stall delays all behind it.
func benchmarkPeak(b *testing.B, s *benchStore, first int) {
	var waits, lookUps []time.Duration
	write := func(i int, decided bool) store.Update {
		id, e := payment(first + i)
		if !decided {
			e.Record, _ = paxos.Record{}.Accept(paxos.Ballot{Round: 1, Boot: 1}, e.Record.Proposal)
		}
		began := time.Now()
		was, err := s.groups[id].Record(e.Slot)
		lookUps = append(lookUps, time.Since(began))
		must(b, err)
		return store.Update{Group: s.groups[id], Batch: replica.Batch{Writes: []replica.Write{{Slot: e.Slot, Was: was, Now: e.Record}}}}
	}
	start := time.Now()
	due := func(i int) time.Time { return start.Add(time.Duration(i) * time.Second / peakRate) }
	for decided, voted := 0, 0; voted < peakDecisions; {
		for time.Now().Before(due(voted)) { // a timer would be up to a millisecond late
			runtime.Gosched()
		}
		var updates []store.Update
		for ; decided < voted; decided++ {
			updates = append(updates, write(decided, true))
		}
		for now := time.Now(); voted < peakDecisions && !now.Before(due(voted)); voted++ {
			updates = append(updates, write(voted, false))
		}
		must(b, s.Commit(updates))
		for i := decided; i < voted; i++ {
			waits = append(waits, time.Since(due(i)))
		}
	}
	reportWaits(b, "vote", waits)
	reportWaits(b, "look-up", lookUps)
}

func benchmarkLookUp(b *testing.B, s *benchStore, first, among int) {
	waits := make([]time.Duration, 200_000)
	for i := range waits {
		id, e := payment(first + rand.IntN(among))
		began := time.Now()
		_, err := s.groups[id].Record(e.Slot)
		waits[i] = time.Since(began)
		must(b, err)
	}
	reportWaits(b, "look-up", waits)
}

// benchmarkCopy pulls all groups at once, a page of each to a commit.
func benchmarkCopy(b *testing.B, from, to *benchStore) {
	var pages [benchGroups]replica.Changes
	b.ResetTimer()
	for slices.ContainsFunc(pages[:], func(p replica.Changes) bool { return !p.End }) {
		updates := make([]store.Update, benchGroups)
		errs := make([]error, benchGroups)
		var wg sync.WaitGroup
		for id, g := range to.groups {
			wg.Go(func() {
				if pages[id], errs[id] = from.groups[id].Changes(pages[id].Next, g.Summary(pages[id].Next, false), false); errs[id] == nil {
					updates[id], errs[id] = merging(g, pages[id].Entries)
				}
			})
		}
		wg.Wait()
		must(b, errors.Join(errs...))
		must(b, to.Commit(updates))
	}
}
