package client

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

func TestWritesAreSpacedOnlyWhileManyCallsQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		node        string
		best, usual time.Duration
		inFlight    int
		least, most time.Duration
	}{
		{"prompt", 2 * ms, 3 * ms, 500, 0, 0},
		{"distant", 100 * ms, 100 * ms, 500, 0, 0},
		{"slow, with few calls", 2 * ms, 50 * ms, 5, 0, 0},
		{"crowded", 2 * ms, 18 * ms, 500, 3 * ms, 5 * ms},
		{"swamped", 2 * ms, 500 * ms, 500, maxGap, maxGap},
	} {
		l := &link{window: window{used: c.inFlight}}
		l.pace.observe(stream.Won, c.best)
		for range 1000 {
			l.pace.observe(stream.Won, c.usual)
		}
		if gap := l.writeGap(); gap < c.least || gap > c.most {
			t.Errorf("writes to a node that is %s are %v apart, want %v to %v", c.node, gap, c.least, c.most)
		}
	}
}
