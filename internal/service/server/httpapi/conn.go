package httpapi

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

// httpConn mends what net/http does on its own. A request that it cannot parse,
// such as one for the slot "100%", reaches no handler and is refused in plain
// text; here that refusal becomes a problem like any other.
type httpConn struct {
	net.Conn
	answering atomic.Bool // what is written now comes from a handler
}

// Listener wraps the listener of the server that [API.NewServer] returns.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &httpConn{Conn: conn}, nil
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

func connOf(r *http.Request) *httpConn { return r.Context().Value(connKey{}).(*httpConn) }

func beginAnswer(r *http.Request) { connOf(r).answering.Store(true) }

func endAnswer(conn net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		conn.(*httpConn).answering.Store(false)
	}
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
