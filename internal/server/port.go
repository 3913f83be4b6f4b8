package server

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/socket"
)

// http2Preface begins every gRPC connection, and no HTTP/1 request.
const http2Preface = "PRI "

// port sorts the connections to one listener by their first bytes. That lets
// gRPC use its own transport, and not its slower adapter for net/http. Any other
// connection is a plainConn until it asks for more than that can do, and from
// then on belongs to net/http.
type port struct {
	server       *Server
	listener     net.Listener
	http1, http2 *inbox
}

func newPort(s *Server, listener net.Listener) *port {
	return &port{server: s, listener: listener, http1: newInbox(listener.Addr()), http2: newInbox(listener.Addr())}
}

// accept runs until the listener is closed, and every connection has ended or
// been passed on.
func (p *port) accept() {
	var conns sync.WaitGroup
	defer conns.Wait()
	for {
		conn, err := p.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.server.log.Warn("cannot accept a client; is the limit on open files too low?", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		conns.Go(func() { p.sort(socket.Wrap(conn)) })
	}
}

func (p *port) sort(conn net.Conn) {
	keep := context.AfterFunc(p.server.stopping, func() { conn.Close() })
	head, err := readHead(conn)
	if !keep() || err != nil {
		conn.Close()
	} else if strings.HasPrefix(string(head), http2Preface) {
		p.http2.deliver(&rewoundConn{conn, head})
	} else if rest := p.server.servePlain(conn, head); rest != nil {
		p.http1.deliver(&rewoundConn{conn, rest})
	}
}

// readHead reads enough to tell whether conn begins with the preface.
func readHead(conn net.Conn) ([]byte, error) {
	defer conn.SetReadDeadline(time.Time{})
	head, size := make([]byte, plainBuffer), 0
	// Pools open connections ahead of need, so silence is only idleness.
	for patience := idleTimeout; size < len(http2Preface) && strings.HasPrefix(http2Preface, string(head[:size])); patience = requestTimeout {
		conn.SetReadDeadline(time.Now().Add(patience))
		n, err := conn.Read(head[size:])
		if size += n; err != nil {
			return nil, err
		}
	}
	return head[:size], nil
}

// rewoundConn reads its head again before the rest.
type rewoundConn struct {
	net.Conn
	head []byte
}

func (c *rewoundConn) Read(b []byte) (int, error) {
	if len(c.head) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.head)
	c.head = c.head[n:]
	return n, nil
}

// inbox is a listener for connections that were accepted elsewhere.
type inbox struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newInbox(addr net.Addr) *inbox {
	return &inbox{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (in *inbox) deliver(conn net.Conn) {
	select {
	case in.conns <- conn:
	case <-in.closed:
		conn.Close()
	}
}

func (in *inbox) Accept() (net.Conn, error) {
	select {
	case conn := <-in.conns:
		return conn, nil
	case <-in.closed:
		return nil, net.ErrClosed
	}
}

func (in *inbox) Close() error {
	in.once.Do(func() { close(in.closed) })
	return nil
}

func (in *inbox) Addr() net.Addr { return in.addr }
