package server

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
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
	defer c.yieldHandshake()
	c.SetDeadline(time.Now().Add(requestTimeout))
	defer c.SetDeadline(time.Time{})
	secure := tls.Server(c, a.tls)
	c.handshaking = true
	err := secure.Handshake()
	c.handshaking = false
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		c.Write(errNeedsTLS.lastResponse())
		_ = linger(c)
	}
	c.chain = access.NewChain(secure.ConnectionState().PeerCertificates)
	c.handshakeBytes.Store(c.received.Swap(0))
	return secure, err
}

// handshakeLimit is the defence against callers that speak only HTTP/1.1. Their pools dial once for each
// request that finds no idle connection, so a node that falls behind gets thousands of handshakes, and falls
// further behind. Yet if it is short of processor, more connections get no more requests served.
//
// So handshakes compute a few at a time, in order of arrival, and on a saturated processor they all but
// stop after a first burst. Otherwise they are never held back: after a hiccup, or on a slow disk,
// a pool does need its new connections, and many clients wait for the very one that they dialled.
type handshakeLimit struct {
	// Clients that need only one connection have a queue of their own, so that no pool keeps them out.
	// Each holds the free tokens. A token is the time by which its handshakes so far are paid for.
	pools, others chan time.Time
	cpuShare      func() float64
	waiting       chan struct{} // an element for each handshake that waits, as far as there is room
}

const (
	// While the processor is saturated a token allows stormBurst handshakes, which is enough
	// for a hiccup at the peak, and then one each stormGap: some fortieth of a core.
	saturatedShare = 0.9
	stormBurst     = 300
	stormGap       = 20 * time.Millisecond
	// maxHandshakeWait is how long clients are told to wait for a node. A crowd that is too large to
	// serve is closed after it, and so asks elsewhere before promise 4 falls due.
	maxHandshakeWait = 3 * time.Second
	// maxWaiting is how many may wait before the node stops accepting. In the kernel's backlog a client costs
	// nothing. Accepted and then closed, it costs a goroutine and a hello, and it dials again.
	maxWaiting = 256
)

func newHandshakeLimit(cores int, cpuShare func() float64) *handshakeLimit {
	tokens := max(1, cores/2)
	l := &handshakeLimit{make(chan time.Time, tokens), make(chan time.Time, tokens), cpuShare, make(chan struct{}, maxWaiting)}
	for range tokens {
		l.pools <- time.Time{}
		l.others <- time.Time{}
	}
	return l
}

// awaitRoom returns once fewer than maxWaiting handshakes wait, which takes maxHandshakeWait at most.
func (l *handshakeLimit) awaitRoom() {
	l.waiting <- struct{}{}
	<-l.waiting
}

// admit is called once a client's hello has been read. It waits for a token, which the
// connection gives back when it next reads, so none is held while a client is awaited.
func (l *handshakeLimit) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, tokens, began := hello.Conn.(*conn), l.pools, time.Now()
	if slices.Contains(hello.SupportedProtos, "h2") || slices.Contains(hello.SupportedProtos, stream.ALPN) {
		tokens = l.others
	}
	select {
	case l.waiting <- struct{}{}:
		defer func() { <-l.waiting }()
	default: // it was accepted before the others had sent their hellos
	}
	var paid time.Time
	select {
	case paid = <-tokens:
		c.endHandshakeWork = func() { tokens <- paid }
	case <-time.After(maxHandshakeWait):
		return nil, os.ErrDeadlineExceeded
	case <-c.closed:
		return nil, net.ErrClosed
	}
	silence, closed := socket.LastHeard(c.Conn)
	if closed {
		return nil, errClientLeft
	}
	if heard := time.Now().Add(-silence); heard.Before(began) {
		began = heard // the hello has waited in the kernel too
	}
	if l.cpuShare() > saturatedShare {
		debt := max(time.Until(paid), 0) + stormGap
		paid = time.Now().Add(debt)
		time.Sleep(debt - stormBurst*stormGap)
	}
	c.queued.Store(int64(time.Since(began)))
	return nil, nil
}

func (c *conn) yieldHandshake() {
	if c.endHandshakeWork != nil {
		c.endHandshakeWork()
		c.endHandshakeWork = nil
	}
}
