package store_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

func TestCheckpointsGrowOnlyWhileWritesComeFastAndOnlySoFar(t *testing.T) {
	for _, c := range []struct {
		pause  time.Duration
		memory int64
		want   int
	}{{0, 0, 1}, {200 * time.Millisecond, 0, 3}, {0, 32 << 12, 2}} {
		synctest.Test(t, func(t *testing.T) {
			n, record := newNodeIn(t, t.TempDir()), paxos.Decision(paxos.Proposal{Value: strings.Repeat("v", 1<<12)})
			n.opts.FilterMemory = c.memory
			n.open().DivideCheckpoints(256)
			for i := range 56 {
				e := decision(i)
				e.Record = record
				n.merge(0, e)
				time.Sleep(c.pause)
				n.AwaitCheckpoint()
			}
			if n.Runs() != c.want {
				t.Errorf("%+v: 56 commits of 4 KiB make %d checkpoints", c, n.Runs())
			}
		})
	}
}
