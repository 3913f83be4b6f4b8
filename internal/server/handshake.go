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

// handshakeLimit defends against clients that speak only HTTP/1.1. Their connection pools dial once for each
// request that finds no idle connection, so a node that falls behind gets thousands of TLS handshakes, and falls
// further behind. And if it is short of processor time, the extra connections get no more requests served.
//
// So only a few handshakes do their cryptography at once, in order of arrival, and on a saturated processor they
// are limited to a trickle after a first burst. Otherwise their rate is not limited: after a short stall, or on a
// slow disk, a pool does need its new connections, and many clients wait for the very one that they dialled.
type handshakeLimit struct {
	// pools holds the free tokens for HTTP/1.1 clients, and others those for clients that need only one
	// connection, so that a flood of the first cannot keep the second out. Each token is also a rate limiter: its
	// value is the time until which its earlier handshakes have used up the allowed rate.
	pools, others chan time.Time
	cpuShare      func() float64
	waiting       chan struct{} // an element for each handshake that waits, as far as there is room
}

const (
	// While the processor is saturated, each token allows a burst of stormBurst handshakes, which covers a short
	// stall at the planned peak. After that it allows one in each stormGap, which takes about a fortieth of a
	// core.
	saturatedShare = 0.9
	stormBurst     = 300
	stormGap       = 20 * time.Millisecond
	// maxHandshakeWait bounds the wait for a token, and matches how long clients are told to wait for a node. A
	// connection is closed after it, so that its client asks another node before an answer is due under promise 4.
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
		// These do not stop the acceptor. Go's HTTP/2 client dials thousands of times at a node that is frozen, and
		// needs only the first. The rest are not dialled again once closed, and must not stand before other clients.
		tokens = l.others
	} else {
		select {
		case l.waiting <- struct{}{}:
			defer func() { <-l.waiting }()
		default: // it was accepted before the others had sent their hellos
		}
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
