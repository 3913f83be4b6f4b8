package client

import (
	"container/heap"
	"math"
	"time"
)

// surgeAfter is how long a queue may grow, while its node answers, before that counts as a surge.
const surgeAfter = 500 * time.Millisecond

// queue is the attempts that wait for a link's window. It holds none that is withdrawn.
//
// They go oldest first, which is what promise 4 needs after an outage. But a surge leaves more calls than will ever be served, and new
// ones would be late until the last of those had timed out. So from a surge until the queue is empty, the newest and the oldest take
// turns. No call then waits more than twice as long as it would in order.
type queue struct {
	attempts attempts

	// The node has answered calls from movingSince to movedAt, without a pause.
	movingSince, movedAt time.Time

	surge       bool
	newest      []*attempt // the single calls that have joined since then, in order; some have left
	newestsTurn bool
}

func (q *queue) len() int { return len(q.attempts) }

func (q *queue) noteAnswer(now time.Time) {
	if now.Sub(q.movedAt) >= surgeAfter {
		q.movingSince = now
	}
	q.movedAt = now
}

func (q *queue) add(a *attempt, now time.Time) {
	if a.since, a.ahead = now, q.len(); a.ahead == 0 {
		q.surge, q.newest = false, nil
	} else if oldest := q.attempts[0]; now.Sub(oldest.since) >= surgeAfter && a.ahead > oldest.ahead*3/2 {
		q.surge = q.surge || oldest.since.After(q.movingSince) && q.movedAt.After(oldest.since) && !oldest.call.stranded
	}
	if heap.Push(&q.attempts, a); q.surge && a == &a.call.first && a.call.batch == nil {
		q.newest, a.call.listed = append(q.newest, a), true
	}
}

// take removes the attempt that is to be sent next, of which there must be one. needs is how long an answer may take.
func (q *queue) take(now time.Time, needs time.Duration) *attempt {
	// Calls that have too little time left move to the back, in reverse order.
	for a := q.attempts[0]; a.rank == a.call.rank && !a.call.deadline.IsZero() && a.call.deadline.Sub(now) < needs; a = q.attempts[0] {
		a.rank = math.MaxUint64 - a.rank
		heap.Fix(&q.attempts, 0)
	}
	for len(q.newest) > 0 && q.newest[0].queued == 0 {
		q.newest[0], q.newest = nil, q.newest[1:]
	}
	for q.newestsTurn = !q.newestsTurn; q.newestsTurn && len(q.newest) > 0; {
		last := len(q.newest) - 1
		a := q.newest[last]
		if q.newest[last], q.newest = nil, q.newest[:last]; a.queued != 0 {
			return heap.Remove(&q.attempts, a.queued-1).(*attempt)
		}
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
}

func (h *attempts) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h, a.queued = nil, (*h)[:last], 0
	return a
}
