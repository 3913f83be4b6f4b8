//go:build known

package client

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// One node has no room for waits, and the other four have room for all.
func TestKnownIssueAWaitThatIsShedGoesBackToTheSameNode(t *testing.T) {
	const waits = 100
	var polling error
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		time.Sleep(time.Second)
		held, full := map[string]int{}, s.layout.Nodes[0].Address
		s.mu.Lock()
		s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			conn, binding, err := s.accept(ctx, address)
			crowded := &crowdedConn{conn.(*simulatedConn), waits, held}
			if address == full {
				crowded.room = 0
			}
			return crowded, binding, err
		}
		s.mu.Unlock()
		s.set(usual)
		s.offer(100, 2*time.Second, forever).Wait()
		for i := range waits {
			go func() { _, _ = s.Wait(t.Context(), strconv.Itoa(i)) }() // it ends with the test
		}
		time.Sleep(longPoll)
		s.Client.mu.Lock()
		defer s.Client.mu.Unlock()
		if len(held) < waits {
			polling = fmt.Errorf("no node holds %d of %d waits", waits-len(held), waits)
		}
	})
	known.Issue(t, polling)
}
