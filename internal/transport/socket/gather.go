package socket

import (
	"io"
	"net"
)

// Gatherer makes one read of all the TLS records that have arrived together.
//
// crypto/tls returns one record at a time, though it may have taken dozens from the socket. A reader that is behind
// would treat each as a batch, and pay for its writes and wake-ups, just when it can least afford them. So after the first
// record, Gather reads on while the connection beneath TLS pretends that its deadline has passed.
//
// It is for the one goroutine that reads the connection.
type Gatherer struct{ shut, drained bool }

// errShut is temporary, and so leaves a tls.Conn as it was.
var errShut net.Error = shutError{}

type shutError struct{}

func (shutError) Error() string   { return "nothing more has been read from the socket" }
func (shutError) Timeout() bool   { return true }
func (shutError) Temporary() bool { return true }

// Shut returns the error, if any, that a read beneath TLS must return without touching the socket.
func (g *Gatherer) Shut() error {
	if g.shut {
		return errShut
	}
	return nil
}

// Gather waits for input from the TLS connection, and adds what that has buffered.
func (g *Gatherer) Gather(secured io.Reader, b []byte) (int, error) {
	n, err := secured.Read(b)
	if g.drained = false; n == 0 || err != nil {
		return n, err
	}
	more, err := g.Buffered(secured, b[n:])
	return n + more, err
}

// Buffered reads only what the TLS connection has taken from its socket already.
func (g *Gatherer) Buffered(secured io.Reader, b []byte) (n int, err error) {
	g.shut = true
	for more := 1; more > 0 && err == nil && n < len(b); n += more {
		more, err = secured.Read(b[n:])
	}
	if g.shut, g.drained = false, err == errShut; g.drained {
		err = nil
	}
	return n, err
}

// Drained reports whether the last Gather left no whole record in the TLS connection.
func (g *Gatherer) Drained() bool { return g.drained }

// Beneath returns the connection to put TLS on.
func (g *Gatherer) Beneath(c net.Conn) net.Conn { return beneath{c, g} }

type beneath struct {
	net.Conn
	gatherer *Gatherer
}

func (c beneath) Read(b []byte) (int, error) {
	if err := c.gatherer.Shut(); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

// Above returns a reader that calls Gather.
func (g *Gatherer) Above(secured io.Reader) io.Reader { return above{secured, g} }

type above struct {
	secured  io.Reader
	gatherer *Gatherer
}

func (r above) Read(b []byte) (int, error) { return r.gatherer.Gather(r.secured, b) }
