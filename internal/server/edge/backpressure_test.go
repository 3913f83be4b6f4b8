package edge

import (
	"log/slog"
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
		if lasted := time.Since(began); lasted != RequestTimeout {
			t.Errorf("a lasting flood kept its connection for %v", lasted)
		}
	})
}

func TestAnonymousRequestsAreHeldOnlyInAFloodAndForASecondAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConnSet(slog.New(slog.DiscardHandler)).add(nil)
		for range 2 {
			if delay := c.AnonymousDelay(); delay != 0 {
				t.Errorf("a lone request is held for %v", delay)
			}
			for range 10_000 {
				c.AnonymousDelay()
			}
			if delay := c.AnonymousDelay(); delay != time.Second {
				t.Errorf("a request of a flood is held for %v", delay)
			}
			time.Sleep(1100 * time.Millisecond)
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

func TestBurstsThatEachMeetAShortPauseAreNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backpressure
		for i := range 10_000 {
			b.pause(40 * time.Millisecond)
			if _, ok := b.await(nil); !ok {
				t.Fatalf("burst %d closed the connection", i+1)
			}
			time.Sleep(800 * time.Millisecond)
		}
	})
}
