package node_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnOrderHoldsMemoryOnceInANode(t *testing.T) {
	heavy.Skip(t)
	const nodes, groups, orders = 3, 100, 100
	onWires(t, nodes, groups, func(t *testing.T, w *wired) {
		var before int64
		for i := range 2 * orders {
			if i == orders {
				before = liveBytes()
			}
			w.carry(0, orderFor(fmt.Sprint("day/", i, "/"), true))
		}
		each := (liveBytes() - before) / orders / nodes
		if t.Logf("with %d groups, each order holds %d bytes in each node", groups, each); each > 10<<10 {
			t.Fail()
		}
		w.stop(w.all()...)
		w.start(w.all()...)
		time.Sleep(time.Second)
		w.expectStage("day/150/slot", seal.Retired)
		w.expectStage("day/200/slot", seal.Open)
	})
}
