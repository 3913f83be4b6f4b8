package socket

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Rhythm lets the rest of a node keep time with a [Loop] that ticks: the loop then also reads the links to other nodes, and its
// rounds are when the node's output leaves. So the node wakes only for those rounds, and no packet has to wake it, which costs the
// sender as much as the receiver. journal/a-node-works-in-rounds.md has the measurements.
//
// The loop leads only while each round takes all of its input, so a link never waits behind a queue of clients.
type Rhythm struct {
	// Beat is called after each round of a loop that leads, and once when it has stopped leading. It returns how soon
	// the next round is due, or no more than 0 to leave that to the loop.
	Beat func() time.Duration

	leader atomic.Pointer[Loop]
	mu     sync.Mutex
	guests map[*Conn]struct{}
}

// Leads reports whether Beat will be called again. It is false for nil.
func (r *Rhythm) Leads() bool { return r != nil && r.leader.Load() != nil }

// Rest is [Conn.Rest] in the loop that leads. It fails if none does.
func (r *Rhythm) Rest(c *Conn, onInput func()) bool {
	if !r.Leads() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.leader.Load()
	if l == nil {
		return false
	}
	if c.host == nil {
		c.mu.Lock()
		r.guests[c], c.guest = struct{}{}, true
		c.mu.Unlock()
	}
	return c.Rest(l, onInput)
}

// lead is for the loop's goroutine.
func (r *Rhythm) lead(l *Loop) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.guests == nil {
		r.guests = map[*Conn]struct{}{}
	}
	for c := range r.guests {
		c.mu.Lock()
		if c.watcher == nil {
			delete(r.guests, c)
		}
		c.mu.Unlock()
	}
	r.leader.Store(l)
}

// resign gives each guest a goroutine again. It is for the loop's goroutine.
func (r *Rhythm) resign() {
	if !r.Leads() {
		return
	}
	r.mu.Lock()
	r.leader.Store(nil)
	for c := range r.guests {
		c.mu.Lock()
		c.unwatch()
		if c.onInput != nil {
			go c.onInput()
		}
		c.onInput = nil
		c.mu.Unlock()
	}
	clear(r.guests)
	r.mu.Unlock()
	r.Beat()
}
