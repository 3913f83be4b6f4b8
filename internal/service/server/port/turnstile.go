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

const (
	// patience is how long a request may take. Until a handshake has really waited
	// for so long, all may yet be in time, and none is sent away.
	patience = 2 * time.Second
	// crowdSpell is how long the queue is then kept short. Clients that found a frozen
	// node's backlog full go on arriving for about so long, as TCP tries again.
	crowdSpell = 3 * time.Second
	// shortQueue is how many may wait for each turn meanwhile: a third of a second's work on a slow machine.
	shortQueue = 128
)

// turnstile lets a few handshakes compute at a time, in the order of their arrival
// but for those that are half done, which go first.
type turnstile struct {
	underWay atomic.Int64 // handshakes, from the moment that they are accepted

	mu           sync.Mutex
	free         int
	begun, fresh list.List // of chan bool, which says whether the turn is given
	short        int       // the most fresh ones that may wait before shortUntil
	shortUntil   time.Time
}

func newTurnstile(turns int) *turnstile { return &turnstile{free: turns, short: turns * shortQueue} }

// enter waits for a turn, and reports whether it was given one.
func (t *turnstile) enter(begun bool) bool { return <-t.join(begun) }

func (t *turnstile) join(begun bool) <-chan bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	turn := make(chan bool, 1)
	switch {
	case t.free > 0:
		t.free--
		turn <- true
	case begun:
		t.begun.PushBack(turn)
	default:
		t.fresh.PushBack(turn)
		t.trim()
	}
	return turn
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.begun.Len() > 0:
		tellFirst(&t.begun, true)
	case t.fresh.Len() > 0:
		tellFirst(&t.fresh, true)
	default:
		t.free++
	}
}

func tellFirst(queue *list.List, given bool) { queue.Remove(queue.Front()).(chan bool) <- given }

// full reports whether a new connection should be sent away unread.
func (t *turnstile) full() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int(t.underWay.Load()) > t.short && time.Now().Before(t.shortUntil)
}

// observe learns how long a client has waited for its turn. If that was too long, a crowd
// behind it is better off at another node. It goes in one lump: a pool takes each broken
// connection as a sign to drop its idle ones, so a trickle would keep it dialling.
func (t *turnstile) observe(waited time.Duration) {
	if waited < patience {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if now := time.Now(); !now.Before(t.shortUntil) {
		t.shortUntil = now.Add(crowdSpell)
	}
	t.trim()
}

func (t *turnstile) trim() {
	for t.fresh.Len() > t.short && time.Now().Before(t.shortUntil) {
		tellFirst(&t.fresh, false)
	}
}
