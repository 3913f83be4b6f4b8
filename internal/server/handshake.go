package server

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/socket"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

var (
	errHandshakeTooLarge = errors.New("the client's handshake is too large")
	errClientLeft        = errors.New("the client left before its handshake began")
	errNeedsTLS          = BadRequest.Because("this node speaks only TLS; use https://, or give a command --ca and --credential")
)

func (a *acceptor) handshake(c *conn) (*tls.Conn, error) {
	defer c.turn.yield()
	c.SetDeadline(time.Now().Add(requestTimeout))
	defer c.SetDeadline(time.Time{})
	secure := tls.Server(c, a.tls)
	c.handshaking = true
	err := secure.Handshake()
	if c.handshaking = false; err == nil {
		c.turn.complete()
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		c.Write(errNeedsTLS.lastResponse())
		_ = linger(c)
	}
	c.chain = access.NewChain(secure.ConnectionState().PeerCertificates)
	c.handshakeBytes.Store(c.received.Swap(0))
	return secure, err
}

// handshakeLimit defends against clients that speak only HTTP/1.1. Their connection pools dial once for each
// request that finds no idle connection, so a node that falls behind gets thousands of TLS handshakes, and both ends
// fall further behind. More connections help if calls are waiting for a disk or a peer. They do not if requests are
// waiting for a processor, whether the node's or the client's.
//
// A handshake tells which it is. Between the node's reply to a hello and the client's answer it passes through the
// run queues of both ends, so the requests that are served meanwhile measure those queues. Handshakes are spaced by
// about the time that so many requests take, and dials that would wait for over a second are dropped.
type handshakeLimit struct {
	// pools is for HTTP/1.1 clients, and others for clients that need only one connection, so that a flood of the
	// first cannot keep the second out.
	pools, others handshakeQueue
	waiting       chan struct{} // an element for each handshake that waits in pools, as far as there is room
}

// handshakeQueue lets a few handshakes do their cryptography at once, in order of arrival.
type handshakeQueue struct {
	tokens   chan time.Time // the free ones, each with the time until which its earlier handshakes have spaced it
	cores    float64
	requests atomic.Int64 // that have come on the connections of this queue's clients

	answers atomic.Int64
	mu         sync.Mutex
	congestion float64 // a moving average, from 0 to 1: the requests that overtook a handshake, over longQueue
	measured   time.Time
}

var (
	// longQueue is how many requests for each core overtake a handshake when either end is saturated. At the planned
	// peak about ten do.
	longQueue = float64(env("XC", 128))
	// maxGap keeps handshakes going however long the queues are. They then take about a fortieth of a core.
	maxGap = time.Duration(env("XG", 20)) * time.Millisecond
	// handshakeBurst is how far handshakes may run ahead of their spacing, so that a few new clients never wait.
	handshakeBurst = time.Duration(env("XBURST", 250)) * time.Millisecond
	// redialDelay is when TCP repeats a dial that was dropped.
	redialDelay = time.Duration(env("XRE", 1000)) * time.Millisecond
	// maxWaiting is how many may wait before the node stops accepting, and leaves the rest with the kernel.
	maxWaiting = env("XWAIT", 64)
)

// maxHandshakeWait bounds the wait for a token, and matches how long clients are told to wait for a node. A
// connection is closed after it, so that its client asks another node before an answer is due under promise 4.
const maxHandshakeWait = 3 * time.Second

func newHandshakeLimit(cores int) *handshakeLimit {
	l := &handshakeLimit{waiting: make(chan struct{}, maxWaiting)}
	for _, q := range []*handshakeQueue{&l.pools, &l.others} {
		q.tokens, q.cores = make(chan time.Time, max(1, cores/2)), float64(cores)
		for range cap(q.tokens) {
			q.tokens <- time.Time{}
		}
	}
	xLog(l)
	return l
}

// awaitRoom returns once fewer than maxWaiting handshakes wait, which takes maxHandshakeWait at most. It returns
// how many more the kernel is to keep: as many as will have had their turn by the time that a dropped dial is
// repeated. A client computes its key share as soon as the kernel has taken its connection, and thousands of
// those would stall it for longer than the node was ever behind.
func (l *handshakeLimit) awaitRoom() (backlog int) {
	l.waiting <- struct{}{}
	<-l.waiting
	return cap(l.pools.tokens) * int(redialDelay/max(l.pools.gap(), 10*time.Microsecond))
}

// gap returns the time between one token's handshakes. It goes with the square of the congestion, so that the short
// queues of a healthy node cost next to nothing.
func (q *handshakeQueue) gap() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.measured) > redialDelay {
		q.congestion = 0
	}
	return time.Duration(math.Pow(min(q.congestion,1), float64(xP)) * float64(maxGap))
}

// admit is called once a client's hello has been read. It waits for a token, which the
// connection gives back when it next reads, so none is held while a client is awaited.
func (l *handshakeLimit) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, q, began := hello.Conn.(*conn), &l.pools, time.Now()
	if slices.Contains(hello.SupportedProtos, "h2") || slices.Contains(hello.SupportedProtos, stream.ALPN) {
		// These do not stop the acceptor. Go's HTTP/2 client dials thousands of times at a node that is frozen, and
		// needs only the first. The rest are not dialled again once closed, and must not stand before other clients.
		q = &l.others
	} else {
		select {
		case l.waiting <- struct{}{}:
			defer func() { <-l.waiting }()
		default: // it was accepted before the others had sent their hellos
		}
	}
	select {
	case c.turn.spacedUntil = <-q.tokens:
		c.turn.queue, c.turn.hasToken = q, true
	case <-time.After(maxHandshakeWait):
		return nil, os.ErrDeadlineExceeded
	case <-c.closed:
		return nil, net.ErrClosed
	}
	path := socket.Inspect(c.Conn)
	if path.Closed {
		return nil, errClientLeft
	}
	if heard := time.Now().Add(-path.Silence); heard.Before(began) {
		began = heard // the hello has waited in the kernel too
	}
	ahead := max(time.Until(c.turn.spacedUntil), 0)
	c.turn.spacedUntil, c.turn.roundTrip = time.Now().Add(ahead+q.gap()), path.RoundTrip
	time.Sleep(ahead - handshakeBurst)
	c.queued.Store(int64(time.Since(began)))
	return nil, nil
}

// handshakeTurn is one handshake's way through a handshakeQueue.
type handshakeTurn struct {
	queue       *handshakeQueue // nil until it has had a token
	hasToken    bool
	spacedUntil time.Time // of the token
	roundTrip   time.Duration

	replied  time.Time
	requests int64 // the queue's count at that time
}

// yield gives the token back, if it is held, once the node has replied to the hello.
func (t *handshakeTurn) yield() {
	if t.hasToken {
		t.hasToken, t.replied, t.requests = false, time.Now(), t.queue.requests.Load()
		t.queue.tokens <- t.spacedUntil
	}
}

// complete adds a finished handshake to its queue's average. The time that it spent on the network does not count.
func (t *handshakeTurn) complete() {
	q, took := t.queue, max(time.Since(t.replied), 1)
	overtaken := float64(q.requests.Load()-t.requests) * float64(max(took-t.roundTrip, 0)) / float64(took)
	xOver.Store(int64(overtaken))
	xHS.Add(1)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.congestion += (min(overtaken/(q.cores*longQueue+xH*float64(q.requests.Load()-q.answers.Load())), 3) - q.congestion) / 16
	q.measured = time.Now()
}

// countRequest counts a request on the connection of this handshake, if there was one.
func (t *handshakeTurn) countRequest() {
	if t.queue != nil {
		t.queue.requests.Add(1)
	}
}
