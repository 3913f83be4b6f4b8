package admission

import (
	"math"
	"time"
)

// A busy node pings the other replicas. A ping waits wherever a round's messages wait
// for a processor, here and there, but for no disk. If even the quickest echo of a period
// is late, the queue is a standing one, and not that of one sick neighbour.

const (
	// pingGap is the time between pings.
	pingGap = period / 8

	// echoesPerCall bounds how much more a call queues than the quickest echo. It makes up to
	// three round trips, not by the quickest way, and its writes need processors too.
	echoesPerCall = 8

	// Shedding begins when calls queue for firstQueueing. Answers are old news, so
	// any later the newest calls would outwait their callers, who would then ask again.
	firstQueueing = 250 * time.Millisecond
	// maxQueueing is kept from then on: once some calls are refused, the rest may as well be prompt.
	maxQueueing = 100 * time.Millisecond
	// calmAfter is how long nothing must be shed for the overload to be over.
	calmAfter = 500 * time.Millisecond

	// Up to minAdmitted calls in flight begin no shedding, however slow. They cost little,
	// and clients that each wait for an answer slow down of their own accord.
	minAdmitted = 1 << 10
	// minShedding calls are let in even then.
	minShedding = 256

	never = time.Duration(math.MaxInt64)
)

// queue is the wait for processors, and the bound that keeps it short in an overload.
type queue struct {
	pinged   time.Time
	echo     time.Duration // the quickest of this period
	distance time.Duration // what an echo takes with no queue

	limit   int       // 0 unless in an overload
	shed    time.Time // when the limit last turned a call away
	crowded time.Time // when more than minShedding calls were last in flight
}

func newQueue() queue { return queue{echo: never, distance: never} }

// PingDue reports whether the caller is to ping another replica, and report the Echo.
func (d *Door) PingDue(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calls < minChoked || now.Sub(d.queue.pinged) < pingGap {
		return false
	}
	d.queue.pinged = now
	return true
}

// Echo takes in how long a ping took to come back.
func (d *Door) Echo(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.echo = min(d.queue.echo, took)
}

func (q *queue) admits(calls int, now time.Time) bool {
	if calls > minShedding {
		q.crowded = now
	}
	if q.limit == 0 || calls < q.limit {
		return true
	}
	q.shed = now
	return false
}

// revise sets the limit at the end of a period. mean is how long the answered calls took,
// and slowed the part of that which neither the best period nor this node's disk explains.
func (q *queue) revise(calls, answered int, mean, slowed time.Duration, now time.Time) {
	late, known := q.measure(now)
	queueing := min(slowed, echoesPerCall*late)
	switch {
	case q.limit == 0 && known && queueing > firstQueueing && calls > minAdmitted:
		q.limit, q.shed = calls, now
	case now.Sub(q.shed) > calmAfter:
		q.limit = 0
	}
	if q.limit > 0 && known && answered > 0 {
		// Little's law: let in as many as are answered in a tolerable wait. The quickest
		// echo is the first to show that a queue has gone, so the limit rises only by steps.
		tolerable := max(mean-queueing, 0) + maxQueueing
		q.limit = max(min(int(time.Duration(answered)*tolerable/period), q.limit*5/4), minShedding)
	}
}

// measure returns how long the period's quickest echo queued, if any came.
func (q *queue) measure(now time.Time) (late time.Duration, known bool) {
	echo := q.echo
	if q.echo = never; echo == never {
		return 0, false
	}
	if now.Sub(q.crowded) > period+echo {
		// Shedding could not have made these calls fewer, so the links have grown
		// slower. Measured against faster days, the door would stay shut for ever.
		q.distance = max(q.distance, echo-maxQueueing/(2*echoesPerCall))
	}
	q.distance = min(q.distance, echo)
	return echo - q.distance, true
}

// lapse ends a period in which calls stopped coming.
func (q *queue) lapse(now time.Time) {
	if q.echo = never; now.Sub(q.shed) > calmAfter {
		q.limit = 0
	}
}
