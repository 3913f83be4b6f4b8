package node

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// firstPatience holds until a decision has been timed.
	firstPatience = 50 * time.Millisecond
	// minPatience keeps the scheduler's own hiccups from looking like failures.
	minPatience = 5 * time.Millisecond
	// maxPatience leaves room for several tries before the deadline.
	maxPatience = 400 * time.Millisecond
)

// pace learns how long a decision usually takes, as TCP learns a round trip, so
// that the same timers suit one rack and three continents.
type pace struct {
	mu              sync.Mutex
	mean, deviation time.Duration
	patience        atomic.Int64
}

func (p *pace) observe(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mean == 0 {
		p.mean, p.deviation = took, took/2
	}
	// A wait that was cut short by a hedge says little of the usual one.
	took = min(took, 2*p.limit())
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 16
	p.mean += (took - p.mean) / 16
	p.patience.Store(int64(min(max(2*p.mean+4*p.deviation, minPatience), maxPatience)))
}

// limit returns the wait beyond which something is probably wrong.
func (p *pace) limit() time.Duration {
	if patience := p.patience.Load(); patience != 0 {
		return time.Duration(patience)
	}
	return firstPatience
}

// hedge returns how long a call waits before it looks whether to ask another replica.
func (p *pace) hedge(earlier int) time.Duration {
	return min(p.limit()<<min(earlier, 8), maxPatience)
}

// forbearance returns how long a call waits for a replica that is not silent.
func (p *pace) forbearance() time.Duration { return min(7*p.limit(), deadline/2) }

// retry returns how long a replica waits before it tries a slot again. The
// spread lets one of two duelling proposers get ahead of the other.
func (p *pace) retry(earlier int) time.Duration {
	delay := p.hedge(earlier)
	return delay + rand.N(delay)
}
