package usher

import (
	"testing"
	"time"
)

func TestAClaimWaitsOnlyForARivalThatIsStillAtWork(t *testing.T) {
	var f floor
	now := time.Now()
	enters := func(claim uint64, names ...uint64) {
		t.Helper()
		if ahead, _, must := f.enter(claim, names, now); must {
			t.Fatalf("claim %d waits for %d", claim, ahead)
		}
	}
	waits := func(claim, want uint64, names ...uint64) {
		t.Helper()
		if ahead, shared, must := f.enter(claim, names, now); !must || ahead != want || shared != len(names)-1 {
			t.Fatalf("claim %d waits: %t, for %d, at its name %d", claim, must, ahead, shared)
		}
	}
	enters(1, 10, 11)
	enters(1, 10, 11) // a copy
	waits(2, 1, 9, 11)
	enters(3, 9) // a claim that waits holds no name
	f.leave(1)
	f.wait(t.Context(), 1)
	now = now.Add(stay / 2)
	enters(1, 10, 11)
	now = now.Add(stay / 2)
	enters(4, 9)       // its rival never left
	waits(5, 1, 8, 10) // the end of an earlier stay does not end this one
	now = now.Add(stay)
	if enters(6); len(f.byName) != 0 || len(f.byClaim) != 1 || len(f.queue) != 1 {
		t.Errorf("%d names and %d claims are remembered", len(f.byName), len(f.byClaim))
	}
}

func TestAFullFloorLetsClaimsGoUnnoted(t *testing.T) {
	var f floor
	now := time.Now()
	for i := range uint64(maxNames + 10) {
		if _, _, must := f.enter(i, []uint64{i}, now); must || len(f.byName) > maxNames {
			t.Fatalf("claim %d waits: %t, beside %d names", i, must, len(f.byName))
		}
	}
}
