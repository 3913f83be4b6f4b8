package peer

import (
	"sync/atomic"
	"time"
)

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
