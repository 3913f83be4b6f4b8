package port

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// lobbyStep is how often some of a lobby's crowd leave it.
	lobbyStep = 10 * time.Millisecond
	// leastPace is how many a second are sent away at least. Most of a crowd arrives
	// only after a second or two, as TCP tries again, and by then the first should be gone.
	leastPace = 2000
)

// lobby holds the connections that come while the turnstile is full. They are taken from
// the kernel at once, since a full backlog makes TCP wait for seconds, but are not read.
//
// Those that cannot be served are sent away at an even pace. Each asks another node next, and
// ten seconds' worth of clients, sent at once, would swamp nodes that were doing well.
type lobby struct {
	turnstile       *turnstile
	admit, sendAway func(net.Conn)

	mu         sync.Mutex
	waiting    []net.Conn
	dispersing bool
}

// add reports whether the caller must now run disperse.
func (l *lobby) add(conn net.Conn) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, conn)
	first, l.dispersing = !l.dispersing, true
	return first
}

// disperse empties the lobby by the end of the turnstile's spell.
func (l *lobby) disperse(stopping context.Context) {
	for last, more := time.Now(), true; more; {
		time.Sleep(lobbyStep)
		step := time.Since(last) // much longer, on a busy machine
		last = last.Add(step)
		room, left := l.turnstile.outlook()
		if stopping.Err() != nil {
			left = 0
		}
		var admitted, sent []net.Conn
		admitted, sent, more = l.take(room, step, left)
		for _, conn := range admitted {
			l.admit(conn)
		}
		for _, conn := range sent {
			l.sendAway(conn)
		}
	}
}

// take removes as many as there is room for, and one step's share of the rest.
func (l *lobby) take(room int, step, left time.Duration) (admitted, sent []net.Conn, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	room = min(room, len(l.waiting))
	rest := len(l.waiting) - room
	share := min(rest, max(int(step*leastPace/time.Second), int(step*time.Duration(rest)/(step+left))))
	admitted, sent, l.waiting = l.waiting[:room], l.waiting[room:][:share], l.waiting[room+share:]
	if l.dispersing = len(l.waiting) > 0; !l.dispersing {
		l.waiting = nil
	}
	return admitted, sent, l.dispersing
}
