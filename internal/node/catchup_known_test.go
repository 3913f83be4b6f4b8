//go:build known

package node_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The group writes over 3 MB in each round trip of node 2. At a fifth of that rate the node is ready in time.
func TestKnownIssueAGroupThatWritesOver2MiBInARoundTripOutrunsACatchUp(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.cards[2].delay.Store(int64(300 * time.Millisecond))
		ended := w.offer(200, 12*time.Second, []int{0, 1}, values(64_000))
		time.Sleep(time.Second)
		w.stop(2)
		w.reboot(2)
		time.Sleep(time.Second)
		w.start(2)
		time.Sleep(9 * time.Second)
		broken := w.members[2].Replicas().Ready()
		ended()
		w.ready(2)
		known.Issue(t, broken)
	})
}
