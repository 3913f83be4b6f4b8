package server

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/server/slotapi"
	"github.com/verdict-project/verdict/internal/service/socket"
	"github.com/verdict-project/verdict/internal/service/stream"
)

// maxHandshakeBytes has room for a long chain of certificates. crypto/tls would take 256 KiB of
// them from anyone, and keep forty times as much once they are parsed.
const maxHandshakeBytes = 32 << 10

var (
	errHandshakeTooLarge = errors.New("the client's handshake is too large")
	errClientLeft        = errors.New("the client left before its handshake began")
	errNeedsTLS          = slotapi.BadRequest.Because("this node speaks only TLS; use https://, or give a command --ca and --credential")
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
		c.Write(errNeedsTLS.Last())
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
// So handshakes compute a few at a time, in order of arrival, and in a storm that finds the processor
// saturated they all but stop. Short of that they are never held back: after a hiccup, or on a slow
// disk, a pool does need its new connections, and many clients wait for the very one that they dialled.
type handshakeLimit struct {
	// Clients that need only one connection have a queue of their own, so that no pool keeps them out.
	pools, others handshakeQueue
	cpuShare      func() float64
}

type handshakeQueue struct {
	tokens  chan struct{} // one for each handshake that computes or rests
	waiting atomic.Int64
}

const (
	// A storm is more waiting handshakes than one token gets through in about a second.
	stormHandshakes = 1000
	saturatedShare  = 0.9
	// stormRest is how long a token then rests after use. It is some fifty times what a handshake takes.
	stormRest = 20 * time.Millisecond
	// staleHandshake is how long clients are told to wait for a node. One that has waited
	// longer is closed in its turn, so that a crowd too large to serve does not delay all who follow.
	staleHandshake = 3 * time.Second
)

func newHandshakeLimit(cores int, cpuShare func() float64) *handshakeLimit {
	l := &handshakeLimit{cpuShare: cpuShare}
	l.pools.tokens, l.others.tokens = make(chan struct{}, max(1, cores/2)), make(chan struct{}, max(1, cores/2))
	return l
}

// admit is called once a client's hello has been read. It waits for a token, which the
// connection gives back when it next reads, so none is held while a client is awaited.
func (l *handshakeLimit) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, q, began := hello.Conn.(*conn), &l.pools, time.Now()
	if slices.Contains(hello.SupportedProtos, "h2") || slices.Contains(hello.SupportedProtos, stream.ALPN) {
		q = &l.others
	}
	q.waiting.Add(1)
	defer q.waiting.Add(-1)
	select {
	case q.tokens <- struct{}{}:
		c.endHandshakeWork = func() { <-q.tokens }
		c.queued.Store(int64(time.Since(began)))
	case <-time.After(requestTimeout):
		return nil, os.ErrDeadlineExceeded
	case <-c.closed:
		return nil, net.ErrClosed
	}
	switch _, closed := socket.LastHeard(c.Conn); {
	case closed:
		return nil, errClientLeft
	case l.cpuShare() > saturatedShare && q.waiting.Load() > stormHandshakes*int64(cap(q.tokens)):
		// Closing the stale ones would only make their pools dial again.
		c.endHandshakeWork = func() { time.AfterFunc(stormRest, func() { <-q.tokens }) }
	case time.Since(began) > staleHandshake:
		return nil, os.ErrDeadlineExceeded
	}
	return nil, nil
}

func (c *conn) yieldHandshake() {
	if c.endHandshakeWork != nil {
		c.endHandshakeWork()
		c.endHandshakeWork = nil
	}
}
