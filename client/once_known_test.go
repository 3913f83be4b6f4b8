//go:build known

package client

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The limiter stands for the share that renewals leave to results of 5,000 bytes, at two nodes with a rate of 100.
func TestKnownIssueLargerEndsQueueForMinutesWhileRenewalsFillTheRate(t *testing.T) {
	const count, perSecond = 1000, 25
	var broken error
	synctest.Test(t, func(*testing.T) {
		var q endQueue
		var ends sync.WaitGroup
		began, share := time.Now(), rate.NewLimiter(perSecond, 2)
		for range count {
			ends.Go(func() {
				defer q.awaitTurn(5000, 12*time.Second, began)(true)
				for !share.Allow() {
					time.Sleep(900*time.Millisecond + rand.N(900*time.Millisecond)) // as a node holds a refusal
					q.slowDown()
				}
			})
		}
		ends.Wait()
		if took, needed := time.Since(began), count/perSecond*time.Second; took > 2*needed {
			broken = fmt.Errorf("the ends took %v, though their share allows them in %v", took, needed)
		}
	})
	known.Issue(t, broken)
}
