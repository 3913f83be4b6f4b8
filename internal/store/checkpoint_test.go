package store_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

func TestCheckpointsGrowOnlyWhileWritesComeFastAndOnlySoFar(t *testing.T) {
	for pause, want := range map[time.Duration]int{0: 1, 200 * time.Millisecond: 3} {
		synctest.Test(t, func(t *testing.T) {
			n, record := newNode(t), paxos.Decision(paxos.Proposal{Value: strings.Repeat("v", 1<<20)})
			for i := range 56 {
				e := decision(i)
				e.Record = record
				n.merge(0, e)
				time.Sleep(pause)
			}
			if n.AwaitCheckpoint(); n.Runs() != want {
				t.Errorf("56 commits of 1 MiB, %v apart, make %d checkpoints, want %d", pause, n.Runs(), want)
			}
		})
	}
}
