package node

import (
	"sync"
	"sync/atomic"
	"time"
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
	// maxWaiting bounds the reads that wait for a decision.
	maxWaiting = 1 << 16

	// maxQueueing is how much longer than at their best calls may take on average.
	maxQueueing = 100 * time.Millisecond
	// chokedFor outlasts the wait for the next calls to time out, if they are going to.
	chokedFor = deadline + 3*admissionPeriod
	// admissionPeriod is how often the limit is revised.
	admissionPeriod = 100 * time.Millisecond
)

// admission sheds the calls that would only lengthen a queue. While answers come
// late, it lets in as many calls as the cluster answers in a tolerable wait
// (Little's law). Otherwise the limit drifts up and out of the way, so a burst
// is absorbed.
//
// Calls also pile up when a majority is down, and then the truth is "unavailable",
// not "overloaded". So a lack of answers counts only while a majority is in reach.
type admission struct {
	mu           sync.Mutex
	calls, bytes int // in flight
	limit        int

	since    time.Time // when the period began
	shed     bool
	answered int
	waited   time.Duration // by those answered, in all
	best     time.Duration // the least mean wait of any period: distance and disks, not queues
	expired  int           // calls that timed out, among many, with a majority in reach
	choked   time.Time     // when a period last had more of those than answers

	queued atomic.Int64 // the last period's mean wait, less the best
}

func newAdmission() *admission { return &admission{limit: maxAdmitted, best: deadline} }

// admit reports whether a call with a value of the given size may start. If so,
// it must be released.
func (a *admission) admit(size int, now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now.Sub(a.since) >= admissionPeriod {
		a.revise(now)
	}
	if a.calls >= a.limit || a.bytes+size > maxAdmittedBytes {
		a.shed = true
		return false
	}
	a.calls++
	a.bytes += size
	return true
}

// release ends a call. took is how long the replicas took to answer it, or zero
// if they did not, or were not asked.
func (a *admission) release(size int, took time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.calls--
	a.bytes -= size
	if took > 0 {
		a.answered++
		a.waited += took
	}
}

// timedOut notes a call that met its deadline.
func (a *admission) timedOut(majority bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !majority {
		a.choked, a.expired = time.Time{}, 0
	} else if a.calls >= minChoked {
		a.expired++
	}
}

// busy reports whether many calls are in flight.
func (a *admission) busy() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.calls >= minChoked
}

// queueing returns how long calls have lately waited for each other.
func (a *admission) queueing() time.Duration { return time.Duration(a.queued.Load()) }

func (a *admission) revise(now time.Time) {
	periods := float64(now.Sub(a.since)) / float64(admissionPeriod)
	limit := float64(a.limit) * (1 + periods/4)
	a.queued.Store(0)
	if a.answered > 0 {
		mean := a.waited / time.Duration(a.answered)
		a.best = min(a.best, mean)
		if a.calls >= minChoked {
			a.queued.Store(int64(mean - a.best))
		}
		// A period runs over only if no call came. The late answers were then those
		// of a burst that is over, and are no reason to shed the next.
		if tolerable := a.best + maxQueueing; mean > tolerable && periods < 2 {
			limit = float64(a.answered) / periods * float64(tolerable) / float64(admissionPeriod)
		}
	}
	floor := minAdmitted
	if a.shed {
		floor = minShedding
	}
	a.limit = max(int(min(limit, maxAdmitted)), floor)
	if a.expired > a.answered && periods < 2 {
		a.choked = now
	}
	if now.Sub(a.choked) < chokedFor {
		a.limit = min(a.limit, max(int(float64(a.answered)/periods), minChoked))
	}
	a.since, a.shed, a.answered, a.expired, a.waited = now, false, 0, 0, 0
}
