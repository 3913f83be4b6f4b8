package edge

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func TestAFloodOfHellosFromOneIPv6NetworkKeepsNoOtherOut(t *testing.T) {
	heavy.Skip(t)
	for _, client := range []string{"10.0.0.2", "2001:db8:0:1::1"} {
		if err := shakeHandsBesideAFlood(t, "2001:db8::%x:%x", client); err != nil {
			t.Error(client, err)
		}
	}
}

func TestAFloodOfHellosFromManyNetworksKeepsNoOtherOut(t *testing.T) {
	heavy.Skip(t)
	for _, c := range []struct{ flooders, client string }{
		{"2001:db8:%x:%x::1", "10.0.0.2"},
		{"2001:db8:%x:%x::1", "2001:db8:ffff::1"},
		{"2%03x:%x::1", "fd00::1"},
	} {
		if err := shakeHandsBesideAFlood(t, c.flooders, c.client); err != nil {
			t.Error(c, err)
		}
	}
}

func TestHellosFromEveryIPv4NetworkDelayAClientByOneTurnOfEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := (&crowd{dials: 1, accepted: true}).arrive()
		var all sync.WaitGroup
		for i := range 3000 {
			all.Go(func() {
				<-(&crowd{dials: 1, accepted: true, set: first.set, from: fmt.Sprintf("%d.%d.0.1", 11+i%200, i/200)}).arrive().gone
			})
		}
		synctest.Wait()
		if waited, err := first.shakeHands("10.0.0.2"); err != nil || waited > 202*time.Millisecond {
			t.Errorf("beside 200 networks, a client waited for %v (error: %v)", waited, err)
		}
		all.Wait()
	})
}

// shakeHandsBesideAFlood gives each hello of the flood an address of its own, by a format that takes two numbers.
func shakeHandsBesideAFlood(t *testing.T, flooders, client string) (broken error) {
	synctest.Test(t, func(t *testing.T) {
		first := (&crowd{dials: 1, accepted: true, offer: offers[1]}).arrive()
		var all sync.WaitGroup
		all.Go(func() {
			time.Sleep(3*time.Second + time.Millisecond)
			if waited, err := first.shakeHands(client, offers[1]...); err != nil || waited > 2*time.Second {
				broken = fmt.Errorf("a client with an address of its own waited for %v (error: %v)", waited, err)
			}
		})
		for step := range 500 { // three times as many as the node can answer, for five seconds
			time.Sleep(10 * time.Millisecond)
			for i := range 30 {
				hello := &crowd{dials: 1, accepted: true, offer: offers[1], set: first.set, from: fmt.Sprintf(flooders, step, i)}
				all.Go(func() { <-hello.arrive().gone })
			}
		}
		all.Wait()
	})
	return broken
}
