//go:build known

package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/load"
)

// It is one case of BenchmarkFloodingTenant, in which the p99 once grew by 1.9 times at most.
func TestKnownIssueAFloodingTenantSlowsItsNeighbour(t *testing.T) {
	const modest = "peak --http 2 --rate 1000"
	run := startTenants(t, nil)
	alone := run(t, "modest", modest).Proposals.P99
	start, flooded := fmt.Sprint(" --start-at ", time.Now().Unix()+2), make(chan load.Report)
	go func() { flooded <- run(t, "limited", "flat-out --http 2 --clients 8000"+start) }()
	beside := run(t, "modest", modest+start).Proposals.P99
	<-flooded
	var broken error
	if beside > 2*alone {
		broken = fmt.Errorf("the neighbour's p99 went from %v to %v ms", alone, beside)
	}
	known.Race(t, broken, known.AtMost("the neighbour's p99 in ms", int(beside), 2000))
}
