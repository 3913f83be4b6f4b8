package background

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRestsTakeTheirShareOfTheTimeWorked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const steps, work, wait = 20, 100 * time.Microsecond, time.Second
		share, began := NewShare(150), time.Now()
		for range steps {
			time.Sleep(wait)
			share.Resume()
			time.Sleep(work)
			share.Yield()
			time.Sleep(work)
			share.Rest()
		}
		if rested := time.Since(began) - steps*(wait+2*work); rested != steps*3*work {
			t.Errorf("it worked for %v, and rested for %v", steps*2*work, rested)
		}
	})
}
