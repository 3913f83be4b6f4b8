package tenant

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/server/edge"
)

func TestAFloodIsNotPaidForLongAfterItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant := newTenant("a")
		for range 100_000 {
			tenant.RefusalDelay()
		}
		if delay := tenant.RefusalDelay(); delay != edge.RequestTimeout {
			t.Errorf("during the flood, a refusal is held for %v", delay)
		}
		if time.Sleep(edge.RequestTimeout + time.Second); tenant.RefusalDelay() > 0 {
			t.Error("a refusal is still held after it")
		}
	})
}

func TestCallsWaitTheirTurnAndThoseBeyondAreRefusedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, id := newTenant("a"), new(access.Identity)
		for _, id.Rate = range []uint{1000, 100, 1} { // as after each reload
			_, _ = tenant.Reserve(id, 1)
			time.Sleep(time.Minute)
			var admitted uint
			for range 100_000 { // for ten seconds
				hold, p := tenant.Reserve(id, 2)
				if p == nil && hold <= maxRateWait {
					admitted += 2
				} else if p == nil || hold < maxRefusalHold/2 || hold > maxRefusalHold {
					t.Fatalf("held for %v, with the problem %v", hold, p)
				}
				time.Sleep(100 * time.Microsecond)
			}
			if admitted < 10*id.Rate || admitted > 10*id.Rate+id.Rate/2+maxCost+2 {
				t.Errorf("at a rate of %d, calls worth %d were admitted in ten seconds", id.Rate, admitted)
			}
		}
	})
}

func TestEndsOfRunsPassAFloodAndStillCountAgainstTheRate(t *testing.T) {
	for _, endsPerSecond := range []int{10, 1000} {
		synctest.Test(t, func(t *testing.T) {
			tenant, id := newTenant("a"), new(access.Identity)
			id.Rate = 100
			var others, ends int
			for i := range 10_000 { // for ten seconds
				if _, p := tenant.Reserve(id, 1); p == nil {
					others++
				}
				if i%(1000/endsPerSecond) == 0 {
					if hold, p := tenant.ReserveAhead(id, 1); p == nil && hold <= maxRateWait {
						ends++
					}
				}
				time.Sleep(time.Millisecond)
			}
			if ends < min(10*endsPerSecond, 1000) || ends+others > 1100 {
				t.Errorf("with %d ends a second, %d were let in, and %d other calls", endsPerSecond, ends, others)
			}
		})
	}
}

func TestBeatsWaitForNoOtherCallAndTakeNoneOfTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, id := newTenant("a"), new(access.Identity)
		id.Rate = 100
		admitted := 0
		for range 10_000 { // for ten seconds
			if _, p := tenant.ReserveAhead(id, 16); p == nil {
				admitted += 16
			}
			if hold, p := tenant.ReserveBeat(id, 1); hold > 0 || p != nil {
				t.Fatalf("a beat is held for %v, with the problem %v", hold, p)
			}
			time.Sleep(time.Millisecond)
		}
		if admitted < 1000 || admitted > 1100 {
			t.Errorf("ends worth %d were admitted", admitted)
		}
		for range 1000 {
			_, _ = tenant.ReserveBeat(id, 1)
		}
		if _, p := tenant.ReserveBeat(id, 1); p == nil {
			t.Error("a flood of beats is let in")
		}
	})
}

func TestWaitersLookAgainNoFasterThanTheRateAndKeepOutNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := &access.Identity{Name: "jobs", Rights: access.Rights{Rate: 100}}
		tenant, withinASecond := new(Set).Of(id), 0
		for range 5000 {
			switch next := tenant.ReserveLook(id, 10*time.Second); {
			case next > 10*time.Second:
				t.Fatal("a wait is drawn out to", next)
			case next <= time.Second:
				withinASecond++
			}
		}
		if withinASecond < 100 || withinASecond > 130 {
			t.Errorf("%d waiters may look within a second", withinASecond)
		}
		if hold, refusal := tenant.Reserve(id, 1); hold > 0 || refusal != nil {
			t.Errorf("a call is held for %v, and gets %v", hold, refusal)
		}
		if time.Sleep(11 * time.Second); tenant.ReserveLook(id, time.Minute) > 0 {
			t.Error("looks that came to nothing are still paid for")
		}
	})
}
