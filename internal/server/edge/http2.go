package edge

import (
	"net"
	"time"

	"github.com/verdict-project/verdict/internal/server/h2"
)

// serveHTTP2 returns when the connection ends, or first rests.
func (a *acceptor) serveHTTP2(c *Conn, plain net.Conn) {
	c.input = h2.NewInput(c.readSocket)
	c.http2 = h2.NewConn(c.Sender(plain), c.input, h2.Config{
		Streams: maxStreams, HeaderBytes: MaxHeaderBytes + headerOverhead,
		RequestTimeout: RequestTimeout, WriteTimeout: WriteTimeout, IdleTimeout: IdleTimeout, Gap: a.conns.batchGap,
		BodyRead: c.NoteValue, BeforeWaiting: c.Leave, Shed: c.noteShed,
		Unread: func() (time.Duration, bool) { return c.Unread(), !c.backpressure.active() },
	}, a.http2(c))
	c.http2.Start(a.open)
	a.serving.Add(1)
	c.Serve(http2Session{c.http2, a}, c.http2.Footprint()...)
}

type http2Session struct {
	*h2.Conn
	acceptor *acceptor
}

func (s http2Session) Close() {
	s.Conn.Close()
	s.acceptor.serving.Done()
}
