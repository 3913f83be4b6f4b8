package copying

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLongWorkTakesTheCoresThatCallersLeave(t *testing.T) {
	for _, c := range []struct {
		cores      int
		some, busy bool
		percent    time.Duration // of one core
	}{
		{4, false, false, 400}, {4, true, false, 200}, {4, true, true, 38}, {2, true, false, 100}, {1, false, false, 100}, {1, true, false, 38},
	} {
		synctest.Test(t, func(t *testing.T) {
			const workers, each, step = 8, 50, 100 * time.Microsecond
			turns, began := newTurns(c.cores, func() (bool, bool) { return c.some, c.busy }), time.Now()
			var all sync.WaitGroup
			for range workers {
				all.Go(func() {
					for range each {
						_ = turns.take(func(pause func()) error { time.Sleep(step); pause(); return nil })
					}
				})
			}
			if all.Wait(); 100*workers*each*step/time.Since(began) != c.percent {
				t.Errorf("%+v: %v of work took %v", c, workers*each*step, time.Since(began))
			}
		})
	}
}

// A node that is refilled may be another's source too, and that one waits for only so long.
func TestWorkThatAsksAgainAtOnceKeepsNoOtherFromItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns(1, func() (bool, bool) { return false, false })
		var order []string
		var all sync.WaitGroup
		for _, name := range []string{"a", "b"} {
			all.Go(func() {
				for range 3 {
					_ = turns.take(func(func()) error { order = append(order, name); time.Sleep(time.Millisecond); return nil })
				}
			})
			synctest.Wait()
		}
		if all.Wait(); !slices.Equal(order, []string{"a", "b", "a", "b", "a", "b"}) {
			t.Errorf("the turns went to %v", order)
		}
	})
}

func TestWorkThatWaitsForTheDiskLendsItsTurnAndThenWaitsToGetItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = time.Millisecond
		turns, mended := newTurns(1, func() (bool, bool) { return false, false }), make(chan struct{})
		var begun, working atomic.Int32
		var all sync.WaitGroup
		for range 20 {
			all.Go(func() {
				_ = turns.take(func(pause func()) error {
					begun.Add(1)
					<-mended
					for range 20 {
						if pause(); working.Add(1) > 1 {
							t.Error("two work on one core")
						}
						time.Sleep(step)
						working.Add(-1)
					}
					return nil
				})
			})
		}
		if time.Sleep(time.Second); begun.Load() != 9 {
			t.Errorf("%d are at the disk", begun.Load())
		}
		close(mended)
		all.Wait()
	})
}
