package peer

import (
	"testing"
	"time"
)

func TestTheQueueOnASlowLinkDoesNotKeepWideningItsWindow(t *testing.T) {
	const crossing = 70 * time.Millisecond // of one large value, by which a link can exceed its window
	var w window
	now := instant(time.Second)
	w.measure(time.Millisecond, now)
	for range 1000 {
		now += instant(crossing)
		if w.measure(w.distance+queueTarget+crossing, now); w.distance > 2*queueTarget {
			t.Fatalf("after %v a link of 1 ms is taken for one of %v", time.Duration(now), w.distance)
		}
	}
}

func TestEachRouteThatIsLongerThanTheLastIsLearnedAndKept(t *testing.T) {
	var w window
	now := instant(time.Second)
	for _, route := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		for since := now; now < since+instant(10*time.Second); now += instant(10 * time.Millisecond) {
			if w.measure(route, now); time.Duration(now-since) > 3*leastLasts && w.distance != route {
				t.Fatalf("after %v a route of %v is taken for one of %v", time.Duration(now-since), route, w.distance)
			}
		}
	}
}
