package port

import (
	"container/list"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// A handshake costs as much as dozens of requests, and after an outage thousands arrive
// at once. Run together they starve the replicas, so calls wait, so clients open yet
// more connections, and the node never recovers. They therefore take turns.

// A handshake waits for its turn until its request is late anyway, and then for up to
// turnSpread more, so that a crowd which is sent away does not all land on the next node at once.
const turnPatience, turnSpread = 2 * time.Second, time.Second

var errNoTurn = errors.New("too many handshakes are waiting")

// turnstile lets a few handshakes compute at a time. Those that are half done go
// first. Of the rest the newest does, since the oldest may have no client any more.
type turnstile struct {
	mu           sync.Mutex
	free         int
	begun, fresh list.List // of chan struct{}, closed to give the turn
}

func (t *turnstile) enter(begun bool) bool {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return true
	}
	queue, turn := &t.fresh, make(chan struct{})
	if begun {
		queue = &t.begun
	}
	place := queue.PushFront(turn)
	t.mu.Unlock()

	select {
	case <-turn:
		return true
	case <-time.After(turnPatience + rand.N(turnSpread)):
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-turn:
		return true
	default:
		queue.Remove(place)
		return false
	}
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, queue := range []*list.List{&t.begun, &t.fresh} {
		if first := queue.Front(); first != nil {
			close(queue.Remove(first).(chan struct{}))
			return
		}
	}
	t.free++
}

// flightBytes has room for all that a client usually sends at once. On a busy
// machine each turn takes a while to pass on, so a flight should need only one.
const flightBytes = 4 << 10

// turnTaker holds a turn from each flight of a handshake until it needs the next, so
// never while it waits for its client. Its writes must not block.
type turnTaker struct {
	net.Conn
	turnstile      *turnstile // nil once the handshake is over
	unread         []byte
	holding, begun bool
}

func (c *turnTaker) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.turnstile == nil {
			return c.Conn.Read(b)
		}
		if err := c.awaitFlight(); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.unread = nil
	}
	return n, nil
}

func (c *turnTaker) awaitFlight() error {
	c.yield()
	flight := make([]byte, flightBytes)
	n, err := c.Conn.Read(flight)
	if err != nil {
		return err
	}
	if c.holding = c.turnstile.enter(c.begun); !c.holding {
		return errNoTurn
	}
	c.unread, c.begun = flight[:n], true
	return nil
}

func (c *turnTaker) yield() {
	if c.holding {
		c.holding = false
		c.turnstile.leave()
	}
}

func (c *turnTaker) finish() {
	c.yield()
	c.turnstile = nil
}
