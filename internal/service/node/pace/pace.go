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
	// minRetry leaves time for other decisions to show whether a round has failed. No
	// caller waits for it when a node fails, since its call goes to another replica.
	minRetry = 25 * time.Millisecond
	// maxPatience leaves room for several tries before the deadline.
	maxPatience = 400 * time.Millisecond
)

// Pace learns how long a decision usually takes, as TCP learns a round trip, so
// that the same timers suit one rack and three continents.
type Pace struct {
	flush func() time.Duration

	mu              sync.Mutex
	mean, deviation time.Duration
	usual           atomic.Int64 // what nearly all decisions stay within; 0 until one is timed

	lastWon, lastWonAtOnce atomic.Int64 // as read from Now
	begun, ended           atomic.Int64 // proposals that needed a round
}

// New returns the pace of a node, which asks flush how long its disk now takes for one.
func New(flush func() time.Duration) *Pace { return &Pace{flush: flush} }

// observe takes in how long one decision took.
func (p *Pace) observe(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mean == 0 {
		p.mean, p.deviation = took, took/2
	}
	// A wait that was cut short by a hedge says little of the usual one.
	took = min(took, 2*p.Limit())
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 16
	p.mean += (took - p.mean) / 16
	p.usual.Store(int64(2*p.mean + 4*p.deviation))
}

// Limit returns the wait beyond which something is probably wrong.
func (p *Pace) Limit() time.Duration {
	if usual := time.Duration(p.usual.Load()); usual != 0 {
		return min(max(usual, minPatience), maxPatience)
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
	delay := max(p.Hedge(earlier), minRetry)
	return delay + rand.N(delay)
}

var processStart = time.Now()

// Now is a clock that never steps back, and whose reading fits an atomic or a message.
func Now() time.Duration { return time.Since(processStart) }
