package edge

import (
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// handshakeQueue decides whose TLS handshake is computed next. Addresses take turns, so that a crowd or a flood
// keeps only its own address waiting. Nothing is computed for a client that has gone.
type handshakeQueue struct {
	workers int    // how many handshakes may compute at once
	pace    func() // returns when a worker may begin another

	mu      sync.Mutex
	working int
	lines   map[netip.Addr]*line
	turns   list.List // of the same lines, in the order of their turns
	waiting int
	recent  list.List // of the hellos that wait, oldest first, less some that have for longestPause
	shorter sync.Cond // waiting has fallen
}

// line is the hellos of one address that wait.
type line struct {
	address      netip.Addr
	fresh, stale list.List // of *hello, oldest first
	place        *list.Element
}

func (l *line) waiting() int { return l.fresh.Len() + l.stale.Len() }

func (l *line) oldest() *hello {
	if l.stale.Len() > 0 {
		return l.stale.Front().Value.(*hello)
	}
	return l.fresh.Front().Value.(*hello)
}

// hello is a handshake that waits for its turn.
type hello struct {
	conn     *Conn
	line     *line
	arrived  time.Time  // at the machine
	in       *list.List // nil once it has left its line
	place    *list.Element
	joined   time.Time
	recent   *list.Element
	turn     chan error
	computed chan struct{}
}

const (
	// A hello that has waited for staleAfter can hardly be answered within 2 s any more. Such hellos go last, and the
	// newest of them first: serving all in order would make all late.
	staleAfter = 1700 * time.Millisecond
	// crowdSize is how many hellos of one address are a crowd, for each worker: about a tenth of a second's work.
	crowdSize = 128
	// maxWaiting bounds the memory of a queue. One more hello displaces the oldest of the longest line.
	maxWaiting = 8192
	// longestPause is how long a waiting hello can keep the node from accepting others.
	longestPause = 3 * time.Second
)

var (
	errClientLeft = errors.New("the client left before its handshake began")
	errNoTurn     = errors.New("the node has no time for the client's handshake")
)

func newHandshakeQueue(cores int, pace func()) *handshakeQueue {
	q := &handshakeQueue{workers: max(1, cores/2), pace: pace, lines: map[netip.Addr]*line{}}
	q.shorter.L = &q.mu
	return q
}

// await returns when it is c's turn to compute. That lasts until c next reads or writes, so no turn is held while a
// client is awaited.
func (q *handshakeQueue) await(c *Conn) (err error) {
	h := &hello{conn: c, arrived: time.Now().Add(-socket.Inspect(c.Conn).Silence), turn: make(chan error, 1), computed: make(chan struct{})}
	q.join(h)
	select {
	case err = <-h.turn:
	case <-time.After(RequestTimeout):
		err = errNoTurn
	case <-c.closed:
		err = net.ErrClosed
	}
	if err != nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.remove(h)
		close(h.computed) // its turn may have just come
		return err
	}
	c.endHandshakeWork = func() { close(h.computed) }
	c.queued.Store(int64(time.Since(h.arrived)))
	return nil
}

func (q *handshakeQueue) join(h *hello) {
	address := h.conn.address()
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting >= maxWaiting {
		displaced := q.longest().oldest()
		q.remove(displaced)
		displaced.turn <- errNoTurn
	}
	l := q.lines[address]
	if l == nil {
		l = &line{address: address}
		q.lines[address], l.place = l, q.turns.PushBack(l)
	}
	h.line, h.in, h.place = l, &l.fresh, l.fresh.PushBack(h)
	h.joined, h.recent = time.Now(), q.recent.PushBack(h)
	if q.waiting++; q.working < q.workers {
		q.working++
		go q.work()
	}
}

func (q *handshakeQueue) longest() (longest *line) {
	for e := q.turns.Front(); e != nil; e = e.Next() {
		if l := e.Value.(*line); longest == nil || l.waiting() > longest.waiting() {
			longest = l
		}
	}
	return longest
}

func (q *handshakeQueue) remove(h *hello) {
	if h.in == nil {
		return
	}
	h.in.Remove(h.place)
	h.in = nil
	q.recent.Remove(h.recent)
	if h.line.waiting() == 0 {
		delete(q.lines, h.line.address)
		q.turns.Remove(h.line.place)
	}
	q.waiting--
	q.shorter.Signal()
}

func (q *handshakeQueue) work() {
	for h := q.next(); h != nil; h = q.next() {
		if socket.Inspect(h.conn.Conn).Closed {
			h.turn <- errClientLeft
			continue
		}
		h.turn <- nil
		<-h.computed
		q.pace()
	}
}

// next takes the hello whose turn it is out of its line. If there is none, the calling worker must end.
func (q *handshakeQueue) next() *hello {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == 0 {
		q.working--
		return nil
	}
	l := q.turns.Front().Value.(*line)
	q.turns.MoveToBack(l.place)
	for l.fresh.Len() > 0 {
		h := l.fresh.Front().Value.(*hello)
		if time.Since(h.arrived) < staleAfter {
			q.remove(h)
			return h
		}
		l.fresh.Remove(h.place)
		h.in, h.place = &l.stale, l.stale.PushBack(h)
	}
	h := l.stale.Back().Value.(*hello)
	q.remove(h)
	return h
}

// crowded reports whether a crowd from an address waits, and can still be in time.
func (q *handshakeQueue) crowded(address netip.Addr) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lines[address]
	return l != nil && l.fresh.Len() >= crowdSize*q.workers
}

// awaitFewer returns once fewer than n recent hellos wait, or hold is false when one has left.
func (q *handshakeQueue) awaitFewer(n int, hold func() bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.countRecent() >= n && hold() {
		q.shorter.Wait()
	}
}

func (q *handshakeQueue) countRecent() int {
	for q.recent.Len() > 0 && time.Since(q.recent.Front().Value.(*hello).joined) >= longestPause {
		q.recent.Remove(q.recent.Front())
	}
	return q.recent.Len()
}
