package test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// mix is light enough for a small, busy machine, and has every kind of request.
const mix = `"racers": {"1": 0.8, "3": 0.2}, "race_spread_ms": 2, "same_value_share": 0.3,
	"reads_per_slot": 1, "zipf": 1, "reproposals_per_slot": 0.3, "undecided_reads_per_slot": 0.2`

func TestDecisionsGoOnWhenAnyTwoNodesAreKilledUnderLoad(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t)
	for first := range c.Nodes {
		for second := range first {
			report := c.drive(fmt.Sprintf(`{"phases": [{"seconds": 0.8, "rate": 300, %s}],
				"faults": [{"at_s": 0.3, "do": "kill", "nodes": [%d, %d]}]}`, mix, first, second),
				load.Config{Inject: func(f workload.Fault) error { return c.Apply(f.Do, f.Nodes.Numbers...) }})
			if report.Missed.Count > 0 || len(report.Faults) != 1 {
				t.Fatalf("without nodes %d and %d:\n%v", first, second, report)
			}
			for node, n := range c.Nodes {
				if node != first && node != second {
					c.expect(node, proposal(report.Prefix+n.Name, "yes"), http.StatusCreated, "yes")
				}
			}
			c.startAll()
		}
	}
}

func TestTwoNodesOfFiveRefuseUntilAThirdReturns(t *testing.T) {
	c := startCluster(t)
	c.expect(0, proposal("old", "kept"), http.StatusCreated, "kept")
	c.do("kill", 2, 3, 4)

	fresh := proposal("fresh", "mine")
	c.expectRefusal(0, fresh)
	c.expectRefusal(1, fresh)
	c.expectRefusal(1, read("never proposed"))

	c.do("start", 3)
	c.expect(3, read("old"), http.StatusOK, "kept")
	c.expect(0, fresh, http.StatusCreated, "mine")
	c.expect(3, proposal("fresh", "theirs"), http.StatusOK, "mine")
	c.expect(1, read("never proposed"), http.StatusNotFound, "")
}

func TestNothingConfirmedIsLostWhenAllNodesAreKilledUnderLoad(t *testing.T) {
	c := startCluster(t)
	const enough = 300 // decisions before the kill
	var wins atomic.Int64
	busy := make(chan struct{})
	var winner *workload.Request
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.drive(`{"clients": 32, "slots": 1500, "phases": [{"seconds": 60, `+mix+`}], "faults": [{"do": "kill"}]}`, load.Config{
		Record: func(a load.Attempt) {
			if a.Answer.Outcome == load.Won && wins.Add(1) == enough {
				winner = a.Request
				close(busy)
			}
		},
		Inject: func(workload.Fault) error {
			select {
			case <-busy:
			case <-ctx.Done():
				return fmt.Errorf("only %d proposals won", wins.Load())
			}
			if err := c.Apply("kill", 0, 1, 2, 3, 4); err != nil {
				return err
			}
			return c.Start(ctx)
		},
	})
	// The last winner before the kill is still the winner, wherever it asks.
	for node := range c.Nodes {
		c.expect(node, winner, http.StatusCreated, string(winner.Value))
	}
}
