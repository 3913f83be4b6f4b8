//go:build known

package conformance

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// A package gives the first node a little longer than the slowest recent answer took.
func TestKnownIssueTwoFrozenNodesAreHedgedLateJustAfterAVerySlowAnswer(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 5})
	forEach(t, packages, func(t *testing.T, name string) {
		var broken error
		_, took := c.passTwoFrozenNodes(t, name, 1900*time.Millisecond)
		if took > history.Patience {
			broken = fmt.Errorf("three nodes answer at once, and a call took %v", took)
		}
		known.Race(t, broken, known.AtMost("the call's time", took, 8*time.Second))
	})
}
