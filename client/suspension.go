package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// Go's clock and its timers stand still while the machine is suspended, but the nodes go on counting a lease.

// wakeCheck is how soon after a suspension the context of a lapsed term ends.
const wakeCheck = 50 * time.Millisecond

// suspensions measures how long the machine has been suspended in all.
type suspensions struct {
	read func() time.Duration // may give too little, if the process is descheduled meanwhile
	most atomic.Int64
}

func (s *suspensions) total() time.Duration {
	for now := int64(s.read()); ; {
		if most := s.most.Load(); now <= most || s.most.CompareAndSwap(most, now) {
			return time.Duration(max(now, most))
		}
	}
}

// leaseTime is the time by a clock that counts suspension.
func (c *Client) leaseTime() time.Time { return time.Now().Add(c.suspensions.total()) }

// heldTerms are those that a client renews.
type heldTerms struct {
	mu      sync.Mutex
	all     map[*Term]bool
	watched bool
}

// watchOver ends the term if it lapses in a suspension. One timer serves all terms.
func (c *Client) watchOver(t *Term) (stop func()) {
	h := &c.terms
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.watched {
		h.all, h.watched = map[*Term]bool{}, true
		go c.watchTerms()
	}
	h.all[t] = true
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.all, t)
	}
}

func (c *Client) watchTerms() {
	h, ticks := &c.terms, time.Tick(wakeCheck)
	for again := true; again; {
		select {
		case <-ticks:
		case <-c.open.Done():
			return
		}
		h.mu.Lock()
		now := c.leaseTime()
		for t := range h.all {
			t.endIfLapsed(now)
		}
		again = len(h.all) > 0
		h.watched = again
		h.mu.Unlock()
	}
}
