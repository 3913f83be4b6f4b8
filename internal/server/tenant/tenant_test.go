package tenant

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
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

func TestTheRecordsOfOncePassAFloodAndStillCountAgainstTheRate(t *testing.T) {
	for _, recordsPerSecond := range []int{10, 1000} {
		synctest.Test(t, func(t *testing.T) {
			tenant, id := newTenant("a"), new(access.Identity)
			var other, record node.Request
			id.Rate, record.Proposal.Value = 100, "once/2 claim"
			var others, records int
			for i := range 10_000 { // for ten seconds
				if _, p := tenant.ReserveFor(id, &other); p == nil {
					others++
				}
				if i%(1000/recordsPerSecond) == 0 {
					if hold, p := tenant.ReserveFor(id, &record); p == nil && hold <= maxRateWait {
						records++
					}
				}
				time.Sleep(time.Millisecond)
			}
			if records < min(10*recordsPerSecond, 1000) || records+others > 1100 {
				t.Errorf("with %d records a second, %d were let in, and %d other calls", recordsPerSecond, records, others)
			}
		})
	}
}

func TestSmallResultsGetNoRenewalRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, id := newTenant("a"), new(access.Identity)
		var renewal, result node.Request
		id.Rate, renewal.Proposal.Value, result.Proposal.Value = 100, "once/2 claim", "once/2 result"
		admitted := 0
		for i := range 10_000 { // for ten seconds
			if _, p := tenant.ReserveFor(id, &result); p == nil {
				admitted++
			}
			if i%20 == 0 {
				if hold, p := tenant.ReserveFor(id, &renewal); hold > maxRateWait || p != nil {
					t.Fatalf("a renewal is held for %v, with the problem %v", hold, p)
				}
				admitted++
			}
			time.Sleep(time.Millisecond)
		}
		if admitted < 1000 || admitted > 1100 {
			t.Errorf("%d calls were admitted", admitted)
		}
	})
}

func TestRenewalsPassLargeResultsAndBothKeepToOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, id := newTenant("a"), new(access.Identity)
		var renewal, result node.Request
		id.Rate, renewal.Proposal.Value, result.Proposal.Value = 100, "once/2 claim", "once/2 result"+strings.Repeat("x", 64_000)
		admitted := 0
		for i := range 10_000 { // for ten seconds
			tenant.RecordDelay(id, result.Proposal.Value)
			if _, p := tenant.ReserveFor(id, &result); p == nil {
				admitted += CostOf(&result)
			}
			if i%20 == 0 {
				unread := tenant.RecordDelay(id, renewal.Proposal.Value)
				if hold, p := tenant.ReserveFor(id, &renewal); unread > 0 || hold > 0 || p != nil {
					t.Fatalf("a renewal is left unread for %v and held for %v, with the problem %v", unread, hold, p)
				}
				admitted++
			}
			time.Sleep(time.Millisecond)
		}
		if admitted < 1000 || admitted > 1100 {
			t.Errorf("calls worth %d were admitted", admitted)
		}
	})
}

func TestRenewalsLeaveResultsAShareOfTheRate(t *testing.T) {
	for _, size := range []int{60, 2000, 64_000} {
		synctest.Test(t, func(t *testing.T) {
			tenant, id := newTenant("a"), new(access.Identity)
			var renewal, result node.Request
			id.Rate, renewal.Proposal.Value, result.Proposal.Value = 100, "once/2 claim", "once/2 result"+strings.Repeat("x", size)
			admitted, random := map[*node.Request]int{}, rand.New(rand.NewPCG(1, 2))
			for range 60_000 { // for a minute
				req := []*node.Request{&renewal, &result}[random.IntN(2)]
				if _, p := tenant.ReserveFor(id, req); p == nil {
					admitted[req] += CostOf(req)
				}
				time.Sleep(time.Millisecond)
			}
			if results, renewals := admitted[&result], admitted[&renewal]; results < 1000 || renewals < 4000 || results+renewals > 6100 {
				t.Errorf("results of %d bytes got %d of the rate, and renewals %d", size, results, renewals)
			}
		})
	}
}
