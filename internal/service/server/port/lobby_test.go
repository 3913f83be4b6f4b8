package port

import (
	"testing"
	"time"
)

func TestACrowdLeavesAtAnEvenPaceAndIsGoneWhenTheSpellEnds(t *testing.T) {
	const size = 12_000
	crowd := size
	for left := Grace - lobbyStep; left >= 0; left -= lobbyStep {
		leaving := share(crowd, lobbyStep, left)
		if even := int(size * lobbyStep / Grace); leaving != even {
			t.Fatalf("with %v to go, %d of %d leave in one step, want %d", left, leaving, crowd, even)
		}
		crowd -= leaving
	}
	if crowd != 0 || share(size, time.Nanosecond, 0) != size {
		t.Errorf("when the time is up, %d are left, and some of those that came last may stay", crowd)
	}
}
