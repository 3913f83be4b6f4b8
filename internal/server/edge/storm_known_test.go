//go:build known

package edge

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAStormKeepsOtherClientsOutOfAFullNode(t *testing.T) {
	if waited := waitBesideATenant(t, 0, 0); waited > 0 {
		t.Fatalf("beside prompt handshakes, another client waited for %v", waited)
	}
	var broken error
	if waited := waitBesideATenant(t, 500*time.Millisecond, 0); waited > 2*time.Second {
		broken = fmt.Errorf("another client waited for %v to connect", waited)
	}
	known.Issue(t, broken)
}

// A node learns who a client is only from the handshake, so among the hellos of one address it cannot tell whose to prefer.
func TestKnownIssueAFloodOfHellosKeepsOutThoseWhoShareItsAddress(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		flood(offers[1], func(c *crowd) {
			others := (&crowd{dials: 100, accepted: true, offer: offers[1], set: c.set}).arrive()
			if <-others.gone; others.served.Load() < 100 || others.took.Load() > int64(2*time.Second) {
				broken = fmt.Errorf("%d of 100 other clients were served, and the last waited for %v", others.served.Load(), time.Duration(others.took.Load()))
			}
		})
	})
	known.Issue(t, broken)
}
