//go:build known

package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

// To node 2 this looks like the shutdown of a whole cluster, after which any one machine may stay dead.
func TestKnownIssueANodeThatDrainsItselfBesideTwoDrainedOnesStopsAGroup(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		w.decide(0, "slot/", 10)
		w.stopDrained(false, 4, 3, 2)
		w.start(2)
		time.Sleep(history.Settling + history.Patience)
		var broken error
		if got := w.do(0, propose("drained", "key", "value")); got.Outcome != node.Won {
			broken = errors.New("a majority is up, and refuses: " + got.Reason)
		}
		w.start(3, 4)
		w.challenge(2, "slot/", 10)
		known.Issue(t, broken)
	})
}
