//go:build known

package node_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

func TestKnownIssueANodeThatDrainsItselfStopsAGroupThatARestartWouldNot(t *testing.T) {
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
		w.stop(3, 4)
		if err := errors.Join(restart("plain"), w.members[2].Upkeep().DrainSelf()); err != nil {
			t.Fatal(err)
		}
		broken := restart("drained")
		w.start(3, 4)
		w.challenge(2, "slot/", 10)
		known.Issue(t, broken)
	})
}

func TestKnownIssueEachOrderHoldsMemoryInEveryReplica(t *testing.T) {
	const nodes, groups, orders = 3, 100, 100
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	onWires(t, nodes, groups, func(t *testing.T, w *wired) {
		var before int64
		for i := range 2 * orders {
			if i == orders {
				before = live()
			}
			w.carry(0, orderFor(fmt.Sprint("day/", i, "/"), true))
		}
		var broken error
		if each := (live() - before) / orders / nodes; each > 10<<10 {
			broken = fmt.Errorf("with %d groups, each order holds %d bytes in each node", groups, each)
		}
		known.Issue(t, broken)
	})
}
