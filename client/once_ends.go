package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// The cost of a record is counted as a rate limit counts it: 1, and 1 more for each bytesPerCost.
	bytesPerCost = 4 << 10
	leastEndRoom = 32 // twice the cost of the largest
	// maxJumpingEnd is about the size of a renewal, in bytes. Larger ends would flood a slow link if they all went out of turn.
	maxJumpingEnd = 256
	// quickEnd is how soon a record must be answered to make room for more.
	quickEnd = time.Second
	// endTurn is how long one keeps its place without an answer, so that a stopped group does not hold up the others.
	endTurn = 6 * time.Second
	// maxEndTries bounds how often an end gets its DefaultTimeout while records are being shed.
	maxEndTries = 6
)

// endQueue lets a client record only as many ends of runs at once as are answered promptly. An end competes with
// its run's renewals for one slot, so those must stop while it is proposed. While it waits here, they go on, and its timeout has not begun.
type endQueue struct {
	mu         sync.Mutex
	waiting    []waitingEnd
	open, room int       // in cost
	answeredAt time.Time // or when the queue was last idle
	draining   bool
	growsAt    time.Time // set once a node has shed a record
	shedAt     time.Time
}

type waitingEnd struct {
	cost  int
	begin chan struct{}
}

// awaitTurn waits until an end of the given size may be proposed. The caller must then say whether that was answered.
// One that is about as small as its run's next renewal goes just before that, in its place.
func (q *endQueue) awaitTurn(size int, lease time.Duration, renewedAt time.Time) (done func(answered bool)) {
	quick, cost := quickEnd, 1+size/bytesPerCost
	begin := q.join(cost)
	if gap := lease / renewalsPerLease; gap > 0 {
		quick = min(quick, gap)
		if size <= maxJumpingEnd {
			jump := time.AfterFunc(gap*9/10-time.Since(renewedAt), func() { q.jump(begin) })
			defer jump.Stop()
		}
	}
	<-begin
	began, leave := time.Now(), sync.OnceFunc(func() { q.leave(cost) })
	lapse := time.AfterFunc(endTurn, func() {
		q.noteLapse(size)
		leave()
	})
	return func(answered bool) {
		lapse.Stop()
		if answered {
			q.noteAnswer(cost, time.Since(began) < quick)
		}
		leave()
	}
}

func (q *endQueue) join(cost int) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.open == 0 {
		q.room, q.answeredAt, q.growsAt = leastEndRoom, time.Now(), time.Time{}
	}
	begin := make(chan struct{})
	q.waiting = append(q.waiting, waitingEnd{cost, begin})
	q.admit()
	return begin
}

// jump lets an end begin out of turn, unless it has begun.
func (q *endQueue) jump(begin <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.IndexFunc(q.waiting, func(end waitingEnd) bool { return end.begin == begin }); i >= 0 {
		q.open += q.waiting[i].cost
		close(q.waiting[i].begin)
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
}

// isLimited reports whether records have just been shed, so that an end's timeout is no sign of an outage.
func (q *endQueue) isLimited() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.shedAt) < endTurn
}

func (q *endQueue) noteAnswer(cost int, quick bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch q.answeredAt = time.Now(); {
	case !quick:
		q.room = max(q.room-(cost+1)/2, min(q.room, leastEndRoom))
	case len(q.waiting) == 0:
	case q.growsAt.IsZero():
		q.room += (cost + 1) / 2
	case q.answeredAt.After(q.growsAt):
		q.room, q.growsAt = 2*q.room, q.answeredAt.Add(endTurn)
	}
}

// noteLapse makes more room after a small end that has had no answer. It has not filled the link, so its group may be stopped.
func (q *endQueue) noteLapse(size int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if size <= maxJumpingEnd && len(q.waiting) > 0 && q.growsAt.IsZero() {
		q.room++
	}
}

// slowDown takes note that a node has shed a record. It holds a refusal for the rate limit for a second or two, in
// which later ends would use up the rate again. So none begins until the open ones have left.
func (q *endQueue) slowDown() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.shedAt = time.Now(); len(q.waiting) > 0 {
		q.draining, q.room, q.growsAt = true, leastEndRoom/2, time.Now().Add(endTurn)
	}
}

func (q *endQueue) leave(cost int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open -= cost
	q.admit()
}

// admit lets all begin in an outage, or they would reach their timeouts one after another.
func (q *endQueue) admit() {
	q.draining = q.draining && q.open > 0
	for len(q.waiting) > 0 && (!q.draining && q.open+q.waiting[0].cost <= q.room || time.Since(q.answeredAt) >= DefaultTimeout) {
		q.open += q.waiting[0].cost
		close(q.waiting[0].begin)
		q.waiting = q.waiting[1:]
	}
}
