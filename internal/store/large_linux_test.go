package store_test

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// randomSlot is the i-th slot of a large store: a random name of 40 bytes, a key of 16 and a value of 34.
func randomSlot(i int) (group int, e replica.Entry) {
	var random rand.PCG
	random.Seed(uint64(i), uint64(i)*0x9e3779b97f4a7c15)
	var noise [72]byte
	for at := 0; at < len(noise); at += 8 {
		binary.LittleEndian.PutUint64(noise[at:], random.Uint64())
	}
	var room [90]byte
	all := string(append(hex.AppendEncode(append(room[:0], "payment/"...), noise[:16]), noise[16:66]...))
	return int(random.Uint64() % benchGroups), replica.Entry{
		Slot: all[:40], Record: paxos.Decision(paxos.Proposal{Key: all[40:56], Value: all[56:], At: 1_700_000_000_000}),
	}
}

// largeStore holds the slots from randomSlot(0) on.
type largeStore struct {
	*benchStore
	records int
	writes  [benchGroups][]replica.Write
}

func (s *largeStore) commit() {
	var updates []store.Update
	for id, w := range s.writes {
		if len(w) > 0 {
			updates, s.writes[id] = append(updates, store.Update{Group: s.groups[id], Batch: replica.Batch{Writes: w}}), w[:0]
		}
	}
	must(s.b, s.Commit(updates))
}

// fill adds decisions with no look-up and no vote.
func (s *largeStore) fill(upTo int) {
	for s.records < upTo {
		for end := min(upTo, s.records+5000); s.records < end; s.records++ {
			id, e := randomSlot(s.records)
			s.writes[id] = append(s.writes[id], replica.Write{Slot: e.Slot, Now: e.Record})
		}
		s.commit()
	}
}

// decide does as a replica does: a look-up, a vote, another look-up and the decision, 200 slots at a time.
func (s *largeStore) decide(count int) {
	for end := s.records + count; s.records < end; s.records += 200 {
		for _, decided := range []bool{false, true} {
			for i := range 200 {
				id, e := randomSlot(s.records + i)
				if !decided {
					e.Record, _ = paxos.Record{}.Accept(paxos.Ballot{Round: 1, Boot: 1}, e.Record.Proposal)
				}
				was, err := s.groups[id].Record(e.Slot)
				if err != nil {
					s.b.Fatal(err)
				}
				s.writes[id] = append(s.writes[id], replica.Write{Slot: e.Slot, Was: was, Now: e.Record})
			}
			s.commit()
		}
	}
}

// lookUp checks the answer for some random slots, which are stored ones if first is 0.
func (s *largeStore) lookUp(count, first int) {
	for range count {
		id, e := randomSlot(first + rand.IntN(s.records))
		if got, err := s.groups[id].Record(e.Slot); err != nil || (got == e.Record) != (first == 0) {
			s.b.Fatalf("%s has %v: %v", e.Slot, got, err)
		}
	}
}

func (s *largeStore) merge() {
	s.AwaitCheckpoint()
	must(s.b, s.MergeTables())
}

// retire returns once the span has been erased, at the usual pace.
func (s *largeStore) retire(span seal.Span) {
	for _, g := range s.groups {
		must(s.b, s.Commit([]store.Update{marking(g, seal.Retired, span)}))
	}
	for s.Erasing() {
		time.Sleep(10 * time.Millisecond)
	}
}

// uncache does nothing on a file system in memory.
func (s *largeStore) uncache() {
	paths, _ := filepath.Glob(filepath.Join(s.opts.Dir, "*", "*.sst"))
	for _, path := range paths {
		if file, err := vfs.Default.Open(path); err == nil {
			failstop.DropCached(file)
			must(s.b, file.Close())
		}
	}
}

// measure prints what some work takes in all, and for each of count things.
func (s *largeStore) measure(name string, count int, work func()) {
	was, before, used, start := s.Store, s.TableStats(), processorTime(s.b), time.Now()
	if work(); s.Store != was {
		before.Reads, before.WrittenBytes = 0, 0
	}
	took, after, n := time.Since(start), s.TableStats(), float64(count)
	fmt.Printf("  %-22s %8.3f s; each of %9d: %7.2f µs, %7.2f µs of processor, %.3f reads, %4.0f bytes of tables written; %+d MB\n", name, took.Seconds(), count,
		float64(took)/1e3/n, float64(processorTime(s.b)-used)/1e3/n, float64(after.Reads-before.Reads)/n, float64(after.WrittenBytes-before.WrittenBytes)/n, (after.Bytes-before.Bytes)/1e6)
}

// BenchmarkLargeStore grows one store, and prints its costs at each size up to -records. It is meant for -benchtime 1x.
// TMPDIR needs 100 bytes a record.
func BenchmarkLargeStore(b *testing.B) {
	s := &largeStore{benchStore: newBenchStore(b)}
	for size := 0; s.records < *benchRecords; size = min(max(10_000_000, 10*size), *benchRecords) {
		fmt.Printf("\n%d records\n", size)
		if size > s.records {
			s.measure("add, with merges", size-s.records, func() { s.fill(size); s.merge() })
		}
		s.measure("decide, with merges", 1e6, func() { s.decide(1e6); s.merge() })
		s.measure("look up a new slot", 1e6, func() { s.lookUp(1e6, s.records) })
		s.measure("look up a stored slot", 1e5, func() { s.lookUp(1e5, 0) })
		self, err := procfs.Self()
		status, unread := self.NewStatus()
		must(b, errors.Join(err, unread))
		stats := s.TableStats()
		fmt.Printf("  %d runs, %d files; a record takes %.1f bytes of disk and %.2f of memory; %d MiB resident, %d at most\n", stats.Runs, stats.Files,
			float64(stats.Bytes)/float64(stats.Records), float64(stats.MemoryBytes)/float64(stats.Records), status.VmRSS>>20, status.VmHWM>>20)
		s.measure("restart, uncached", 1, func() {
			must(b, s.Close())
			s.uncache()
			start := time.Now()
			s.open()
			opened := time.Since(start)
			for s.TableStats().Unfiltered > 0 {
				time.Sleep(time.Millisecond)
			}
			fmt.Printf("  open after %v, with all filters after %v\n", opened, time.Since(start))
		})
		s.measure("new slot, uncached", 1e5, func() { s.lookUp(1e5, s.records) })
		s.measure("stored slot, uncached", 5000, func() { s.lookUp(5000, 0) })
	}
	s.measure("scrub", s.records, func() { must(b, s.Scrub(b.Context(), 0)) })
	for _, bound := range []string{"payment/4", "payment/f"} {
		s.measure("retire up to "+bound, s.records, func() { s.retire(seal.Before("payment/", bound)) })
	}
	s.measure("discard a group", int(s.groups[0].Count()), func() { must(b, s.groups[0].Discard()); s.merge() })
}
