package client

import (
	"cmp"
	"container/heap"
	"errors"
	"iter"
	"math"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// lineTick is how often a link looks after its line, while that is not empty.
const lineTick = 10 * time.Millisecond

var errMoved = errors.New("another replica can take it sooner")

// line holds the attempts for which a node has no room. What is written cannot be withdrawn, so a
// node behind a long queue would spend itself on callers who have given up. Here those cost nothing.
//
// The order is that in which the calls began, whatever has happened to them since. So a
// call that is shed, refused or moved keeps its place, and none can be unlucky for long.
type line []*attempt

func (q line) Len() int           { return len(q) }
func (q line) Less(i, j int) bool { return q[i].rank < q[j].rank }

func (q line) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *line) Push(a any) {
	a.(*attempt).place = len(*q)
	*q = append(*q, a.(*attempt))
}

func (q *line) Pop() any {
	last := len(*q) - 1
	a := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return a
}

func (q line) holds(a *attempt) bool { return a.place < len(q) && q[a.place] == a }

// enqueue writes the attempt, or keeps it until there is room. A scout does not
// queue, or a node that froze during an overload would never be overtaken.
func (l *link) enqueue(a *attempt) {
	if a.prompt && !a.scout && l.window.room() <= 0 {
		a.queuedAt = time.Now()
		l.join(a)
	} else {
		l.write(a)
	}
	l.noteRoom()
}

// takeBack returns an attempt that was shed to the line, unless its call has gone elsewhere.
func (l *link) takeBack(a *attempt, now time.Time) bool {
	if a.events == nil || a.reported || a.scout {
		return false
	}
	a.queuedAt = cmp.Or(a.queuedAt, now)
	l.join(a)
	return true
}

func (l *link) join(a *attempt) {
	heap.Push(&l.line, a)
	if !l.ticking {
		l.ticking, l.lineSlot = true, a.request.Slot
		time.AfterFunc(lineTick, l.tick)
	}
}

// head returns the attempt whose turn it is, or nil. On the way it sends home those whose
// better replica is back. Those with too little time left, as the oldest have in a lasting
// overload, it puts at the very end, where the order is the reverse.
func (l *link) head(now time.Time) *attempt {
	const lastRanks = math.MaxInt64 / 2
	for len(l.line) > 0 {
		switch a := l.line[0]; {
		case a.passedOver != nil && a.passedOver.well():
			l.move(a, a.passedOver)
		case a.rank < lastRanks && !a.deadline.IsZero() && a.deadline.Sub(now) < l.hedgeDelay():
			a.rank = math.MaxInt64 - a.rank
			heap.Fix(&l.line, 0)
		default:
			return a
		}
	}
	l.line = nil // an outage's is large
	return nil
}

// refill writes from the line while there is room.
func (l *link) refill(now time.Time) {
	for l.window.room() > 0 && l.head(now) != nil {
		a := heap.Pop(&l.line).(*attempt)
		a.prompt = !l.longShot(a.request.Slot)
		l.write(a)
	}
	l.noteRoom()
}

// tick keeps the line moving, whatever its node does. Since the calls in it pass by no
// other link, it also has those dialled and probed.
func (l *link) tick() {
	slot, busy := l.tend(time.Now())
	if !busy {
		return
	}
	for other := range l.alternatives(slot) {
		if !other.open.Load() {
			other.dial(false)
		} else if other.health.suspect.Load() {
			other.probeIfDue(slot)
		}
	}
	time.AfterFunc(lineTick, l.tick)
}

// tend is the part of a tick that needs the lock. It reports whether the link is
// still busy, and returns the slot of a call that has lately stood in its line.
func (l *link) tend(now time.Time) (slot string, busy bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.span = l.span(l.lineSlot)
	l.share(now)
	l.window.crack(now)
	l.refill(now)
	if l.ticking = len(l.line) > 0 || l.window.used > baseWindow; l.ticking {
		l.soundIfDue(l.lineSlot, now)
	} else {
		l.sounding.reset()
		l.window.span = minSpan
	}
	return l.lineSlot, l.ticking
}

// share hands over the attempts that have waited for the window's span. Any replica but
// a slot's home needs a round more, so a shorter wait is the better bargain.
func (l *link) share(now time.Time) {
	for a := l.head(now); a != nil; a = l.head(now) {
		if l.lineSlot = a.request.Slot; now.Sub(a.queuedAt) < l.window.span || !l.handOver(a) {
			return
		}
	}
}

// handOver moves the attempt to the replica that has the most room, if any has some.
func (l *link) handOver(a *attempt) bool {
	var roomiest *link
	var most int64
	for other := range l.alternatives(a.request.Slot) {
		if room := other.room.Load(); room > most && other.well() {
			roomiest, most = other, room
		}
	}
	if roomiest != nil {
		roomiest.room.Add(-1)
		l.move(a, roomiest)
	}
	return roomiest != nil
}

func (l *link) move(a *attempt, to *link) {
	heap.Remove(&l.line, a.place)
	a.movedTo = to
	a.end(stream.Reply{}, errMoved)
}

// alternatives yields the slot's other replicas, and the other endpoints if l is only an endpoint itself.
func (l *link) alternatives(slot string) iter.Seq[*link] {
	return func(yield func(*link) bool) {
		isReplica := false
		for other, isEndpoint := range l.client.links.candidates(slot) {
			if isEndpoint && isReplica || other != l && !yield(other) {
				return
			}
			isReplica = isReplica || other == l && !isEndpoint
		}
	}
}

// noteRoom lets the other links know how many calls this one could take from them.
func (l *link) noteRoom() { l.room.Store(int64(max(l.window.size(), 1) - l.window.used - len(l.line))) }
