package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEndsTakeTurnsOnlyAsFarAsTheyMust(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for name, story := range map[string]struct {
		size, stoppedEvery int
		limit              time.Duration
	}{
		"small ones, far away":   {100, 0, 5 * roundTrip},
		"large ones, far away":   {maxOnceBody, 0, 15 * roundTrip},
		"beside a stopped group": {100, 10, 6 * roundTrip},
		"in an outage":           {maxOnceBody, 1, 2 * endTurn},
	} {
		synctest.Test(t, func(t *testing.T) {
			var q endQueue
			var ends sync.WaitGroup
			began, waits := time.Now(), make([]time.Duration, 1000)
			for i := range waits {
				ends.Go(func() {
					done, stopped := q.awaitTurn(story.size, 0), story.stoppedEvery > 0 && i%story.stoppedEvery == 0
					waits[i] = time.Since(began)
					time.Sleep(map[bool]time.Duration{false: roundTrip, true: DefaultTimeout}[stopped])
					done(!stopped)
				})
				synctest.Wait()
			}
			ends.Wait()
			atMost(t, name+", the last one's wait", waits[len(waits)-1], story.limit)
		})
	}
}
