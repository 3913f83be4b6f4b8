package port

import (
	"net"
	"sync"
	"time"
)

// passedConn is a connection that the port has passed on. It reads its head
// again before the rest, and tells the port when it closes.
type passedConn struct {
	net.Conn
	head    []byte
	release func()

	fastPath func(conn net.Conn, head []byte) (rest []byte)
	lent     sync.Mutex // held while the fast path has the connection again
}

// Lend has the fast path serve a connection from [Port.HTTP1] again, between two requests,
// until one comes that it must leave to the caller. It takes what the caller has read ahead,
// and reports whether the connection is still open.
//
// Otherwise a client that now and then sends a batch or a health check would, in the
// end, have every connection of its pool served the slow way.
func Lend(conn net.Conn, readAhead []byte) bool {
	c := conn.(*passedConn)
	c.lent.Lock()
	defer c.lent.Unlock()
	c.SetWriteDeadline(time.Time{})
	c.head = c.fastPath(c.Conn, append(readAhead, c.head...))
	c.SetReadDeadline(time.Now().Add(RequestTimeout))
	return c.head != nil
}

// Close waits for the fast path. That may owe an answer, and ends by itself when the server stops.
func (c *passedConn) Close() error {
	c.lent.Lock()
	defer c.lent.Unlock()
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
