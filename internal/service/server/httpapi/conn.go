package httpapi

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

// httpConn mends what net/http does on its own. A request that it cannot parse,
// such as one for the slot "100%", reaches no handler and is refused in plain
// text; here that refusal becomes a problem like any other. What net/http reads is
// looked over first (lines.go).
type httpConn struct {
	net.Conn
	input     lineReader
	answering atomic.Bool // what is written now comes from a handler
	idle      atomic.Bool // an answer has ended, and net/http has not read since
}

// Listener wraps the listener of the server that [API.NewServer] returns.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &httpConn{Conn: conn, input: lineReader{from: bufio.NewReaderSize(conn, port.BufferBytes)}}, nil
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

func connOf(r *http.Request) *httpConn { return r.Context().Value(connKey{}).(*httpConn) }

var errTwoLengths = reply.BadRequest.Because("send Content-Length or Transfer-Encoding, and not both")

// beginAnswer reports whether the request may be served, and otherwise answers it.
func beginAnswer(w http.ResponseWriter, r *http.Request) bool {
	c := connOf(r)
	c.answering.Store(true)
	c.input.expectBody(r.ContentLength)
	if c.input.ambiguous() {
		// What follows may be a request that a proxy has taken for part of this one.
		w.Header().Set("Connection", "close")
		errTwoLengths.ServeHTTP(w, r)
		return false
	}
	return true
}

func endAnswer(conn net.Conn, state http.ConnState) {
	switch c := conn.(*httpConn); state {
	case http.StateIdle:
		c.answering.Store(false)
		c.input.endRequest()
		c.idle.Store(true)
	case http.StateHijacked:
		c.input.expectBody(hijacked)
	}
}

// Read lets the fast path serve all that it can, while net/http waits for its next request.
func (c *httpConn) Read(b []byte) (int, error) {
	if c.idle.Swap(false) && !c.input.inHead && !port.Lend(c.Conn, c.input.takeBuffered()) {
		return 0, io.EOF
	}
	return c.input.Read(b)
}

func (c *httpConn) Write(b []byte) (int, error) {
	// Server.WriteTimeout would count from the request, and cut a waiting read off.
	c.SetWriteDeadline(time.Now().Add(port.WriteTimeout))
	if c.answering.Load() {
		return c.Conn.Write(b)
	}
	p := reply.BadRequest.Because("send HTTP/1.1 or gRPC, over TLS only if the node has it, with at most %d bytes of headers; "+
		"in a slot's name, write a space as %%20 and a %% as %%25", port.MaxHeaderBytes)
	_, err := c.Conn.Write(p.HTTP.Last())
	return len(b), err
}

// CloseWrite is what net/http calls when it refuses a request before reading all of it.
func (c *httpConn) CloseWrite() error { return port.Linger(c.Conn) }
