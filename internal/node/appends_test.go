package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestAppendsOverLongLinksAreNotHedged(t *testing.T) {
	onLongWires(t, 5, 4, 50*time.Millisecond, func(t *testing.T, w *wired) {
		w.offer(50, 2*time.Second, w.all(), values(8))()
		var callers sync.WaitGroup
		for caller := range 20 {
			callers.Go(func() {
				for i := range 5 {
					ctx, cancel := context.WithTimeout(t.Context(), mesh.Deadline)
					entry := chain.Entry{Key: fmt.Sprintf("%08d%08d", caller, i), Value: "v"}
					got, err := w.members[caller%5].Chains().Append(ctx, "invoices", chain.Append{Entry: entry})
					if cancel(); got.Outcome != chain.Appended {
						t.Error(got, err)
					}
				}
			})
		}
		if callers.Wait(); w.sum("verdict_chain_hedges_total") > 0 {
			t.Error(w.sum("verdict_chain_hedges_total"), "appends went to a second node")
		}
	})
}
