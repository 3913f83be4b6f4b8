//go:build known

package conformance

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestKnownIssueAFrozenNodeIsHedgedLateJustAfterASlowAnswer(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	var late atomic.Int64
	forEach(t, packages, func(t *testing.T, name string) {
		if c.hedgeAfter(t, name, answerSlowly) > history.Patience {
			late.Add(1)
		}
	})
	var broken error
	if late.Load() > 0 {
		broken = fmt.Errorf("%d packages asked another node only after 2 s", late.Load())
	}
	known.Issue(t, broken)
}
