package mesh

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimersExpireOnTimeUnlessMovedOrStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts, began, expiries := &Timers{outbox: NewOutbox()}, time.Now(), make(chan time.Duration, 10)
		start := func(delay time.Duration) *Timer {
			timer := &Timer{Expired: func(*Batch) { expiries <- time.Since(began) }}
			ts.Set(timer, delay)
			return timer
		}
		start(50)
		ts.Set(start(60), 10)
		ts.Set(start(20), 70)
		ts.Stop(start(5))
		var again Timer
		again.Expired = func(*Batch) {
			again.Expired = func(*Batch) { expiries <- time.Since(began) }
			ts.Set(&again, 1)
		}
		ts.Set(&again, 30)
		time.Sleep(100 * time.Nanosecond)
		start(1)
		time.Sleep(100 * time.Nanosecond)

		var got []time.Duration
		for len(expiries) > 0 {
			got = append(got, <-expiries)
		}
		if want := []time.Duration{10, 31, 50, 70, 101}; !slices.Equal(got, want) {
			t.Errorf("expired at %v, want %v", got, want)
		}
	})
}

func TestACrowdOfTimersTakesOneGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 1000
		ts, before, lock := &Timers{outbox: NewOutbox()}, runtime.NumGoroutine(), make(chan struct{})
		for range crowd {
			ts.Set(&Timer{Expired: func(*Batch) { <-lock }}, time.Millisecond)
		}
		time.Sleep(time.Second)
		if more := runtime.NumGoroutine() - before; more > crowd/2 {
			t.Errorf("%d goroutines wait for one lock", more)
		}
		for range crowd {
			lock <- struct{}{} // which would block for ever if a timer were lost
		}
	})
}
