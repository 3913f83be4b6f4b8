// Package admission decides which calls a node takes on, and which it turns away
// as overloaded. It is told the time, so its tests run on a simulated clock.
//
// A refusal is worse than a wait, and cures only one kind of wait: that for processors.
// On slow disks or long links calls take longer, but as many get through. So the door
// does not judge by how long calls take. It has two bounds on the calls in flight, and
// as a rule both are out of the way. One holds while processors have a standing queue
// (queue.go). The other closes as calls time out, for whatever reason.
package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/pace"
)

const (
	// maxAdmitted and maxAdmittedBytes bound memory when nothing can be decided.
	maxAdmitted      = 1 << 14
	maxAdmittedBytes = 256 << 20
	// minChoked calls are let in even while all time out, to find out when that ends.
	// From so many on, a node also counts as busy.
	minChoked = 64
	// timeOutCost is how many answers make up for one time-out.
	timeOutCost = 4
	// period is how often the queue is looked at.
	period = 100 * time.Millisecond
)

// Door counts the calls in flight, and sheds those that would only lengthen a queue.
type Door struct {
	sync func() time.Duration

	mu           sync.Mutex
	calls, bytes int // in flight
	trusted      int // the bound that time-outs lower and answers raise
	queue        queue

	since    time.Time // when the period began
	answered int
	waited   time.Duration // by those answered, in all
	best     time.Duration // the least mean wait of any period

	slowed atomic.Int64 // the last period's mean wait, less the best
}

// NewDoor returns a Door that stands wide open. It asks sync how long the node's
// disk last kept a flush waiting.
func NewDoor(sync func() time.Duration) *Door {
	return &Door{sync: sync, trusted: maxAdmitted, queue: newQueue(), best: never}
}

// Admit reports whether a call with a value of the given size may start. If so,
// it must be released.
func (d *Door) Admit(size int, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.since) >= period {
		d.endPeriod(now)
	}
	if d.calls >= d.trusted || d.bytes+size > maxAdmittedBytes || !d.queue.admits(d.calls, now) {
		return false
	}
	d.calls++
	d.bytes += size
	return true
}

// Release ends a call. took is how long the replicas took to answer it, or zero
// if they did not, or were not asked.
func (d *Door) Release(size int, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.calls--
	d.bytes -= size
	if took > 0 {
		d.answered++
		d.waited += took
		d.trusted = min(d.trusted+1, maxAdmitted)
	}
}

// TimedOut notes a call that met its deadline. Without a majority the truth is
// "unavailable", not "overloaded", and the door stays open for its return.
func (d *Door) TimedOut(majority bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if majority {
		d.trusted = max(d.trusted-timeOutCost, minChoked)
	} else {
		d.trusted = maxAdmitted
	}
}

// Calls returns how many are in flight.
func (d *Door) Calls() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.calls
}

// Busy reports whether many calls are in flight.
func (d *Door) Busy() bool { return d.Calls() >= minChoked }

// Crowded reports whether more calls are in flight than a node takes on while it sheds.
func (d *Door) Crowded() bool { return d.Calls() > minShedding }

// Queueing returns how much longer than at their best calls have lately taken, if they are many.
func (d *Door) Queueing() time.Duration { return time.Duration(d.slowed.Load()) }

func (d *Door) endPeriod(now time.Time) {
	var mean, slowed time.Duration
	if d.answered > 0 {
		mean = d.waited / time.Duration(d.answered)
		if d.best = min(d.best, mean); d.calls >= minChoked {
			slowed = mean - d.best
		}
	}
	d.slowed.Store(int64(slowed))
	if now.Sub(d.since) < 2*period {
		d.queue.revise(d.calls, d.answered, mean, max(slowed-pace.FlushesPerRound*d.sync(), 0), now)
	} else {
		d.queue.lapse(now) // no call came for a while, so what was seen was a burst that is over
	}
	d.since, d.answered, d.waited = now, 0, 0
}
