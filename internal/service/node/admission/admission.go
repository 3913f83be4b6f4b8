// Package admission decides which calls a node takes on, and which it turns away
// as overloaded. It is told the time, so its tests run on a simulated clock.
package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/pace"
)

const (
	// minAdmitted calls may always be in flight, however slow. They cost little,
	// and clients that each wait for an answer slow down of their own accord.
	minAdmitted = 1 << 10
	// minShedding replaces it once calls are shed anyway, to keep the others prompt.
	minShedding = 256
	// minChoked replaces it while most calls time out. Each is then tried again and again
	// on every replica, and a small part of the usual load keeps the cluster choked.
	minChoked = 64
	// maxAdmitted and maxAdmittedBytes bound memory when nothing can be decided.
	maxAdmitted      = 1 << 14
	maxAdmittedBytes = 256 << 20

	// maxQueueing is how much longer than at their best calls may take on average, while
	// others are shed. It takes firstQueueing to begin, for a refusal is worse than a wait.
	maxQueueing   = 100 * time.Millisecond
	firstQueueing = 250 * time.Millisecond
	// maxDistance is the longest wait that is put down to links grown slower. Much
	// beyond it, rounds are tried again before they end, and that is overload.
	maxDistance = 300 * time.Millisecond
	// chokedFor outlasts the wait for the next calls to time out, if they are going to.
	chokedFor = pace.Deadline + 3*period
	// period is how often the limit is revised.
	period = 100 * time.Millisecond
)

// Door sheds the calls that would only lengthen a queue. While answers come
// late, it lets in as many calls as the cluster answers in a tolerable wait
// (Little's law). Otherwise the limit drifts up and out of the way, so a burst
// is absorbed.
//
// Calls also pile up when a majority is down, and then the truth is "unavailable",
// not "overloaded". So a lack of answers counts only while a majority is in reach.
type Door struct {
	mu           sync.Mutex
	calls, bytes int // in flight
	limit        int
	crowded      time.Time // when more than minShedding calls last were

	since    time.Time // when the period began
	shed     bool
	answered int
	waited   time.Duration // by those answered, in all
	best     time.Duration // the mean wait that is due to distance and disks, not to queues
	expired  int           // calls that timed out, among many, with a majority in reach
	choked   time.Time     // when a period last had more of those than answers

	queued atomic.Int64 // the last period's mean wait, less the best
}

// NewDoor returns a Door that stands wide open.
func NewDoor() *Door { return &Door{limit: maxAdmitted, best: pace.Deadline} }

// Admit reports whether a call with a value of the given size may start. If so,
// it must be released.
func (d *Door) Admit(size int, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calls > minShedding {
		d.crowded = now
	}
	if now.Sub(d.since) >= period {
		d.revise(now)
	}
	if d.calls >= d.limit || d.bytes+size > maxAdmittedBytes {
		d.shed = true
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
	}
}

// TimedOut notes a call that met its deadline.
func (d *Door) TimedOut(majority bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !majority {
		d.choked, d.expired = time.Time{}, 0
	} else if d.calls >= minChoked {
		d.expired++
	}
}

// Busy reports whether many calls are in flight.
func (d *Door) Busy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.calls >= minChoked
}

// Crowded reports whether more calls are in flight than a node takes on while it sheds.
func (d *Door) Crowded() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.calls > minShedding
}

// Queueing returns how long calls have lately waited for each other.
func (d *Door) Queueing() time.Duration { return time.Duration(d.queued.Load()) }

func (d *Door) revise(now time.Time) {
	periods := float64(now.Sub(d.since)) / float64(period)
	rate := float64(d.answered) / periods
	// A period runs over only if no call came. Its late answers and its time-outs were
	// then those of a burst that is over, and are no reason to shed the next.
	steady := periods < 2

	limit := float64(d.limit) * (1 + periods/4)
	mean := d.learnWait(now)
	switch tolerable := d.best + maxQueueing; {
	case steady && mean > tolerable && (d.shed || mean > d.best+firstQueueing):
		limit = rate * float64(tolerable) / float64(period)
	case d.shed && mean > 0:
		// A change shows only a wait later, so the room that is left is given out over that long.
		room := float64(tolerable) / float64(mean)
		limit = min(limit, float64(d.limit)*math.Pow(room, float64(period)/float64(mean)))
	}
	floor := minAdmitted
	if d.shed {
		floor = minShedding
	}
	d.limit = max(int(min(limit, maxAdmitted)), floor)

	if steady && d.expired > d.answered {
		d.choked = now
	}
	if now.Sub(d.choked) < chokedFor {
		// Where a call takes a good part of a period, as on slow disks, the rate alone would never rise.
		if d.expired == 0 {
			rate *= 2
		}
		d.limit = min(d.limit, max(int(rate), minChoked))
	}
	d.since, d.shed, d.answered, d.expired, d.waited = now, false, 0, 0, 0
}

// learnWait returns the period's mean wait, and works out how much of it was queueing.
func (d *Door) learnWait(now time.Time) (mean time.Duration) {
	d.queued.Store(0)
	if d.answered == 0 {
		return 0
	}
	mean = d.waited / time.Duration(d.answered)
	if now.Sub(d.crowded) > period+mean {
		// Shedding could not have made these calls fewer, so it is no cure for their
		// wait. Measured against faster days, the door would stay shut for ever.
		d.best = max(d.best, min(mean-maxQueueing/2, maxDistance))
	}
	d.best = min(d.best, mean)
	if d.calls >= minChoked {
		d.queued.Store(int64(mean - d.best))
	}
	return mean
}
