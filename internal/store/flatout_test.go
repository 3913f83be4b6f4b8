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
// all the background work that it causes. Each commit holds 200 votes and 200
// decisions of earlier ones. It is meant for -benchtime 2000000x.
//
// Between its steps it sweeps the processor's cache, as a node's sockets do. That time is not counted.
func BenchmarkFlatOut(b *testing.B) {
	s := newBenchStore(b)
	const perCommit, lag = 200, 2
	var writes [benchGroups][]replica.Write
	var updates []store.Update
	var uncounted, recalling, committing time.Duration
	timed := func(total *time.Duration, step func()) {
		began := time.Now()
		step()
		*total += time.Since(began)
	}
	other := make([]byte, 1<<20)
	before := processorTime(b)
	for first := 0; first < b.N; first += perCommit {
		timed(&uncounted, func() {
			for i := 0; i < len(other); i += 64 {
				other[i]++
			}
			for i := first; i < first+perCommit; i++ {
				id, e := batchJob(i)
				vote, _ := paxos.Record{}.Accept(paxos.Ballot{Round: 1, Boot: 1}, e.Record.Proposal)
				if writes[id] = append(writes[id], replica.Write{Slot: e.Slot, Now: vote}); i >= lag*perCommit {
					id, e = batchJob(i - lag*perCommit)
					writes[id] = append(writes[id], replica.Write{Slot: e.Slot, Now: e.Record})
				}
			}
		})
		updates = updates[:0]
		timed(&recalling, func() {
			for id, w := range writes {
				for i := range w {
					var known bool
					if w[i].Was, known = s.groups[id].Recall(w[i].Slot); !known {
						var err error
						w[i].Was, err = s.groups[id].Record(w[i].Slot)
						must(b, err)
					}
				}
				if len(w) > 0 {
					updates, writes[id] = append(updates, store.Update{Group: s.groups[id], Batch: replica.Batch{Writes: w}}), w[:0]
				}
			}
		})
		timed(&committing, func() { must(b, s.Commit(updates)) })
	}
	s.AwaitCheckpoint()
	must(b, s.MergeTables())
	b.ReportMetric(float64(processorTime(b)-before-uncounted)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(recalling)/float64(b.N), "recall-ns/op")
	b.ReportMetric(float64(committing)/float64(b.N), "commit-ns/op")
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
