package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/h2"
)

// Upload is a request's body, which tells how long its caller took over it.
type Upload = edge.Upload

// A ProxyHandler is told when each request reached the machine, and is given its body.
type ProxyHandler func(w http.ResponseWriter, r *http.Request, arrived time.Time, upload *Upload)

// ServeProxy serves the proxy's handler as a node without TLS is served: with the same checks of a request's
// length, and the same watch on the process's memory. It returns as [Server.Serve] does.
func ServeProxy(ctx context.Context, listener net.Listener, maxConns int, log *slog.Logger, cluster func() string, handler ProxyHandler) {
	edge.NewPort(listener, edge.Config{
		MaxConns: maxConns, Log: log, Refusals: refusals(cluster),
		BatchGap: func() time.Duration { return 0 }, Busy: func() bool { return true },
		HTTP1: func(c *edge.Conn, w http.ResponseWriter, r *http.Request) { handler.serve(c, w, r, c.Arrival(1)) },
		HTTP2: func(c *edge.Conn) h2.Handler {
			return &proxyMultiplexer{heads: newHeads(naming(cluster())), conn: c, log: log, handler: handler}
		},
	}).Serve(ctx)
}

func (handler ProxyHandler) serve(c *edge.Conn, w http.ResponseWriter, r *http.Request, arrived time.Time) {
	if MayTakeLong(r) {
		(&exchange{writer: w}).allowMoreTime(maxWait)
		ctx, cancel := c.WhileWanted(c.ContextOf(r), func() bool { return true })
		defer cancel()
		r = r.WithContext(ctx)
	}
	timed, upload := *r, c.Upload(r)
	timed.Body = &upload
	handler(w, &timed, arrived, &upload)
}

// MayTakeLong reports whether r may be a read that waits, or a batch that a rate limit holds back.
func MayTakeLong(r *http.Request) bool { return r.URL.RawQuery != "" || r.URL.Path == batchPath }

// proxyMultiplexer is the proxy's [h2.Handler] for one connection.
type proxyMultiplexer struct {
	*heads
	conn    *edge.Conn
	log     *slog.Logger
	handler ProxyHandler
	opened  []func() // since the reader last paused
}

// Open reserves what a request takes until the proxy's own budget covers it.
func (m *proxyMultiplexer) Open(s *h2.Stream, r *http.Request) {
	if m.refuseBadTarget(s, r) {
		return
	}
	memory := new(edge.Reservation)
	if memory.Open(m.conn, nil); !memory.Grow(requestBytes/4 + largeHeaderBytes(r)) {
		m.shed(s, r)
		return
	}
	s.Charge(memory)
	if s.Others() == 0 {
		m.conn.ResetReceived()
	}
	arrived := m.conn.Arrival(2)
	m.opened = append(m.opened, s.Prepare(context.Background(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer edge.ContainPanic(m.log, m.conn)
		m.handler.serve(m.conn, w, r, arrived)
	})))
}

// Pause starts the requests' goroutines. Started sooner, each would wait for its body, and compete with the reader for its lock.
func (m *proxyMultiplexer) Pause() {
	for _, run := range m.opened {
		go run()
	}
	m.opened = nil
}
