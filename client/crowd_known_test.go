//go:build known

package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAQuietClientMultipliesItsCallsInAnOutage(t *testing.T) {
	const rate, seconds = 10, 4
	asked := 0
	simulated(t, func(_ *testing.T, s *simulation) {
		s.set(down, 0, 1, 2)
		s.set(refusing, 3, 4)
		calls := s.offer(rate, seconds*time.Second, forever)
		for _, node := range s.tallies() {
			asked += node.refused
		}
		s.set(usual)
		calls.Wait()
	})
	var broken error
	if asked > 4*rate*seconds { // twice at each node that is left
		broken = fmt.Errorf("%d calls made %d requests", rate*seconds, asked)
	}
	known.Issue(t, broken)
}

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
