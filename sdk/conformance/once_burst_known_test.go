//go:build known

package conformance

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The Go client finds all five nodes, at whose rates together these results take 24 s.
func TestKnownIssueABurstOfLargeResultsIsRecordedSlowly(t *testing.T) {
	c := startLimited(t, 100)
	owner := c.driver(t, "go", c.credential("client-go.pem"), endpoints(c.Endpoints()[0]))
	runs := owner.openRuns(t, "go", 150*len(c.Nodes), time.Hour)
	for _, run := range runs {
		run.end("return", strings.Repeat("x", 64_000))
	}
	limit, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	late := 0
	for _, run := range runs {
		select {
		case results := <-run.results:
			run.results <- results // so that it counts below, whichever case was drawn
		case <-limit.Done():
		}
		if len(run.results) == 0 {
			late++
		} else if got := run.result().kind(); got != "ran" {
			t.Fatalf("a run ended as %s", got)
		}
	}
	var broken error
	if late > 0 {
		broken = fmt.Errorf("%d of %d results were not recorded within %v", late, len(runs), 2*patience)
	}
	known.Race(t, broken, known.AtMost("results that were not recorded by then", late, len(runs)/2))
}
