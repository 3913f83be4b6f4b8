package server

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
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
// So handshakes get only time that requests leave idle. Each needs a token, in order of arrival, and a token
// rests after use: the longer, the busier the processor. A node that is slow because of its disk or an outage
// does need more connections, and has the idle time to make them.
type handshakeLimit struct {
	// Clients that need only one connection have a queue of their own, so that no pool keeps them out.
	pools, others chan struct{} // a token for each handshake that computes or rests
	cpuShare      func() float64
}

const (
	// halfBusyRest is a token's rest when half of the processor is in use. It is a few times what a handshake takes.
	halfBusyRest = 2 * time.Millisecond
	// maxRest lets fifty clients a second in, however busy the node.
	maxRest = 20 * time.Millisecond
)

// rest is in proportion to the processor's busy time over its idle time.
func rest(busy float64) time.Duration {
	return time.Duration(min(float64(halfBusyRest)*busy/max(1-busy, 0), float64(maxRest)))
}

func newHandshakeLimit(cores int, cpuShare func() float64) *handshakeLimit {
	tokens := max(1, cores/2)
	return &handshakeLimit{make(chan struct{}, tokens), make(chan struct{}, tokens), cpuShare}
}

// admit is called once a client's hello has been read. It waits for a token, which the
// connection gives back when it next reads, so none is held while a client is awaited.
func (l *handshakeLimit) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, queue := hello.Conn.(*conn), l.pools
	if slices.Contains(hello.SupportedProtos, "h2") || slices.Contains(hello.SupportedProtos, stream.ALPN) {
		queue = l.others
	}
	select {
	case queue <- struct{}{}:
	case <-time.After(requestTimeout):
		return nil, os.ErrDeadlineExceeded
	case <-c.closed:
		return nil, net.ErrClosed
	}
	if _, closed := socket.LastHeard(c.Conn); closed {
		<-queue
		return nil, errClientLeft
	}
	c.endHandshakeWork = func() { time.AfterFunc(rest(l.cpuShare()), func() { <-queue }) }
	return nil, nil
}

func (c *conn) yieldHandshake() {
	if c.endHandshakeWork != nil {
		c.endHandshakeWork()
		c.endHandshakeWork = nil
	}
}
