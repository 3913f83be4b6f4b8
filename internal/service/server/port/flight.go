package port

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/verdict-project/verdict/internal/service/socket"
)

// A flight is what one side of a TLS handshake sends before it waits for the other.

// flightBytes has room for all that a client usually sends at once. On a busy
// machine each turn takes a while to pass on, so a flight should need only one.
const flightBytes = 2 << 10

var errNoTurn = errors.New("too many handshakes are waiting")

// turnTaker holds a turn from each flight of a handshake until it needs the next, so
// never while it waits for its client.
type turnTaker struct {
	*socket.Outlet
	turnstile      *turnstile // nil once the handshake is over
	buffer, unread []byte
	holding, begun bool
}

func newTurnTaker(conn net.Conn, t *turnstile) *turnTaker {
	return &turnTaker{Outlet: socket.NewOutlet(conn), turnstile: t, buffer: make([]byte, flightBytes)}
}

func (c *turnTaker) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.turnstile == nil {
			return c.Outlet.Read(b)
		}
		if err := c.awaitFlight(); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.unread = nil
	}
	return n, nil
}

func (c *turnTaker) awaitFlight() error {
	c.yield()
	n, err := c.Outlet.Read(c.buffer)
	if err != nil {
		return err
	}
	read := time.Now()
	if c.holding = c.turnstile.enter(c.begun); !c.holding {
		return errNoTurn
	}
	if !c.begun {
		// Only the kernel knows how long a hello lay there while the node was frozen.
		silence, closed := socket.LastHeard(c.Conn)
		c.turnstile.observe(max(silence, time.Since(read)))
		if closed && c.buffer[0] == handshakeRecord { // it could never send its second flight
			return io.EOF
		}
	}
	c.unread, c.begun = c.buffer[:n], true
	return nil
}

// handshakeRecord is the first byte of TLS.
const handshakeRecord = 22

func (c *turnTaker) yield() {
	if c.holding {
		c.holding = false
		c.turnstile.leave()
	}
}

func (c *turnTaker) finish() {
	c.yield()
	c.turnstile, c.buffer = nil, nil
}
