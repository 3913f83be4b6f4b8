package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/node"
)

// Callers at the lossy nodes race for the same slots. A link may pass for sound for a moment, but not for most of the time.
func TestALossyMinorityCostsTheMajorityNoAnswer(t *testing.T) {
	for _, c := range []struct{ nodes, size int }{{5, 8}, {5, 1 << 10}, {3, 8}} {
		t.Run(fmt.Sprintf("%d nodes, %d bytes", c.nodes, c.size), func(t *testing.T) {
			t.Parallel()
			onWires(t, c.nodes, 7, func(t *testing.T, w *wired) {
				sound, lossy := w.all()[:c.nodes/2+1], w.all()[c.nodes/2+1:]
				for _, i := range lossy {
					w.cards[i].loss.Store(2)
				}
				w.offer(200, 5*time.Second, sound, values(c.size))()
				const periods = 7
				heldUp := 0
				for range periods {
					proposal := values(c.size)
					defer w.offer(200, 2*time.Second, lossy, func(i int) node.Request { req := proposal(i); req.Direct = true; return req })()
					if got := w.offer(200, 2*time.Second, sound, proposal)(); got.shed+got.failed > 0 {
						t.Error(got)
					} else if got.slow > 0 {
						heldUp++
					}
				}
				if heldUp > periods/2 {
					t.Errorf("in %d of %d periods, calls waited for a stalled link", heldUp, periods)
				}
			})
		})
	}
}
