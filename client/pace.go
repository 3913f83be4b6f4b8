package client

import (
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

const (
	// An attempt is late after lateMedians times the usual answer. The median is
	// used because two sick nodes of five would drag a higher quantile along.
	lateMedians = 3
	// minHedgeDelay keeps a scheduler's hiccup from passing for a failure.
	minHedgeDelay = 5 * time.Millisecond
	// firstHedgeDelay holds until there has been an answer.
	firstHedgeDelay = 50 * time.Millisecond

	// With crowd attempts on their way to a node, writes to it are spaced by a
	// share of the time spent queueing: up to maxGap, and not at all below minGap.
	crowd          = 16
	queueingPerGap = 4
	minGap, maxGap = time.Millisecond, 8 * time.Millisecond
)

// pace learns how long some groups take to answer this client.
type pace struct {
	// A win takes a round and a flush, and most other answers take neither. Kept
	// together, many reads would make every proposal look late.
	wins, others median
	// best is the quickest win, which took distance and disks but no queue.
	best atomic.Int64
}

func (p *pace) observe(outcome stream.Outcome, took time.Duration) {
	if outcome == stream.Won {
		p.wins.observe(took)
		if best := p.best.Load(); best == 0 || int64(took) < best {
			p.best.Store(int64(took))
		}
	} else {
		p.others.observe(took)
	}
}

func (p *pace) usual() time.Duration { return time.Duration(max(p.wins.Load(), p.others.Load())) }

func (p *pace) queueing() time.Duration { return time.Duration(p.wins.Load() - p.best.Load()) }

// observe counts an answer for the whole cluster, and for each replica of its slot.
func (c *Client) observe(slot string, outcome stream.Outcome, took time.Duration) {
	c.answers.Add(1)
	c.pace.observe(outcome, took)
	if m := c.links.layout.Load(); m != nil {
		for _, l := range m.holders[m.Locate(slot).Group] {
			l.pace.observe(outcome, took)
		}
	}
}

// hedgeDelay returns how long an attempt may take before it is late. In a large
// cluster a few groups may be far slower than the rest. Their nodes are not sick
// for that, and to move calls among them would only add to their load.
func (l *link) hedgeDelay() time.Duration {
	usual := max(l.client.pace.usual(), l.pace.usual())
	if usual == 0 {
		return firstHedgeDelay
	}
	return max(lateMedians*usual, minHedgeDelay)
}

// writeGap returns the time to leave between writes. In a large cluster calls reach
// each link in a trickle, and a packet costs a node more than the call in it. Where
// they will queue anyway, they lose little by leaving together.
func (l *link) writeGap() time.Duration {
	if gap := l.pace.queueing() / queueingPerGap; l.window.used >= crowd && gap >= minGap {
		return min(gap, maxGap)
	}
	return 0
}

// median estimates the median of recent durations, in nanoseconds, by stepping
// towards each by a share of itself. The first steps are long, because the first
// answers are slow, and it starts afresh when many in a row are far slower. Racing updates may be lost, which does no harm.
type median struct {
	atomic.Int64
	steps  atomic.Int64 // the share is one in this many
	misses atomic.Int64 // durations in a row that were far slower
}

func (m *median) observe(d time.Duration) {
	const maxSteps, maxMisses, far = 32, 8, 4
	if now := time.Duration(m.Load()); d < far*now {
		m.misses.Store(0)
	} else if m.misses.Add(1) >= maxMisses {
		m.misses.Store(0)
		m.steps.Store(0)
	}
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
