package peer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Beat is how often links are checked, and idle neighbours exchange a frame.
const Beat = 250 * time.Millisecond

// Links to nodes other than neighbours close when idle, or the stalest first
// when there are too many, so that a node's cost does not grow with the cluster.
const (
	maxOnDemand = 256
	idleAfter   = 30 * time.Second
)

// watch gives every link its beat.
func (n *Network) watch() {
	ticker := time.NewTicker(Beat)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		}
		n.clock.beat()
		remotes := n.all()
		for _, r := range remotes {
			for _, l := range r.links {
				l.beat()
			}
		}
		n.evict(remotes)
	}
}

func (n *Network) evict(remotes []*remote) {
	remotes = slices.DeleteFunc(remotes, func(r *remote) bool { return r.links[Urgent].steady.Load() })
	if len(remotes) > maxOnDemand {
		slices.SortFunc(remotes, func(a, b *remote) int { return cmp.Compare(b.used.Load(), a.used.Load()) })
	}
	for rank, r := range remotes {
		if rank >= maxOnDemand || n.clock.awakeSince(instant(r.used.Load())) > idleAfter {
			n.forget(r)
		}
	}
}

func (n *Network) forget(r *remote) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.links[Urgent].steady.Load() {
		return // Keep came in between
	}
	delete(n.remotes, r.id)
	if r.close(); r.state() == down {
		n.reports.changed(r.id, true)
	}
}

// instant is a reading of the monotonic clock, so jumps of the time of day do
// not matter. Zero is none.
type instant time.Duration

// clock tells the time, and notices when this process was not running: others
// were not silent then, we were deaf.
type clock struct {
	start    time.Time
	lastBeat atomic.Int64
	woke     atomic.Int64 // when the latest pause ended
}

// paused is the gap between beats that means the process stood still.
const paused = 2 * Beat

func newClock() *clock { return &clock{start: time.Now().Add(-1)} }

func (c *clock) now() instant { return instant(time.Since(c.start)) }

func (c *clock) beat() {
	now := int64(c.now())
	if time.Duration(now-c.lastBeat.Load()) > paused {
		c.woke.Store(now)
	}
	c.lastBeat.Store(now)
}

// awakeSince returns the time since then, or since the latest pause if that is less.
func (c *clock) awakeSince(then instant) time.Duration {
	now := int64(c.now())
	if time.Duration(now-c.lastBeat.Load()) > paused {
		return 0 // just woken, and before the beat that will notice
	}
	return max(0, time.Duration(now-max(int64(then), c.woke.Load())))
}
