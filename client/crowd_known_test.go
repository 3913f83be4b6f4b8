//go:build known

package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAQuietClientIsSlowToLeaveAFrozenNodeInAnOverload(t *testing.T) {
	var broken error
	simulated(t, func(_ *testing.T, s *simulation) {
		lagging, frozen := usual, behaviour{thaw: make(chan struct{})}
		defer close(frozen.thaw)
		lagging.lag = 600 * time.Millisecond
		s.set(lagging)
		s.offer(5, 5*time.Second, forever).Wait()
		s.set(frozen, 0, 1)
		calls := s.offer(5, 10*time.Second, forever)
		if calls.Wait(); calls.longest > 2*time.Second {
			broken = fmt.Errorf("a call took %v", calls.longest)
		}
	})
	known.Issue(t, broken)
}
