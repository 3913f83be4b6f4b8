//go:build unix

package store_test

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// BenchmarkFlatOut gives the processor time of a decision on one replica, with
// all the background work that it causes. Each commit holds 200 votes and the
// 200 decisions before them. It is meant for -benchtime 2000000x.
func BenchmarkFlatOut(b *testing.B) {
	s := newBenchStore(b)
	const perCommit = 200
	var writes [benchGroups][]replica.Write
	var updates []store.Update
	write := func(i int, decided bool) {
		id, e := batchJob(i)
		if !decided {
			e.Record, _ = paxos.Record{}.Accept(paxos.Ballot{Round: 1, Boot: 1}, e.Record.Proposal)
		}
		was, err := s.groups[id].Record(e.Slot)
		if err != nil {
			b.Fatal(err)
		}
		writes[id] = append(writes[id], replica.Write{Slot: e.Slot, Was: was, Now: e.Record})
	}
	before := processorTime(b)
	for first := 0; first < b.N; first += perCommit {
		for i := max(0, first-perCommit); i < first+perCommit; i++ {
			write(i, i < first)
		}
		updates = updates[:0]
		for id, w := range writes {
			if len(w) > 0 {
				updates, writes[id] = append(updates, store.Update{Group: s.groups[id], Batch: replica.Batch{Writes: w}}), w[:0]
			}
		}
		must(b, s.Commit(updates))
	}
	s.AwaitCheckpoint()
	must(b, s.MergeTables())
	b.ReportMetric(float64(processorTime(b)-before)/float64(b.N), "cpu-ns/op")
}

// batchJob is the i-th of a run of numbered slots. It is cheap to make.
func batchJob(i int) (group int, e replica.Entry) {
	var noise [16 + 32]byte
	x := uint64(i)
	for at := range noise {
		x = x*6364136223846793005 + 1442695040888963407
		noise[at] = byte((x ^ x>>29) * 0xbf58476d1ce4e5b9 >> 56)
	}
	both := string(noise[:])
	return (int(noise[0])<<8 | int(noise[1])) % benchGroups, replica.Entry{
		Slot:   "batch/2025-03-14-" + strconv.Itoa(i),
		Record: paxos.Decision(paxos.Proposal{Key: both[:16], Value: both[16:]}),
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
