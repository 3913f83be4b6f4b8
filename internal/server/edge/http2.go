package edge

import (
	"net"

	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

// A quiet connection in HTTP/2 has a goroutine only while it has input. Otherwise each collection of garbage would walk and
// shrink thousands of stacks, for long enough to set the 99th percentile (journal/where-packets-are-dear.md).

// serveHTTP2 returns when the connection ends, or first rests.
func (a *acceptor) serveHTTP2(c *Conn, plain net.Conn) {
	c.input = h2.NewInput(c.readSocket)
	c.http2 = h2.NewConn(plain, c.input, h2.Config{
		Streams: maxStreams, HeaderBytes: MaxHeaderBytes + headerOverhead,
		RequestTimeout: RequestTimeout, WriteTimeout: WriteTimeout, IdleTimeout: IdleTimeout, Gap: a.conns.batchGap,
		BodyRead: c.NoteValue,
	}, a.http2(c))
	c.http2.Start(a.open)
	a.serving.Add(1)
	var onInput func()
	read := func() {
		h2.GrowStack(0)
		a.readHTTP2(c, onInput)
	}
	onInput = func() { go read() }
	read()
}

// readHTTP2 reads until the connection ends, or until it rests and onInput is sure to be called.
func (a *acceptor) readHTTP2(c *Conn, onInput func()) {
	resting := false
	defer func() {
		if !resting {
			c.http2.Close()
			a.serving.Done()
		}
	}()
	defer ContainPanic(a.log, c) // before Close, which might wait for a lock that a panic inside the node has left held
	for !resting && c.http2.Read() {
		resting = socket.OnInput(c.Conn, onInput)
	}
}

// beforeWaiting is for a connection's reader. In HTTP/2 it sends the requests that have been read on their way.
func (c *Conn) beforeWaiting() {
	if c.http2 != nil {
		c.http2.Pause()
	}
}
