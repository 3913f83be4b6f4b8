//go:build known

package node_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueLargeCallsOnFullLinksKeepSmallOnesFromASmallNode(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	refused := 0
	onWires(t, 3, 7, func(_ *testing.T, w *wired) {
		w.limit(20 * mbit)
		large, small := w.offer(100, 4*time.Second, w.all(), values(largest)), w.offer(10, 4*time.Second, w.all(), values(1))
		large()
		got := small()
		refused = got.shed + got.failed
	})
	var broken error
	if refused > 0 {
		broken = fmt.Errorf("%d of 40 small calls were refused", refused)
	}
	known.Race(t, broken, known.AtMost("small calls refused", refused, 20))
}
