package node_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/node"
)

// While one node reads nothing, the others' rounds pile up on their links to it. The winners' values must follow them there.
func TestAHiccupCostsNoLoserItsAnswer(t *testing.T) {
	t.Parallel()
	onWires(t, 6, 7, func(t *testing.T, w *wired) {
		const size, hiccup, lasting = 1 << 10, 400 * time.Millisecond, 700 * time.Millisecond
		decided, others := values(size), []int{0, 1, 2, 3, 4}
		w.offer(100, time.Second, w.all(), decided)()
		time.AfterFunc(200*time.Millisecond, func() { w.silence(others, []int{5}, hiccup) })
		load := w.offer(5000, lasting, others, values(size))
		losers := w.offer(140, lasting, []int{5}, func(i int) node.Request { return propose(decided(i).Slot, "rival", "late") })
		if load, losers := load(), losers(); load.shed+losers.shed+load.failed+losers.failed > 0 {
			t.Errorf("at that node, %v; at the others, %v", losers, load)
		}
	})
}
