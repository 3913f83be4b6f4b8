package sums

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// A proposal bears the time of the node that took it, whose clock may differ from this one's. So what is recent is judged by the
// proposals themselves: a store notes how far the times of its new votes lie from its own clock. The replicas of a group get the
// same votes, and so keep the same seconds apart, whatever their own clocks say. A summary then names the seconds that it leaves out.

const (
	// Votes whose offsets are within sameClock count as those of one clock.
	sameClock = time.Second
	// Old votes that are copied or repeated soon drift by more than that. A clock that has lasted for keptAfter has its seconds kept
	// apart until it has been gone for keptUntil. It is left out of summaries for a part of that time, in which the other replicas keep them too.
	keptAfter, keptUntil       = 2500 * time.Millisecond, 30 * time.Second
	leftOutAfter, leftOutUntil = 5 * time.Second, 5 * time.Second
	// A slower clock passes through the same seconds later. If it is within keptNear, they are kept until then. If it is within leftOutNear,
	// they are also left out until then. Otherwise only the slower clock's records of a second are left out, which apartSeconds without any tell
	// from the others'. These bounds are far apart, so replicas need not agree on how near two clocks are.
	keptNear, leftOutNear, apartSeconds = 30 * time.Second, 20 * time.Second, 10
	// widestStretch of near clocks bounds the memory.
	widestStretch = time.Minute
	mostClocks    = 32
)

// Clocks are those by which a node's votes were proposed. The zero value knows only the node's own.
type Clocks struct {
	mu    sync.Mutex
	heard []clock // in order of offset
}

type clock struct {
	offset      time.Duration
	first, last time.Time
}

// Note takes in the time of a proposal that has just been voted for, in Unix milliseconds.
func (c *Clocks) Note(proposed uint64, now time.Time) {
	offset := time.UnixMilli(int64(proposed)).Sub(now)
	if offset.Abs() <= sameClock {
		offset = 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard = slices.DeleteFunc(c.heard, func(k clock) bool {
		gone := now.Sub(k.last)
		return gone > keptUntil || gone > leftOutUntil && k.last.Sub(k.first) < keptAfter
	})
	i := 0
	for i < len(c.heard) && c.heard[i].offset+sameClock < offset {
		i++
	}
	if i < len(c.heard) && c.heard[i].offset-sameClock <= offset {
		c.heard[i].last = now
	} else if len(c.heard) < mostClocks {
		c.heard = slices.Insert(c.heard, i, clock{offset, now, now})
	}
}

// Window is the seconds from one to another, both included.
type Window struct{ From, To int64 }

func (w Window) has(unix int64) bool { return w.From <= unix && unix <= w.To }

// windows returns the seconds around the clocks that have lasted, and are not gone. It returns nil if those all agree with the node's own.
func (c *Clocks) windows(now time.Time, lasted, gone, near time.Duration, back int64) (windows []Window) {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := func(k clock) bool { return k.last.Sub(k.first) >= lasted && now.Sub(k.last) <= gone }
	if !slices.ContainsFunc(c.heard, func(k clock) bool { return k.offset != 0 && counts(k) }) {
		return nil
	}
	var first, last time.Duration // the offsets at the ends of the last window
	for _, k := range c.heard {
		if !counts(k) {
			continue
		}
		unix := now.Add(k.offset).Unix()
		if windows == nil || k.offset-last > near || k.offset-first > widestStretch {
			windows, first = append(windows, Window{From: unix - back}), k.offset
		}
		windows[len(windows)-1].To, last = unix+keptSeconds, k.offset
	}
	return windows
}

// Present says which seconds are recent at some moment.
type Present struct {
	// Unix is the present second, by a clock that proposes.
	Unix int64
	own  int64    // by the node's own
	kept []Window // nil stands for those around Unix
}

// Present returns that of a moment.
func (c *Clocks) Present(now time.Time) Present {
	if kept := c.windows(now, keptAfter, keptUntil, keptNear, keptSeconds); kept != nil {
		return Present{kept[len(kept)-1].To - keptSeconds, now.Unix(), kept}
	}
	return Present{Unix: now.Unix(), own: now.Unix()}
}

func (p *Present) isRecent(unix int64) bool {
	if p.kept == nil {
		return p.Unix-keptSeconds <= unix && unix <= p.Unix+keptSeconds
	}
	return slices.ContainsFunc(p.kept, func(w Window) bool { return w.has(unix) })
}

// Cut says which recent seconds a part leaves out: those in Windows, or if that is nil, all from Before on.
type Cut struct {
	Before  int64
	Windows []Window
}

// Everything leaves out nothing.
var Everything = Cut{Before: math.MaxInt64}

// Ripe returns the cut that leaves out the records which may be on their way at a moment.
func (c *Clocks) Ripe(now time.Time) Cut {
	return Cut{now.Unix() - RipeSeconds, c.windows(now, leftOutAfter, leftOutUntil, leftOutNear, RipeSeconds)}
}

// leavesOut is for the records of a second, of which the last came some seconds ago.
func (c *Cut) leavesOut(unix, age int64) bool {
	return c.Windows == nil && unix >= c.Before || slices.ContainsFunc(c.Windows, func(w Window) bool {
		return w.has(unix) && age <= w.To-keptSeconds-unix+apartSeconds // or they are those of a clock beyond the window
	})
}

// inWindows takes the place of Before in the encoding of a cut that has windows.
const inWindows = 1

func (c *Cut) append(b []byte) []byte {
	if c.Windows == nil {
		return wire.AppendUint(b, uint64(c.Before))
	}
	b = wire.AppendUint(wire.AppendUint(b, inWindows), uint64(len(c.Windows)))
	for _, w := range c.Windows {
		b = wire.AppendUint(wire.AppendUint(b, uint64(w.From)), uint64(w.To))
	}
	return b
}

func readCut(r *wire.Reader) Cut {
	c := Cut{Before: int64(r.Uint())}
	if c.Before == inWindows {
		for range r.UpTo(mostClocks) {
			c.Windows = append(c.Windows, Window{int64(r.Uint()), int64(r.Uint())})
		}
	}
	return c
}
