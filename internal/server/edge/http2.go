package edge

import (
	"net"

	"github.com/verdict-project/verdict/internal/server/h2"
)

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
	c.ReadOnInput(c.http2.Read, func() {
		c.http2.Close()
		a.serving.Done()
	})
}

// beforeWaiting is for a connection's reader. In HTTP/2 it sends the requests that have been read on their way.
func (c *Conn) beforeWaiting() {
	if c.http2 != nil {
		c.http2.Pause()
	}
}
