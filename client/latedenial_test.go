package client

import (
	"context"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestALateCallIsNotDeniedWhileANodeIsAtWorkOnIt(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.Client.mu.Lock()
		s.dial = func(context.Context, string) (stream.Caller, access.Binding, error) {
			return nil, access.Binding{}, ErrDenied
		}
		s.Client.mu.Unlock()
		s.set(down, 1, 2, 3, 4)
		time.Sleep(2 * quietRetryInterval)
		s.set(behaviour{sync: 300 * time.Millisecond}, 0)
		if _, err := s.Propose(t.Context(), "slot", nil); err != nil {
			t.Error(err)
		}
	})
}
