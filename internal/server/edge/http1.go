package edge

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

// HTTP/1 is served by net/http. This file lies between that and a connection.

func newHTTP1Server(log *slog.Logger, handler func(*Conn, http.ResponseWriter, *http.Request)) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := r.Context().Value(connKey{}).(*Conn)
			defer ContainPanic(log, c)
			if refusal := c.begin(w, r); refusal != nil {
				w.Header().Set("Connection", "close") // what follows may be a request that a proxy took for part of this one
				maps.Copy(w.Header(), c.set.refusals.header())
				refusal.ServeHTTP(w, r)
				return
			}
			handler(c, w, r)
		}),
		ReadTimeout:                  RequestTimeout,
		WriteTimeout:                 WriteTimeout,
		IdleTimeout:                  IdleTimeout,
		MaxHeaderBytes:               MaxHeaderBytes,
		DisableGeneralOptionsHandler: true,
		ConnContext:                  withConn,
		ConnState:                    noteState,
		ErrorLog:                     slog.NewLogLogger(log.Handler(), slog.LevelDebug), // anybody can cause these lines
	}
}

type connKey struct{}

func withConn(ctx context.Context, served net.Conn) context.Context {
	h := served.(*servedConn)
	requests, end := context.WithCancelCause(ctx)
	h.requests = requests
	h.base.endRequests.Store(&end)
	return context.WithValue(ctx, connKey{}, h.base)
}

// ContextOf returns the context that ends when a request's client has left.
func (c *Conn) ContextOf(r *http.Request) context.Context {
	if r.ProtoMajor == 1 {
		return c.served.requests
	}
	return r.Context()
}

// Switch notes that a connection in HTTP/1 has become the Go client's stream.
func (c *Conn) Switch() {
	var first [1]byte
	n, _ := c.records.Buffered(c.served.Conn, first[:]) // for Drained; an error will come again
	c.served.unread = append(c.served.unread, first[:n]...)
	c.served.switched.Store(true)
}

// CarriesOneRequest reports whether the connection speaks HTTP/1.
func (c *Conn) CarriesOneRequest() bool { return c.served != nil && !c.Switched() }

// Switched reports whether it has.
func (c *Conn) Switched() bool { return c.served != nil && c.served.switched.Load() }

func noteState(served net.Conn, state http.ConnState) {
	if state != http.StateIdle {
		return
	}
	h := served.(*servedConn)
	h.base.ResetReceived()
	h.answering.Store(false)
	h.endRequest()
	// The next request may lie in net/http's buffer, and is then parsed without a read.
	_ = h.base.noteArrival(readWeight, parsedBytes*bufferBytes) // a closed connection ends at its next read or write
}

// begin notes that a request has reached its handler. It refuses one whose headers give its
// length in two ways (see [servedConn]).
func (c *Conn) begin(w http.ResponseWriter, r *http.Request) Refusal {
	h := c.served
	h.answering.Store(true)
	c.expect(0)
	switch head := h.head.Load(); {
	case r.ProtoMajor != 1: // net/http passes "PRI * HTTP/2.0" on, and then goes on in HTTP/1
		return c.set.refusals.Unparsable
	case head&hasEncoding != 0 && (head&hasLength != 0 || r.ProtoMinor == 0):
		return c.set.refusals.TwoLengths
	case head == 0: // net/http has read ahead into this request, as it does after a trailer that ends in a bare LF
		if w.Header().Set("Connection", "close"); r.TransferEncoding != nil || r.ProtoMinor == 0 {
			return c.set.refusals.TwoLengths
		}
	}
	return nil
}

// servedConn lies between net/http and a client, above any TLS, and meters the input (watch.go). It changes
// nothing that net/http reads, and makes up for two things that net/http hides from handlers in HTTP/1.
//
// First, net/http refuses a request that it cannot parse, such as one for the slot "100%", in plain text. Here
// that refusal becomes a problem document like any other.
//
// Second, net/http silently drops Content-Length if there is a Transfer-Encoding, and drops Transfer-Encoding in
// HTTP/1.0. A sender or proxy that meant the other header would have the wrong bytes decided (request smuggling).
// So servedConn watches for those header names in the raw input (framing.go).
type servedConn struct {
	net.Conn
	base   *Conn
	unread []byte // by net/http

	switched  atomic.Bool // to the Go client's stream
	answering atomic.Bool // what is written now comes from a handler

	requests context.Context // for a node's handlers, in place of net/http's: see inputEnded

	framing
}

