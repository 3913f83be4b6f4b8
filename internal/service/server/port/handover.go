package port

import (
	"net"
	"sync"
)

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
