package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

func TestAFloodIsLeftUnreadUnlessItsConnectionIsShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := func(b *backpressure) (waited time.Duration, sipped, ok bool) {
			began := time.Now()
			most, ok := b.await(nil)
			return time.Since(began), most < 16<<10, ok
		}
		var own, shared backpressure
		for _, name := range []string{"flooder", "modest"} {
			own.noteCaller(&access.Identity{Name: "flooder"})
			shared.noteCaller(&access.Identity{Name: name})
		}
		own.pause(time.Second)
		shared.pause(time.Second)
		if waited, sipped, ok := read(&shared); waited != 0 || sipped || !ok {
			t.Errorf("a shared connection: waited %v, sipped %v, ok %v", waited, sipped, ok)
		}
		if waited, sipped, ok := read(&own); waited != time.Second || !sipped || !ok {
			t.Errorf("in a flood: waited %v, sipped %v, ok %v", waited, sipped, ok)
		}
		time.Sleep(2 * time.Second)
		if waited, sipped, ok := read(&own); waited != 0 || sipped || !ok {
			t.Errorf("after it: waited %v, sipped %v, ok %v", waited, sipped, ok)
		}
		began := time.Now()
		for ok := true; ok && time.Since(began) < time.Minute; _, _, ok = read(&own) {
			own.pause(time.Second)
		}
		if lasted := time.Since(began); lasted != requestTimeout {
			t.Errorf("a lasting flood kept its connection for %v", lasted)
		}
	})
}

func TestAFloodIsNotPaidForLongAfterItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant := newTenant("a")
		for range 100_000 {
			tenant.refusalDelay()
		}
		if delay := tenant.refusalDelay(); delay != requestTimeout {
			t.Errorf("during the flood, a refusal is held for %v", delay)
		}
		if time.Sleep(requestTimeout + time.Second); tenant.refusalDelay() > 0 {
			t.Error("a refusal is still held after it")
		}
	})
}

func TestCallsWaitTheirTurnAndThoseBeyondAreRefusedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, id := newTenant("a"), new(access.Identity)
		for _, id.Rate = range []uint{1000, 100, 1} { // as after each reload
			_, _ = tenant.reserve(id, 1)
			time.Sleep(time.Minute)
			var admitted uint
			for range 100_000 { // for ten seconds
				hold, p := tenant.reserve(id, 2)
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

// An identity's connections share its intake, so the first request after a long silence may meet a pause.
func TestTwoPausesFarApartAreNoLastingFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backpressure
		for i := range 2 {
			b.pause(time.Millisecond)
			if _, ok := b.await(nil); !ok {
				t.Fatalf("pause %d closed the connection", i+1)
			}
			time.Sleep(time.Minute) // in a read
		}
	})
}

// A load balancer that speaks HTTP/2 may carry one identity's requests and strangers' on the same connection.
func TestStrangersOnAnIdentitysConnectionDoNotSpendItsIntake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := &access.Identity{Name: "modest", Rights: access.Rights{Rate: 100}}
		c := &conn{set: &connSet{guarded: true, tenants: new(tenants)}}
		send := func(requests int, from *access.Identity) {
			for range requests {
				c.pace(1)
				c.noteCaller(from)
			}
		}
		send(1000, nil) // before the identity is known, these earn it nothing
		send(1, id)
		if send(10_000, nil); c.backpressure.active() {
			t.Error("strangers have paused the connection")
		}
		if send(100, id); !c.backpressure.active() {
			t.Error("they have let the identity begin more than its burst")
		}
	})
}
