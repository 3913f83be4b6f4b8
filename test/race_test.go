package test

import (
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/load"
)

func TestFortyRivalsOverAllNodesAreAllAnsweredAndExactlyOneWins(t *testing.T) {
	c := startCluster(t)
	var mu sync.Mutex
	winners := map[string]int{}
	report := c.drive(`{"slots": 50, "phases": [{"seconds": 60, "rate": 25, "racers": {"40": 1}, "same_value_share": 0.5}]}`,
		load.Config{Record: func(a load.Attempt) {
			if a.Answer.Outcome == load.Won {
				mu.Lock()
				defer mu.Unlock()
				winners[a.Request.Slot]++
			}
		}})
	if report.Proposals.Count != 50*40 || report.Missed.Count > 0 || len(winners) != 50 {
		t.Fatalf("%d slots have a winner:\n%v", len(winners), report)
	}
	for slot, count := range winners {
		if count != 1 {
			t.Errorf("%s has %d winners", slot, count)
		}
	}
}
