//go:build known

package edge

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// Addresses take turns, so a flood in which each hello has its own is served in order of arrival. One IPv6 network has enough.
func TestKnownIssueAFloodOfHellosFromManyAddressesKeepsEverybodyOut(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		first := (&crowd{dials: 1, accepted: true, offer: offers[1]}).arrive()
		var all sync.WaitGroup
		all.Go(func() {
			time.Sleep(3*time.Second + time.Millisecond)
			if waited, err := first.shakeHands("10.0.0.2", offers[1]...); err != nil || waited > 2*time.Second {
				broken = fmt.Errorf("a client with an address of its own waited for %v (error: %v)", waited, err)
			}
		})
		for step := range 500 { // three times as many as the node can answer, for five seconds
			time.Sleep(10 * time.Millisecond)
			for i := range 30 {
				hello := &crowd{dials: 1, accepted: true, offer: offers[1], set: first.set, from: fmt.Sprintf("2001:db8::%x:%x", step, i)}
				all.Go(func() { <-hello.arrive().gone })
			}
		}
		all.Wait()
	})
	known.Issue(t, broken)
}
