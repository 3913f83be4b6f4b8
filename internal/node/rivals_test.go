package node_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestThirtyRivalClaimsOverLongLinksAreAnsweredAtTheirFirstTry(t *testing.T) {
	onLongWires(t, 5, 4, 50*time.Millisecond, func(t *testing.T, w *wired) {
		w.offer(50, 2*time.Second, w.all(), values(8))()
		var rivals sync.WaitGroup
		var winners atomic.Int32
		for i := range 30 {
			rivals.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), mesh.Deadline)
				defer cancel()
				c := claim.Claim{Key: "k", Owner: fmt.Sprint(i), Shares: true, SHA256: sha256.Sum256}
				for name := range 10 {
					c.Names = append(c.Names, fmt.Sprint("invoice/", name))
				}
				if got, err := c.Settle(w.members[i%5].ClaimSlots(ctx, func() {})); got.Outcome == claim.Won {
					winners.Add(1)
				} else if got.Outcome != claim.Lost {
					t.Error(i, got, err)
				}
			})
		}
		if rivals.Wait(); winners.Load() != 1 {
			t.Error(winners.Load(), "claims have won")
		}
	})
}
