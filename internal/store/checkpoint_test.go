package store_test

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestCheckpointsGrowOnlyWhileSmallWritesComeFastAndOnlySoFar(t *testing.T) {
	for _, c := range []struct {
		pause         time.Duration
		memory        int64
		writes, bytes int // of each commit, which weighs 4 KiB
		want          int
	}{{0, 0, 32, 72, 1}, {200 * time.Millisecond, 0, 32, 72, 3}, {0, 32 << 12, 32, 72, 2}, {0, 0, 1, 4000, 3}} {
		synctest.Test(t, func(t *testing.T) {
			n := newNodeIn(t, t.TempDir())
			n.opts.FilterMemory = c.memory
			n.open().DivideCheckpoints(256)
			for commit := range 56 {
				entries := make([]replica.Entry, c.writes)
				for i := range entries {
					entries[i] = replica.Entry{Slot: fmt.Sprint(commit, "/", i), Record: paxos.Decision(paxos.Proposal{Value: strings.Repeat("v", c.bytes)})}
				}
				n.merge(0, entries...)
				time.Sleep(c.pause)
				n.AwaitCheckpoint()
			}
			if n.Runs() != c.want {
				t.Errorf("%+v: 56 commits make %d checkpoints", c, n.Runs())
			}
		})
	}
}

func TestNodesThatTakeTheSameFastWritesDoNotCheckpointTogether(t *testing.T) {
	began := map[int]uint32{} // the node whose second checkpoint came with each commit
	for node := range uint32(5) {
		synctest.Test(t, func(t *testing.T) {
			n := newNodeIn(t, t.TempDir())
			n.opts.Node = node
			n.open().DivideCheckpoints(256)
			commit := 0
			for ; n.Runs() < 2; commit++ {
				entries := make([]replica.Entry, 32)
				for i := range entries {
					entries[i] = replica.Entry{Slot: fmt.Sprint(commit, "/", i), Record: paxos.Decision(paxos.Proposal{Value: strings.Repeat("v", 72)})}
				}
				n.merge(0, entries...)
				time.Sleep(80 * time.Millisecond)
				n.AwaitCheckpoint()
			}
			if other, taken := began[commit]; taken {
				t.Errorf("nodes %d and %d both began one after commit %d", other, node, commit)
			}
			began[commit] = node
		})
	}
}

func TestUnderAFloodACheckpointTakesMostOfTheTimeUntilTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNodeIn(t, t.TempDir())
		n.opts.Node = 0
		n.open().DivideCheckpoints(16)
		const next = 192 // commits of 16 KiB until a checkpoint is due
		commit := 0
		for ; n.Runs() < 2; commit++ {
			entries := make([]replica.Entry, 128)
			for i := range entries {
				entries[i] = replica.Entry{Slot: fmt.Sprintf("%03d%03d", commit, i), Record: paxos.Decision(paxos.Proposal{Value: strings.Repeat("v", 68)})}
			}
			n.merge(0, entries...)
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		if took := commit - 2*next; took < next/2 || took >= next {
			t.Errorf("the second checkpoint took %d commits, and the third is due after %d", took, next)
		}
	})
}

// Beside busy programs, a checkpoint that went on yielding took so long that commits waited for it for seconds.
func TestACheckpointYieldsOnlyUntilTheNextIsDue(t *testing.T) {
	const pauses = 200
	n := newNode(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var turns atomic.Int64 // of a rival for the processor
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; runtime.Gosched() {
			turns.Add(1)
		}
	}()
	yields := func(percent int64) bool {
		pause, yielded := n.PauseOfACheckpoint(percent), 0
		for range pauses {
			before := turns.Load()
			if pause(); turns.Load() > before {
				yielded++
			}
		}
		return yielded > pauses/2
	}
	if !yields(90) {
		t.Error("a checkpoint that is behind keeps the processor")
	}
	if yields(100) {
		t.Error("a checkpoint that holds up the next gives the processor away")
	}
}
