package node_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestAppendsOverLongLinksAreNotHedged(t *testing.T) {
	onLongWires(t, 5, 4, 50*time.Millisecond, func(t *testing.T, w *wired) {
		w.offer(50, 2*time.Second, w.all(), values(8))()
		add := func(caller, i int) {
			ctx, cancel := context.WithTimeout(t.Context(), mesh.Deadline)
			defer cancel()
			entry := chain.Entry{Key: fmt.Sprintf("%08d%08d", caller, i), Value: "v"}
			if got, err := w.members[caller%5].Chains().Append(ctx, "invoices", chain.Append{Entry: entry}); got.Outcome != chain.Appended {
				t.Error(got, err)
			}
		}
		add(0, 99) // so that its sequencer knows the chain
		time.Sleep(mesh.Deadline)
		before := w.sum("verdict_chain_hedges_total")
		var callers sync.WaitGroup
		for caller := range 20 {
			callers.Go(func() {
				for i := range 5 {
					add(caller, i)
				}
			})
		}
		if callers.Wait(); w.sum("verdict_chain_hedges_total") > before {
			t.Error(w.sum("verdict_chain_hedges_total")-before, "appends went to a second node")
		}
	})
}

// The backlog takes over a second, which is longer than an append waits for a sequencer that answers nothing.
func TestABacklogOfAppendsStaysWithItsSequencer(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onLongWires(t, 5, 4, 10*time.Millisecond, func(t *testing.T, w *wired) {
		const backlog, perSecond, seconds = 2500, 1000, 5
		var calls sync.WaitGroup
		var failed atomic.Int64
		add := func(i int) {
			ctx, cancel := context.WithTimeout(t.Context(), mesh.Deadline)
			defer cancel()
			if got, _ := w.members[i%5].Chains().Append(ctx, "invoices", chain.Append{Entry: chain.Entry{Key: fmt.Sprintf("%016d", i), Value: "v"}}); got.Outcome != chain.Appended {
				failed.Add(1)
			}
		}
		add(0)
		time.Sleep(mesh.Deadline)
		before := w.sum("verdict_chain_hedges_total")
		for i := 1; i <= backlog+perSecond*seconds; i++ {
			if calls.Go(func() { add(i) }); i > backlog {
				time.Sleep(time.Second / perSecond)
			}
		}
		if calls.Wait(); failed.Load() > 0 || w.sum("verdict_chain_hedges_total") > before {
			t.Errorf("%d appends have failed, and %v went to a second node", failed.Load(), w.sum("verdict_chain_hedges_total")-before)
		}
	})
}