func (c *servedConn) Read(b []byte) (int, error) {
	if c.base.expect(0); c.base.backpressure.active() {
		c.base.Leave()
	}
	most, ok := c.base.backpressure.await(c.base.closed) // above TLS, one record of which can hold a thousand calls
	if !ok {
		return 0, errFlooding
	}
	b = b[:min(len(b), most)]
	before := c.lineBytes
	n, err := c.read(b)
	if n > 0 {
		if err := c.meter(b[:n], before); err != nil {
			return 0, err
		}
	}
	return n, err
}

// bufferBytes is the size of net/http's buffer, and so the most that a request's trailers can have.
const bufferBytes = 4 << 10

// meter is called with each piece of input, above any TLS, before net/http has it. So many bytes of
// the same request's headers may have come before.
func (c *servedConn) meter(input []byte, before int) error {
	if c.base.isClosed() { // crypto/tls would go on with what it has buffered
		return net.ErrClosed
	}
	weight, pending := readWeight+len(input), c.base.received.Add(readWeight)
	var headers int // how many bytes of those net/http may take apart before it reads again
	switch {
	case !c.answering.Load(): // this may be the end of a request's headers
		weight, headers = max(weight, int(min(pending, checkBytes))), before+len(input)
	case c.inChunks() && !c.switched.Load():
		headers = min(before+len(input), bufferBytes)
	}
	return c.base.noteArrival(weight, parsedBytes*headers)
}

func (c *servedConn) read(b []byte) (int, error) {
	if len(c.unread) > 0 {
		n := copy(b, c.unread[:c.watchLengths(c.unread[:min(len(b), len(c.unread))])])
		if c.unread = c.unread[n:]; len(c.unread) == 0 {
			c.unread = nil // or it would keep its memory
		}
		return n, nil
	}
	n, err := c.readRecords(b)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.inputEnded()
	}
	if passed := c.watchLengths(b[:n]); passed < n {
		c.unread = bytes.Clone(b[passed:n])
		return passed, nil // an error will come again
	}
	return n, err
}

func (c *servedConn) readRecords(b []byte) (int, error) {
	if c.switched.Load() {
		return c.base.records.Gather(c.Conn, b)
	}
	return c.Conn.Read(b)
}

// ErrHalfClosed is why the context of a request in HTTP/1 has ended, if its client may still be listening.
var ErrHalfClosed = errors.New("the client has closed its half of the connection")

// inputEnded ends the connection's requests after RequestTimeout. A server cannot tell a client that has gone from
// one that has only shut down its sending side and still wants the answer, so it allows for the second. A busy node
// cannot afford that, and ends them at once, as net/http would.
func (c *servedConn) inputEnded() {
	c.base.inputOver.Store(true)
	if end := *c.base.endRequests.Load(); c.base.set.busy() {
		end(nil)
	} else {
		time.AfterFunc(RequestTimeout, func() { end(ErrHalfClosed) })
	}
}

// watchLengths returns how much of the input net/http may have.
func (c *servedConn) watchLengths(input []byte) (passed int) {
	if c.switched.Load() {
		return len(input)
	}
	return c.follow(input)
}

func (c *servedConn) Write(b []byte) (int, error) {
	if c.answering.Load() || !bytes.HasPrefix(b, []byte("HTTP/1.")) {
		n, err := c.Conn.Write(b)
		if !c.switched.Load() {
			c.base.answered.Store(new(time.Now()))
		}
		return n, err
	}
	c.base.expect(0)
	var err error
	if !agreedHTTP2(c.Conn) { // or else the client could not read it
		_, err = c.Conn.Write(c.base.set.refusals.Unparsable.LastResponse(c.base.set.refusals.header()))
	}
	if half, ok := c.Conn.(halfCloser); ok {
		_ = half.CloseWrite() // the connection is closed after the linger in any case
	}
	// A load balancer would take a reset for a failure of the node. Only the socket itself
	// may be read here, since net/http can have a read of its own under way.
	_ = linger(c.base.Conn)
	return len(b), err
}

// CloseWrite is what net/http calls when it refuses a request before reading all of it.
func (c *servedConn) CloseWrite() error { return linger(c.Conn) }

// lingerTimeout is how long the rest of a refused request may take to arrive.
const lingerTimeout = 2 * time.Second

// linger reads what is left of a refused request. Closing with bytes unread would
// reset the connection, and a client that is still sending would never see why.
func linger(c net.Conn) error {
	c.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, err := io.Copy(io.Discard, c)
	return err
}
