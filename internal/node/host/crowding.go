package host

import "time"

// Lateness alone does not tell a node that is short of processor time from one whose machine has hiccups: both wake a few milliseconds
// late. But the second has idle cores. A node is crowded if its cores are never idle, though its own work does not fill them,
// or if the host of its virtual machine takes much of them. Those cores still show some idle time.

const (
	// The cores are looked at in every crowdingSpan, for as long after the node was last late as watchedFor.
	crowdingSpan, watchedFor = 150 * time.Millisecond, 2 * time.Second
	// They count as never idle below one part in idleOneIn.
	idleOneIn = 20
	// stolenFrom is the share that is much. It varies widely, so it is a mean that fades over stolenSpans.
	stolenFrom, stolenSpans = 0.4, 3
)

// crowding is what a node has seen of its cores.
type crowding struct {
	spans int // for which it has been crowded, in a row

	lateAt, lookedAt  time.Time
	idle, stolen, all uint64
	stolenShare       float64
	used              time.Duration
}

// update looks at the cores if that is due. A node that has no reason to costs the kernel nothing, and is not crowded.
func (c *crowding) update(cfg *Config, cores int, hasReason bool, now time.Time) {
	if hasReason {
		c.lateAt = now
	}
	span := now.Sub(c.lookedAt)
	if now.Sub(c.lateAt) >= watchedFor || cfg.Idle == nil {
		*c = crowding{}
	} else if span >= crowdingSpan {
		idle, stolen, all := cfg.Idle()
		used := cfg.Used()
		isCrowded := false
		if c.all > 0 && all > c.all {
			c.stolenShare += (float64(stolen-min(c.stolen, stolen))/float64(all-c.all) - c.stolenShare) / stolenSpans
			isFull := float64(used-c.used) >= fullFrom*float64(cores)*float64(span)
			isCrowded = c.stolenShare >= stolenFrom || idleOneIn*(idle-min(c.idle, idle)) < all-c.all && !isFull
		}
		if c.spans++; !isCrowded {
			c.spans = 0
		}
		c.lookedAt, c.idle, c.stolen, c.all, c.used = now, idle, stolen, all, used
	}
}

// excuses reports whether a node's mean wait is only its machine's hiccups, since it is short and the cores have time to spare.
func (c *crowding) excuses(waits time.Duration) bool { return c.spans == 0 && waits < nap }
