package server

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/process"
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
// So handshakes compute a few at a time, in order of arrival, and give way to requests: on a node that is
// busy and has used over half of its processor, each first waits for handshakePause. A node that is busy
// because of a slow disk or an outage does need more connections, and has the processor to make them.
type handshakeLimit struct {
	// Clients that need only one connection have a queue of their own, so that no pool keeps them out.
	pools, others chan *cpuMeter // the free tokens
	busy          func() bool    // many calls are at work
	cpuTime       func() time.Duration
}

// handshakePause is some twenty times what a handshake takes, so they get a twentieth of a saturated core.
const handshakePause = 10 * time.Millisecond

func newHandshakeLimit(busy func() bool) *handshakeLimit {
	tokens := max(1, process.Cores/2)
	l := &handshakeLimit{pools: make(chan *cpuMeter, tokens), others: make(chan *cpuMeter, tokens), busy: busy, cpuTime: process.CPUTime}
	for range tokens {
		l.pools <- new(cpuMeter)
		l.others <- new(cpuMeter)
	}
	return l
}

// admit is called once a client's hello has been read. It waits for a token, which the
// connection gives back when it next reads, so none is held while a client is awaited.
func (l *handshakeLimit) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, queue := hello.Conn.(*conn), l.pools
	if slices.Contains(hello.SupportedProtos, "h2") || slices.Contains(hello.SupportedProtos, stream.ALPN) {
		queue = l.others
	}
	var token *cpuMeter
	select {
	case token = <-queue:
		c.endHandshakeWork = func() { queue <- token }
	case <-time.After(requestTimeout):
		return nil, errClientLeft
	case <-c.closed:
		return nil, net.ErrClosed
	}
	if _, closed := socket.LastHeard(c.Conn); closed {
		return nil, errClientLeft
	}
	if share := token.share(l.cpuTime); share > 0.8 || share > 0.5 && l.busy() {
		time.Sleep(handshakePause)
	}
	return nil, nil
}

func (c *conn) yieldHandshake() {
	if c.endHandshakeWork != nil {
		c.endHandshakeWork()
		c.endHandshakeWork = nil
	}
}

// cpuMeter measures the process's use of its cores, over periods of at least handshakePause.
type cpuMeter struct {
	began time.Time     // the current period
	used  time.Duration // by then
	last  float64       // the share used in the period before
}

func (m *cpuMeter) share(cpuTime func() time.Duration) float64 {
	if period := time.Since(m.began); period >= handshakePause {
		used := cpuTime()
		*m = cpuMeter{time.Now(), used, (used - m.used).Seconds() / period.Seconds() / float64(process.Cores)}
	}
	return m.last
}
