//go:build known

package server_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// A node slows this flood only by holding its answers for a while.
func TestKnownIssueAFloodInHTTP2CanEvadeItsPace(t *testing.T) {
	floodSharedConnections(t, "/v1/cluster", 1000, func(t *testing.T, unpaced error, waited time.Duration) {
		known.Race(t, unpaced, known.AtMost("another caller's wait", waited, 2*time.Second))
	})
}
