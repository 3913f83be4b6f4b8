package load

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsBeyondTheLimitBeginInOrderAsSoonAsOthersEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, origin := newCaller(Config{Policy: Policy{InFlight: 2}}), time.Now()
		var began [5]time.Duration
		for i, takes := range []time.Duration{10, 3, 4, 5, 1} {
			go c.inTurn(func() {
				began[i] = time.Since(origin)
				time.Sleep(takes)
			})
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if synctest.Wait(); !slices.Equal(began[:], []time.Duration{0, 0, 3, 7, 10}) {
			t.Errorf("they began after %v", began)
		}
	})
}
