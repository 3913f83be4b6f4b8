package port

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// A handshake costs as much as dozens of requests, and after an outage thousands arrive
// at once. Run together they starve the replicas, so calls wait, so clients open yet
// more connections, and the node never recovers. They therefore take turns.
// journal/handshake-storms.md has the measurements.

// Grace is how long a node that is back, from a stop or a pause, may turn clients
// away. It owes an answer to every one that is still there after 5 s.
const Grace = 4 * time.Second

const (
	// patience is how long a handshake must really have waited before any is sent away. It is
	// more than a request may take: a queue that is barely late drains, as pools get their connections.
	patience = 3 * time.Second
	// shortQueue is how many may wait for each turn meanwhile: a third of a second's work on a slow machine.
	shortQueue = 128
	// The turnstile is backed up once 1/backlogShare of a short queue waits.
	backlogShare = 8

	// In the grace after a restart, only 1/rushShare of a short queue may wait. Every pool is empty then,
	// so each request dials until the first connections are free again. A few hundred will do for
	// all, and the handshakes of the other thousands would take the time that the backlog needs.
	rushShare = 8
)

// turnstile lets a few handshakes compute at a time, in the order of their arrival
// but for those that are half done, which go first.
type turnstile struct {
	underWay atomic.Int64 // handshakes, from the moment that they are accepted

	mu           sync.Mutex
	turns, free  int       // free is below zero while extra turns are out
	begun, fresh list.List // of chan bool, which says whether the turn is given
	longest      int       // that fresh has been since it was last empty
	short        int       // the most fresh ones that may wait before shortUntil
	shortUntil   time.Time
}

func newTurnstile(turns int) *turnstile {
	return &turnstile{turns: turns, free: turns, short: turns * shortQueue}
}

// enter waits for a turn, and reports whether it was given one.
func (t *turnstile) enter(begun bool) bool { return <-t.join(begun) }

func (t *turnstile) join(begun bool) <-chan bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	turn := make(chan bool, 1)
	if begun {
		t.begun.PushBack(turn)
	} else {
		t.fresh.PushBack(turn)
	}
	t.pass()
	t.trim()
	return turn
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	t.pass()
}

// pass gives out the turns that there are.
func (t *turnstile) pass() {
	for ; t.free+t.extraTurns() > 0 && t.begun.Len()+t.fresh.Len() > 0; t.free-- {
		if t.begun.Len() > 0 {
			tellFirst(&t.begun, true)
		} else {
			tellFirst(&t.fresh, true)
		}
	}
	if t.longest = max(t.longest, t.fresh.Len()); t.fresh.Len() == 0 {
		t.longest = 0
	}
}

// extraTurns doubles the turns for a long queue that has begun to shrink. While it grows, calls are too slow for
// the connections that pools have, and must not be slowed further. After that they can spare the time, and it cannot.
func (t *turnstile) extraTurns() int {
	long, shrinking := t.longest > 2*t.short, t.fresh.Len() < t.longest-t.short/backlogShare
	if long && shrinking && time.Since(t.shortUntil) > patience { // what a spell leaves behind is in no such hurry
		return t.turns
	}
	return 0
}

func tellFirst(queue *list.List, given bool) { queue.Remove(queue.Front()).(chan bool) <- given }

func (t *turnstile) backedUp() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.fresh.Len() >= t.short/backlogShare
}

// outlook returns how many more handshakes fit a short queue, and for how long it must stay short.
func (t *turnstile) outlook() (room int, spell time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(0, t.short+1-int(t.underWay.Load())), max(0, time.Until(t.shortUntil))
}

// observe learns how long a client has waited for its turn. If that was too long, the crowd
// behind it is better off at other nodes, and is given as long to disperse as it took to gather.
func (t *turnstile) observe(waited time.Duration) {
	if waited < patience {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	// The last of one crowd do not announce another.
	if now := time.Now(); now.Add(-waited).After(t.shortUntil) {
		t.shortUntil = now.Add(min(waited, Grace))
	}
	t.trim()
}

func (t *turnstile) trim() {
	for t.fresh.Len() > t.short && time.Now().Before(t.shortUntil) {
		tellFirst(&t.fresh, false)
	}
}
