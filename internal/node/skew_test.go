package node_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
)

func TestProposalsFromClocksThatDifferAreNotCopiedAgain(t *testing.T) {
	heavy.Skip(t)
	onLongWires(t, 3, 1, 20*time.Millisecond, func(t *testing.T, w *wired) {
		const rate, settling, measured = 600, 20 * time.Second, 20 * time.Second
		skews, proposal := []time.Duration{0, 2 * time.Hour, -10 * time.Minute, -9 * time.Second}, values(10)
		copied := func() (sum int64) {
			for _, m := range w.members {
				sum += int64(m.Replicas().Status().Copied)
			}
			return sum
		}
		defer w.offer(rate, settling+measured, w.all(), func(i int) node.Request {
			req := proposal(i)
			req.Proposal.At = uint64(time.Now().Add(skews[i%len(skews)]).UnixMilli())
			return req
		})()
		time.Sleep(settling)
		before := copied()
		time.Sleep(measured)
		if count := copied() - before; count > 20 {
			t.Errorf("the replicas copied %d records, and had missed none", count)
		}
	})
}
