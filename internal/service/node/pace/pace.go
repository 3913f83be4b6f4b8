// Package pace holds the times by which a node waits, passes over and tries again.
package pace

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Deadline is when a request is given up. Clients are promised 2 s, and a request
// may have queued in the kernel before a node sees it.
const Deadline = 1500 * time.Millisecond

const (
	// firstPatience holds until a decision has been timed.
	firstPatience = 50 * time.Millisecond
	// minPatience keeps the scheduler's own hiccups from looking like failures.
	minPatience = 5 * time.Millisecond
	// maxPatience leaves room for several tries before the deadline.
	maxPatience = 400 * time.Millisecond
)

// Pace learns how long a decision usually takes, as TCP learns a round trip, so
// that the same timers suit one rack and three continents.
type Pace struct {
	mu              sync.Mutex
	mean, deviation time.Duration
	patience        atomic.Int64
}

// Observe takes in how long one decision took.
func (p *Pace) Observe(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mean == 0 {
		p.mean, p.deviation = took, took/2
	}
	// A wait that was cut short by a hedge says little of the usual one.
	took = min(took, 2*p.Limit())
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 16
	p.mean += (took - p.mean) / 16
	p.patience.Store(int64(min(max(2*p.mean+4*p.deviation, minPatience), maxPatience)))
}

// Limit returns the wait beyond which something is probably wrong.
func (p *Pace) Limit() time.Duration {
	if patience := p.patience.Load(); patience != 0 {
		return time.Duration(patience)
	}
	return firstPatience
}

// Hedge returns how long a call waits before it looks whether to ask another replica.
func (p *Pace) Hedge(earlier int) time.Duration {
	return min(p.Limit()<<min(earlier, 8), maxPatience)
}

// Forbearance returns how long a call waits for a replica that is not silent.
func (p *Pace) Forbearance() time.Duration { return min(7*p.Limit(), Deadline/2) }

// Retry returns how long a replica waits before it tries a slot again. The
// spread lets one of two duelling proposers get ahead of the other.
func (p *Pace) Retry(earlier int) time.Duration {
	delay := p.Hedge(earlier)
	return delay + rand.N(delay)
}

var processStart = time.Now()

// Now is a clock that never steps back, and whose reading fits an atomic or a message.
func Now() time.Duration { return time.Since(processStart) }
