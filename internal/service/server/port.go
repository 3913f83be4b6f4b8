package server

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/service/socket"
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
	tokens       chan struct{} // holds one for each open connection
}

func newPort(s *Server, listener net.Listener, maxConns int) *port {
	return &port{
		server: s, listener: listener, tokens: make(chan struct{}, maxConns),
		http1: newInbox(listener.Addr()), http2: newInbox(listener.Addr()),
	}
}

// maxConns leaves descriptors for the store and the peers, since a store that
// cannot open a file stops the node.
func maxConns() int {
	room := socket.MakeRoom()
	return room - min(room/2, 4096)
}

var errTooManyConns = overloaded.because("this node has as many connections as it can hold; reuse them, or raise its limit on open files")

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
		select {
		case p.tokens <- struct{}{}:
			conns.Go(func() { p.sort(socket.Wrap(conn)) })
		default:
			if p.server.tls == nil { // a handshake is too dear to spend on a refusal
				conn.Write(errTooManyConns.reply.last().append(nil)) // a new socket has room for it
			}
			conn.Close()
		}
	}
}

func (p *port) sort(tcp net.Conn) {
	release := sync.OnceFunc(func() { <-p.tokens })
	keep := context.AfterFunc(p.server.stopping, func() { tcp.Close() })
	var head []byte
	conn, err := p.server.handshake(tcp)
	if err == nil {
		head, err = readHead(conn)
	}
	if !keep() || err != nil {
		conn.Close()
		release()
	} else if strings.HasPrefix(string(head), http2Preface) {
		p.http2.deliver(&passedConn{conn, head, release})
	} else if rest := p.server.servePlain(conn, head); rest != nil {
		p.http1.deliver(&passedConn{conn, rest, release})
	} else {
		release()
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

// passedConn is a connection that the port has passed on. It reads its head
// again before the rest, and tells the port when it closes.
type passedConn struct {
	net.Conn
	head    []byte
	release func()
}

func (c *passedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

func (c *passedConn) Read(b []byte) (int, error) {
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
