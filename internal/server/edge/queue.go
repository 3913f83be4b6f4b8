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

// handshakeQueue decides whose TLS handshake is computed next. Networks take turns, and within each its subnets do, down to single
// addresses. So a crowd or a flood has one turn in any network that holds all of its addresses, however many those are.
// Nothing is computed for a client that has gone.
type handshakeQueue struct {
	workers int         // how many handshakes may compute at once
	pace    func()      // returns when a worker may begin another
	starved func() bool // as in Config

	mu      sync.Mutex
	working int
	network                           // all addresses
	lines   map[netip.Prefix]*network // each network in which a hello waits
	recent  list.List                 // of the hellos that wait, oldest first, less some that have for longestPause
	shorter sync.Cond                 // waiting has fallen
}

// network is the hellos that wait in one prefix. Only a single address holds hellos itself, and is then called a line.
type network struct {
	prefix       netip.Prefix
	within       *network      // nil for all addresses
	place        *list.Element // in within.turns
	turns        list.List     // of its subnets, in the order of their turns
	waiting      int
	fresh, stale list.List // of *hello, oldest first
}

// prefixLengths returns the sizes in which addresses are handed out, widest first. In IPv6, for example,
// one host may have a /64, one site a /48 and one provider a /32.
func prefixLengths(address netip.Addr) []int {
	if address.Is4() {
		return []int{8, 16, 24, 32}
	}
	if address.Is6() {
		return []int{16, 32, 48, 56, 64, 128}
	}
	return []int{0} // not TCP
}

func (n *network) oldest() *hello {
	if n.stale.Len() > 0 {
		return n.stale.Front().Value.(*hello)
	}
	return n.fresh.Front().Value.(*hello)
}

// hello is a handshake that waits for its turn.
type hello struct {
	conn     *Conn
	line     *network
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
	// On a starved node a worker rests for starvedRest times as long as a handshake has taken, with its waits for the processor.
	starvedRest, longestStarvedRest = 9, 250 * time.Millisecond
)

var (
	errClientLeft = errors.New("the client left before its handshake began")
	errNoTurn     = errors.New("the node has no time for the client's handshake")
)

func newHandshakeQueue(cores int, pace func()) *handshakeQueue {
	q := &handshakeQueue{workers: max(1, cores/2), pace: pace, lines: map[netip.Prefix]*network{}}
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
	l := q.enter(address)
	h.line, h.in, h.place = l, &l.fresh, l.fresh.PushBack(h)
	h.joined, h.recent = time.Now(), q.recent.PushBack(h)
	if q.waiting++; q.working < q.workers {
		q.working++
		go q.work()
	}
}

// enter counts one more hello in each network that holds the address, and returns the address's line.
func (q *handshakeQueue) enter(address netip.Addr) *network {
	n := &q.network
	for _, bits := range prefixLengths(address) {
		prefix := netip.PrefixFrom(address, bits).Masked()
		subnet := q.lines[prefix]
		if subnet == nil {
			subnet = &network{prefix: prefix, within: n}
			q.lines[prefix], subnet.place = subnet, n.turns.PushBack(subnet)
		}
		n = subnet
		n.waiting++
	}
	return n
}

// longest follows the subnets in which most hellos wait, down to a line.
func (n *network) longest() *network {
	fullest := n
	for e := n.turns.Front(); e != nil; e = e.Next() {
		if subnet := e.Value.(*network); fullest == n || subnet.waiting > fullest.waiting {
			fullest = subnet
		}
	}
	if fullest == n {
		return n
	}
	return fullest.longest()
}

func (q *handshakeQueue) remove(h *hello) {
	if h.in == nil {
		return
	}
	h.in.Remove(h.place)
	h.in = nil
	q.recent.Remove(h.recent)
	for n := h.line; n.within != nil; n = n.within {
		if n.waiting--; n.waiting == 0 {
			delete(q.lines, n.prefix)
			n.within.turns.Remove(n.place)
		}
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
		began := time.Now()
		h.turn <- nil
		<-h.computed
		if q.starved != nil && q.starved() {
			time.Sleep(min(starvedRest*time.Since(began), longestStarvedRest) * time.Duration(q.workers))
		}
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
	l := &q.network
	for l.turns.Len() > 0 {
		l = l.turns.Front().Value.(*network)
		l.within.turns.MoveToBack(l.place)
	}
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
	l := q.lines[netip.PrefixFrom(address, address.BitLen())]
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
