package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

const (
	// dialTimeout bounds connecting, and again the hellos. It is short so that a
	// healed cut is found by a fresh attempt, not by a retransmission.
	dialTimeout = time.Second
	// acceptTimeout bounds how long a stranger can hold a connection open.
	acceptTimeout = 5 * time.Second
	// maxStrangers bounds how many can at once, so that the store is left its descriptors.
	maxStrangers = 1024
)

var errNoAddress = errors.New("its address is not in this node's map")

// conn is one TCP connection.
type conn struct {
	outlet *socket.Outlet
	// stream carries the hellos and frames. It is the outlet, or TLS on top of it.
	stream net.Conn
	chain  *access.Chain // the other end's, with TLS
	frames *frameReader
	close  func()

	dialler uint32
	opened  instant
	pulse   pulse // guarded by the link's lock
}

// newConn wraps a TCP connection, which has until the timeout to be established.
func (n *Network) newConn(tcp net.Conn, timeout time.Duration) *conn {
	c := &conn{outlet: socket.NewOutlet(tcp)}
	c.stream = c.outlet
	c.frames = newFrameReader(c.stream)
	c.stream.SetReadDeadline(time.Now().Add(timeout))
	n.metrics.connections.Inc()
	shut := sync.OnceFunc(func() {
		c.outlet.Close()
		n.metrics.connections.Dec()
	})
	release := context.AfterFunc(n.ctx, shut)
	c.close = func() { release(); shut() }
	return c
}

func (c *conn) establish(dialler uint32, now instant) {
	c.dialler, c.opened = dialler, now
	c.stream.SetReadDeadline(time.Time{})
}

// retire leaves a connection that lost to another just long enough to read
// what the other end has already sent on it.
func (c *conn) retire() { c.stream.SetReadDeadline(time.Now().Add(dialTimeout)) }
