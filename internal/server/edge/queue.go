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
// keeps only its own address waiting. One host may have a whole /64 in IPv6, so the addresses of such a network share one
// turn. Nothing is computed for a client that has gone.
type handshakeQueue struct {
	workers int    // how many handshakes may compute at once
	pace    func() // returns when a worker may begin another

	mu       sync.Mutex
	working  int
	lines    map[netip.Addr]*line
	networks map[netip.Prefix]*network
	turns    list.List // of the same networks, in the order of their turns
	waiting  int
	recent   list.List // of the hellos that wait, oldest first, less some that have for longestPause
	shorter  sync.Cond // waiting has fallen
}

// network is the lines of one IPv6 /64, or the line of one IPv4 address.
type network struct {
	prefix  netip.Prefix
	turns   list.List // of *line, in the order of their turns
	waiting int
	place   *list.Element
}

func networkOf(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// line is the hellos of one address that wait.
type line struct {
	address      netip.Addr
	network      *network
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
	// maxWaiting bounds the memory of a queue. One more hello displaces the oldest of the longest line, in the network that has most.
	maxWaiting = 8192
	// longestPause is how long a waiting hello can keep the node from accepting others.
	longestPause = 3 * time.Second
)

var (
	errClientLeft = errors.New("the client left before its handshake began")
	errNoTurn     = errors.New("the node has no time for the client's handshake")
)

func newHandshakeQueue(cores int, pace func()) *handshakeQueue {
	q := &handshakeQueue{workers: max(1, cores/2), pace: pace, lines: map[netip.Addr]*line{}, networks: map[netip.Prefix]*network{}}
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
		l = q.addLine(address)
	}
	l.network.waiting++
	h.line, h.in, h.place = l, &l.fresh, l.fresh.PushBack(h)
	h.joined, h.recent = time.Now(), q.recent.PushBack(h)
	if q.waiting++; q.working < q.workers {
		q.working++
		go q.work()
	}
}

func (q *handshakeQueue) addLine(address netip.Addr) *line {
	prefix := networkOf(address)
	n := q.networks[prefix]
	if n == nil {
		n = &network{prefix: prefix}
		q.networks[prefix], n.place = n, q.turns.PushBack(n)
	}
	l := &line{address: address, network: n}
	q.lines[address], l.place = l, n.turns.PushBack(l)
	return l
}

func (q *handshakeQueue) longest() (longest *line) {
	var fullest *network
	for e := q.turns.Front(); e != nil; e = e.Next() {
		if n := e.Value.(*network); fullest == nil || n.waiting > fullest.waiting {
			fullest = n
		}
	}
	for e := fullest.turns.Front(); e != nil; e = e.Next() {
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
	n := h.line.network
	if h.line.waiting() == 0 {
		delete(q.lines, h.line.address)
		n.turns.Remove(h.line.place)
	}
	if n.waiting--; n.waiting == 0 {
		delete(q.networks, n.prefix)
		q.turns.Remove(n.place)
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
	n := q.turns.Front().Value.(*network)
	q.turns.MoveToBack(n.place)
	l := n.turns.Front().Value.(*line)
	n.turns.MoveToBack(l.place)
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
