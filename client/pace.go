package client

import (
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/stream"
)

const (
	// An attempt is late after lateMedians times the usual answer. The median is
	// used because two sick nodes of five would drag a higher quantile along.
	lateMedians = 3
	// minHedgeDelay keeps a scheduler's hiccup from passing for a failure.
	minHedgeDelay = 5 * time.Millisecond
	// firstHedgeDelay holds until there has been an answer.
	firstHedgeDelay = 50 * time.Millisecond
)

// pace learns how long this cluster takes to answer this client.
type pace struct {
	// A win takes a round and a flush, and most other answers take neither. Kept
	// together, many reads would make every proposal look late.
	wins, others median
}

func (p *pace) observe(outcome stream.Outcome, took time.Duration) {
	if outcome == stream.Won {
		p.wins.observe(took)
	} else {
		p.others.observe(took)
	}
}

// hedgeDelay returns how long an attempt may take before it is late.
func (p *pace) hedgeDelay() time.Duration {
	usual := time.Duration(max(p.wins.Load(), p.others.Load()))
	if usual == 0 {
		return firstHedgeDelay
	}
	return max(lateMedians*usual, minHedgeDelay)
}

// median estimates the median of recent durations, in nanoseconds, by stepping
// towards each by a share of itself. The first steps are long, because the first
// answers are slow. Racing updates may be lost, which does no harm.
type median struct {
	atomic.Int64
	steps atomic.Int64 // the share is one in this many
}

func (m *median) observe(d time.Duration) {
	const maxSteps = 32
	steps := m.steps.Load()
	if steps < maxSteps {
		steps = m.steps.Add(1)
	}
	switch now := m.Load(); {
	case steps == 1:
		m.Store(int64(d))
	case int64(d) > now:
		m.Store(now + now/steps + 1)
	default:
		m.Store(now - now/steps)
	}
}
