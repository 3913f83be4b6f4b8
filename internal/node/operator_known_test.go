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

// To node 2 this looks like the shutdown of a whole cluster that has one dead machine.
func TestKnownIssueANodeThatDrainsItselfBesideADrainedOneStopsAGroup(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		restart := func(slot string) error {
			w.stop(2)
			w.start(2)
			time.Sleep(history.Settling + history.Patience)
			if got := w.do(0, propose(slot, "key", "value")); got.Outcome != node.Won {
				return errors.New("a majority is up, and refuses: " + got.Reason)
			}
			return nil
		}
		w.decide(0, "slot/", 10)
		w.stop(4)
		w.stopDrained(false, 3)
		plain := restart("plain")
		w.start(3) // since node 2 has forgotten the drain
		w.ready(3)
		w.stopDrained(false, 3)
		if err := errors.Join(plain, w.members[2].Upkeep().DrainSelf(false)); err != nil {
			t.Fatal(err)
		}
		broken := restart("drained")
		w.start(3, 4)
		w.challenge(2, "slot/", 10)
		known.Issue(t, broken)
	})
}

// Until the nodes start again, this is TestNodesThatDrainThemselvesTogetherParkBesideTwoDeadOnes, where they must park.
func TestKnownIssueNodesThatDrainThemselvesTogetherStopAGroup(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		w.decide(0, "slot/", 10)
		w.stop(1, 2, 3, 4)
		w.start(1, 2)
		w.decidesOnceSettled(0)
		w.stopTogether(1, 2)
		w.start(1, 2)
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
