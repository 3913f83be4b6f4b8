package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// lingerTimeout is how long the rest of a refused request may take to arrive.
const lingerTimeout = 2 * time.Second

// httpConn mends what net/http does on its own. A request that it cannot parse,
// such as one for the slot "100%", reaches no handler and is refused in plain
// text; here that refusal becomes a problem like any other.
type httpConn struct {
	net.Conn
	answering atomic.Bool // what is written now comes from a handler
}

type httpListener struct{ net.Listener }

func (l httpListener) Accept() (net.Conn, error) {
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
	c.SetWriteDeadline(time.Now().Add(writeTimeout))
	if c.answering.Load() {
		return c.Conn.Write(b)
	}
	p := badRequest.because("send HTTP/1.1 or gRPC, over TLS only if the node has it, with at most %d bytes of headers; "+
		"in a slot's name, write a space as %%20 and a %% as %%25", maxHeaderBytes)
	_, err := c.Conn.Write(p.reply.last().append(nil))
	return len(b), err
}

// CloseWrite is called when a request is refused before all of it has been
// read. Closing with bytes unread would reset the connection, and a client that
// is still sending would never see why.
func (c *httpConn) CloseWrite() error {
	c.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, err := io.Copy(io.Discard, c.Conn)
	return err
}
