//go:build known

package server_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// A node slows these floods only by holding their answers for a while, and it holds no probe's.
func TestKnownIssueAFloodInHTTP2CanEvadeItsPace(t *testing.T) {
	judge := func(t *testing.T, unpaced error, waited time.Duration) {
		known.Race(t, unpaced, known.AtMost("another caller's wait", waited, 2*time.Second))
	}
	t.Run("by probes", func(t *testing.T) { floodSharedConnections(t, "/readyz", 100, judge) })
	t.Run("by not waiting", func(t *testing.T) { floodSharedConnections(t, "/v1/cluster", 1000, judge) })
}
