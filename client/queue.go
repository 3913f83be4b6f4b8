package client

import (
	"container/heap"
	"math"
	"time"
)

const (
	// surgeAfter is how long a queue may grow, while its node answers, before that counts as a surge.
	surgeAfter = 500 * time.Millisecond
	// A call is fresh for so long after it first joined a queue. It can then still be answered within promise 4.
	freshFor = 1500 * time.Millisecond
	// A backlog ebbs while the calls that begin are less than ebbsBelow of those that are answered, in about the last ebbSpan.
	ebbsBelow, ebbSpan = 0.85, 500 * time.Millisecond
	maxPasses          = 16
)

// queue is the attempts that wait for a link's window. It holds none that is withdrawn.
//
// They go oldest first, which is what promise 4 needs after an outage. But a surge leaves more calls than will ever be served, and new
// ones would be late until the last of those had timed out. So from a surge until the queue is empty, the newest and the oldest take
// turns. Once the backlog ebbs, fresh calls take every turn that they need. Callers who wait for each answer make no ebb, so they cannot starve each other.
type queue struct {
	*backlog
	attempts    attempts
	newest      []*attempt // the single calls that have joined in a surge, in order; some have left
	newestsTurn bool
	freshShedAt time.Time
}

// backlog is what shows a surge. A lane of requests has one for all its queues, since those pass their calls to each other, and
// each may get only a few answers in a second.
type backlog struct {
	waiting int
	// Calls have been answered from movingSince to movedAt, without a pause.
	movingSince, movedAt time.Time
	surge                bool
	passes               int // see mayPass

	begun, answered float64 // which fade
	fadedAt         time.Time
}

func (b *backlog) ebbs() bool { return b.surge && b.begun < ebbsBelow*b.answered }

// count takes in calls that have begun or been answered. Outside a surge, which is the usual case, it needs no clock.
func (b *backlog) count(begun, answered float64) {
	if !b.surge {
		return
	}
	now := time.Now()
	fade := math.Exp(-float64(now.Sub(b.fadedAt)) / float64(ebbSpan))
	b.begun, b.answered, b.fadedAt = b.begun*fade+begun, b.answered*fade+answered, now
}

// mayPass reports whether a request is sent at once in an ebb, though the window is full. That may be a single call wide, which is too
// little to keep fresh calls in time. Each answer earns one pass, so they add no more to an overload than the nodes serve.
func (b *backlog) mayPass(call *call) bool {
	if !b.ebbs() || b.passes == 0 || !call.client.carriesRequests() || !call.isFresh(time.Now()) {
		return false
	}
	if b.passes--; call.queuedAt.IsZero() {
		call.queuedAt, call.ahead = time.Now(), b.waiting
	}
	return true
}

func (c *lane) newQueue() queue {
	if c.carriesRequests() {
		return queue{backlog: &c.backlog}
	}
	return queue{backlog: new(backlog)}
}

func (q *queue) len() int { return len(q.attempts) }

func (q *queue) noteAnswer(now time.Time) {
	if now.Sub(q.movedAt) >= surgeAfter {
		q.movingSince = now
	}
	q.count(0, 1)
	q.movedAt, q.passes = now, min(q.passes+1, maxPasses)
}

func (q *queue) noteShed(call *call, now time.Time) {
	if q.ebbs() && call.client.carriesRequests() && call.isFresh(now) {
		q.freshShedAt = now
	}
}

// yields reports whether the backlog is to leave the node's room to fresh calls, since one has just been shed, and none waits here.
func (q *queue) yields(now time.Time) bool {
	return now.Sub(q.freshShedAt) < freshFor && !q.hasFresh(now)
}

// hasFresh reports whether the last of the newest is fresh. It drops those that are not.
func (q *queue) hasFresh(now time.Time) bool {
	for len(q.newest) > 0 && !q.newest[0].isFresh(now) {
		q.newest[0], q.newest = nil, q.newest[1:]
	}
	for last := len(q.newest) - 1; last >= 0 && !q.newest[last].isFresh(now); last-- {
		q.newest[last], q.newest = nil, q.newest[:last]
	}
	return len(q.newest) > 0
}

func (q *queue) add(a *attempt, now time.Time) {
	if a.since = now; a.call.queuedAt.IsZero() { // one that is shed comes back, and is no newer for that
		a.call.queuedAt, a.call.ahead = now, q.waiting
	}
	if q.len() == 0 {
		q.newest = nil
	} else if oldest := q.attempts[0].call; !oldest.stranded && now.Sub(oldest.queuedAt) >= surgeAfter && q.waiting > oldest.ahead*3/2 {
		q.surge = q.surge || oldest.queuedAt.After(q.movingSince) && q.movedAt.After(oldest.queuedAt)
	}
	if heap.Push(&q.attempts, a); q.surge && a.isFresh(now) && a.call.batch == nil {
		q.newest, a.call.listed = append(q.newest, a), true
	}
}

func (a *attempt) isFresh(now time.Time) bool { return a.queued != 0 && a.call.isFresh(now) }

func (call *call) isFresh(now time.Time) bool {
	return call.queuedAt.IsZero() || now.Sub(call.queuedAt) < freshFor
}

// take removes the attempt that is to be sent next, of which there must be one. needs is how long an answer may take.
func (q *queue) take(now time.Time, needs time.Duration) *attempt {
	// Calls that have too little time left move to the back, in reverse order.
	for a := q.attempts[0]; a.rank == a.call.rank && !a.call.deadline.IsZero() && a.call.deadline.Sub(now) < needs; a = q.attempts[0] {
		a.rank = math.MaxUint64 - a.rank
		heap.Fix(&q.attempts, 0)
	}
	if q.newestsTurn = !q.newestsTurn; q.hasFresh(now) && (q.newestsTurn || q.ebbs()) {
		return heap.Remove(&q.attempts, q.newest[len(q.newest)-1].queued-1).(*attempt)
	}
	return heap.Pop(&q.attempts).(*attempt)
}

// attempts implements heap.Interface, with the lowest rank first.
type attempts []*attempt

func (h attempts) Len() int           { return len(h) }
func (h attempts) Less(i, j int) bool { return h[i].rank < h[j].rank }

func (h attempts) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].queued, h[j].queued = i+1, j+1
}

func (h *attempts) Push(a any) {
	*h = append(*h, a.(*attempt))
	a.(*attempt).queued = len(*h)
	a.(*attempt).link.queue.waiting++
}

func (h *attempts) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h, a.queued = nil, (*h)[:last], 0
	b := a.link.queue.backlog
	b.waiting--
	b.surge = b.surge && b.waiting > 0
	return a
}
