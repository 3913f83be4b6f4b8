package edge

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/socket"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

var errHandshakeTooLarge = errors.New("the client's handshake is too large")

func (a *acceptor) handshake(c *Conn) (*tls.Conn, error) {
	defer c.yieldHandshake()
	c.SetDeadline(time.Now().Add(RequestTimeout))
	defer c.SetDeadline(time.Time{})
	secure := tls.Server(c, a.tls)
	c.handshaking = true
	err := secure.Handshake()
	if c.handshaking = false; err == nil {
		c.measured = c.set.handshakes.storm.measure(c.admitted, socket.Inspect(c.Conn).RoundTrip)
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		_, _ = c.Write(c.set.refusals.NeedsTLS.LastResponse(c.set.refusals.header()))
		_ = linger(c)
	}
	shown := secure.ConnectionState().PeerCertificates
	c.chain = access.NewChain(shown)
	clear(shown) // crypto/tls has no more use for them, and would keep them for the connection's life
	c.handshakeBytes.Store(c.received.Swap(0))
	if err == nil && c.chain != nil {
		if _, err := a.guard.Identify("", c.chain); err == nil {
			c.identify()
		}
	}
	return secure, err
}

// handshakes decides when the TLS handshakes of clients are computed. Each costs both ends as much as several requests.
// In HTTP/1.1 every call that finds no idle connection dials, so a node that falls behind gets thousands of hellos, and
// both ends fall further behind.
//
// The node goes on accepting however many wait, since clients cannot be told apart in the kernel's backlog, and addresses
// take turns (queue.go). It pauses only in a storm (storm.go), or if it is busy. After an outage, calls make way for a crowd (settling.go).
type handshakes struct {
	// pools is for clients that speak only HTTP/1.1, and others for those that need only one connection, so that a crowd
	// of the first keeps none of the second waiting, even at the same address.
	pools, others *handshakeQueue
	// streams is for Go clients. They dial the other replicas too, so only they are kept waiting by a starved node.
	streams *handshakeQueue
	storm   stormDetector
}

// newHandshakes takes the line of the pools' open connections, whose input goes first.
func newHandshakes(cores int, pooled *turns) *handshakes {
	hs := &handshakes{others: newHandshakeQueue(cores, func() {}), streams: newHandshakeQueue(cores, func() {})}
	hs.pools = newHandshakeQueue(cores, func() {
		time.Sleep(hs.storm.delay(hs.storm.turns))
		pooled.take(0)
	})
	hs.storm.start(cores, hs.pools.workers)
	return hs
}

// maxWaitingInStorm is how many hellos keep the node from accepting more, in a storm.
const maxWaitingInStorm = 64

// awaitRoom returns when the next connection may be accepted, which is at once unless there is a storm, or a crowd
// at a busy node. A client that
// is stalled by its own dials sends its hellos late, so it is not enough to count those.
func (hs *handshakes) awaitRoom() {
	hs.pools.awaitFewer(maxWaitingInStorm, hs.storm.raging)
	// A node with many calls at work has no time to read hellos that it cannot answer yet.
	hs.pools.awaitFewer(2*crowdSize*hs.pools.workers, func() bool {
		return hs.storm.begun.Load()-hs.storm.ended.Load() >= int64(shortQueue*hs.storm.cores)
	})
	time.Sleep(hs.storm.delay(hs.storm.accepts))
}

// admit is called once a client's hello has been read, and waits for its turn.
func (hs *handshakes) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, queue := hello.Conn.(*Conn), hs.pools
	c.endParsing()
	if slices.Contains(hello.SupportedProtos, stream.ALPN) {
		queue = hs.streams
	} else if slices.Contains(hello.SupportedProtos, "h2") {
		queue = hs.others
	}
	err := queue.await(c)
	c.admitted = hs.storm.mark()
	return nil, err
}

// address returns where the client is, without its port.
func (c *Conn) address() netip.Addr {
	from, _ := c.RemoteAddr().(*net.TCPAddr)
	return from.AddrPort().Addr().Unmap()
}

// A handshake of over largeHandshake bytes takes one of maxParsing places, from its check of memory until its bytes
// are parsed. Without that, thousands on a busy node pass the check before any has allocated its MiB.
const (
	largeHandshake = 4 << 10
	maxParsing     = 16
)

func (c *Conn) beginParsing() error {
	if c.received.Load() <= largeHandshake {
		return nil
	}
	select {
	case c.set.parsing <- struct{}{}:
		c.parsing = true
		return nil
	case <-c.closed:
		return net.ErrClosed
	}
}

func (c *Conn) endParsing() {
	if c.parsing {
		c.parsing = false
		<-c.set.parsing
	}
}

func (c *Conn) yieldHandshake() {
	c.endParsing()
	if c.endHandshakeWork != nil {
		c.endHandshakeWork()
		c.endHandshakeWork = nil
	}
}
