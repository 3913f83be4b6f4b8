package client

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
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
					done, stopped := q.awaitTurn(story.size, 0, began), story.stoppedEvery > 0 && i%story.stoppedEvery == 0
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

func TestEndsDoNotQueueForMinutesWhileMostGroupsAreStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q endQueue
		var ends sync.WaitGroup
		began := time.Now()
		for i := range 1000 {
			ends.Go(func() {
				done, answered := q.awaitTurn(100, 0, began), i%20 == 0
				time.Sleep(map[bool]time.Duration{true: time.Millisecond, false: DefaultTimeout}[answered])
				done(answered)
			})
			synctest.Wait()
		}
		ends.Wait()
		atMost(t, "the time for all", time.Since(began), 5*endTurn+DefaultTimeout)
	})
}

func TestASmallEndGoesInPlaceOfItsNextRenewal(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, _ *memory) {
		for range leastEndRoom {
			defer c.laneFor("once/2 result").ends.awaitTurn(1, 0, time.Now())(false)
		}
		if _, err := c.Once(t.Context(), "job", nil, lasting(1500*time.Millisecond), TakeOverAfter(3*time.Second)); err != nil {
			t.Fatal(err)
		}
		if got, err := c.Read(t.Context(), "job/once/2"); !strings.HasPrefix(string(got), "once/2 result") {
			t.Errorf("after the first renewal comes %q, %v", got, err)
		}
	})
}

func TestAnEndThatIsShedOutlastsItsTimeoutButNotForEver(t *testing.T) {
	for shedFor, isRecorded := range map[time.Duration]bool{25 * time.Second: true, 2 * time.Minute: false} {
		inMemory(t, func(t *testing.T, c *Client, m *memory) {
			_, err := c.Once(t.Context(), "job", nil, func(context.Context, int) ([]byte, error) {
				m.change(func() { m.shedUntil = time.Now().Add(shedFor) })
				return nil, nil
			})
			if (err == nil) != isRecorded {
				t.Errorf("shed for %v: %v", shedFor, err)
			}
		})
	}
}

func TestAnEndThatIsMuchLargerThanARenewalWaitsItsTurn(t *testing.T) {
	for size, want := range map[int]time.Duration{256: 900 * time.Millisecond, 257: endTurn, 3900: endTurn} {
		synctest.Test(t, func(t *testing.T) {
			var q endQueue
			began := time.Now()
			for range leastEndRoom {
				defer q.awaitTurn(size, 0, began)(false)
			}
			q.awaitTurn(size, 3*time.Second, began)(true)
			if got := time.Since(began); got != want {
				t.Errorf("an end of %d bytes waited %v, want %v", size, got, want)
			}
		})
	}
}

func TestUnansweredEndsThatMayHaveFilledTheLinkMakeNoMoreRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q endQueue
		var ends sync.WaitGroup
		var begun atomic.Int32
		for range 3 * leastEndRoom {
			ends.Go(func() {
				defer q.awaitTurn(3900, 0, time.Now())(false)
				begun.Add(1)
				time.Sleep(DefaultTimeout)
			})
		}
		time.Sleep(endTurn + time.Second)
		if got := begun.Load(); got != 2*leastEndRoom {
			t.Errorf("%d ends began in two turns, want %d", got, 2*leastEndRoom)
		}
		ends.Wait()
	})
}
