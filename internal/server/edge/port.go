// Package edge keeps the connections of a node's clients, or the proxy's: all that lies between the socket and a request's
// handler. It knows no route and no slot.
//
//	accept.go        accepts a connection (conn.go), and gives it to package h2 or to net/http (http1.go)
//	handshake.go     decides when its TLS handshake is computed (queue.go, storm.go, settling.go)
//	rest.go          reads and answers quiet connections in place
//	turns.go         keeps its input waiting while the processor is behind
//	backpressure.go  leaves it unread while its caller is over a rate limit
//	arrival.go       tells when a request reached the machine
//	budget.go        grants requests their memory
//	watch.go         closes connections when the process is short of memory all the same
package edge

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

// How long a client may dawdle before its connection is closed.
const (
	IdleTimeout    = 5 * time.Minute  // between requests
	RequestTimeout = 10 * time.Second // to shake hands, or to send one request
	WriteTimeout   = 30 * time.Second // to take one answer
)

const (
	// StopGrace is how long requests may take to end once the server is stopping.
	// The node answers any of them within 2 s.
	StopGrace = 2500 * time.Millisecond
	// MaxHeaderBytes has room for the longest name with every byte escaped, and for what proxies add.
	MaxHeaderBytes = 16 << 10
	// headerOverhead is what HTTP/2 adds to the size of ten headers.
	headerOverhead = 10 * 32
	// maxStreams is how many requests one HTTP/2 connection may have open. With
	// fewer, a client whose calls pile up in an outage would open more connections.
	maxStreams = 1 << 14
)

// Config describes a [Port].
type Config struct {
	Guard    *access.Guard // nil for plain text and no credentials
	MaxConns int
	Cores    uint // unless zero, handshakes are paced for no more
	Log      *slog.Logger
	Refusals Refusals

	// BatchGap returns the least time between two small writes on a busy connection in HTTP/2.
	BatchGap func() time.Duration
	// Busy reports whether the node has no time for requests whose clients have probably left.
	Busy func() bool
	// Starved, unless nil, reports whether the node needs the little processor time that it gets for its votes.
	Starved func() bool

	// HTTP1 serves one request, and HTTP2 returns the handler of one connection.
	HTTP1 func(*Conn, http.ResponseWriter, *http.Request)
	HTTP2 func(*Conn) h2.Handler
	// BeginBatch serves [Conn.Batch].
	BeginBatch func() Batch
	// Rhythm, unless nil, is for the loop of a crowd of quiet connections to lead.
	Rhythm *socket.Rhythm
}

// Refusals are the answers that a Port gives by itself, in HTTP/1.
type Refusals struct {
	TooManyConns, NeedsTLS, Unparsable, TwoLengths Refusal
	// Header, unless nil, returns the headers to add to each.
	Header func() http.Header
}

func (r *Refusals) header() http.Header {
	if r.Header == nil {
		return nil
	}
	return r.Header()
}

// A Refusal is an error to tell a client.
type Refusal interface {
	http.Handler
	// LastResponse returns it as the last answer on a connection that reaches no handler.
	LastResponse(more http.Header) []byte
}

// Port serves the clients that connect to one listener.
type Port struct {
	clients *acceptor
	http1   *http.Server
}

// NewPort returns a Port that does not serve yet.
func NewPort(listener net.Listener, cfg Config) *Port {
	a := newAcceptor(listener, cfg.Guard, cfg.MaxConns, cfg.Log)
	if cfg.Cores > 0 {
		a.paceHandshakesFor(int(min(cfg.Cores, uint(process.Cores))))
	}
	a.http2, a.conns.refusals, a.conns.batchGap, a.conns.busy = cfg.HTTP2, cfg.Refusals, cfg.BatchGap, cfg.Busy
	a.conns.handshakes.streams.starved = cfg.Starved
	a.conns.beginBatch, a.conns.rhythm = cfg.BeginBatch, cfg.Rhythm
	return &Port{a, newHTTP1Server(cfg.Log, cfg.HTTP1)}
}

// Conns returns how many connections are open.
func (p *Port) Conns() int { return p.clients.conns.count() }

// Reserved returns how many bytes their requests have reserved.
func (p *Port) Reserved() int { return p.clients.conns.budget.total() }

// Serve serves until ctx ends. It then closes the listener, and returns once the requests under way have been answered.
func (p *Port) Serve(ctx context.Context) {
	var running sync.WaitGroup
	drained := make(chan struct{})
	running.Go(func() {
		p.clients.run()
		p.clients.serving.Wait()
		close(drained)
	})
	running.Go(func() { _ = p.http1.Serve(p.clients) }) // its error only says that it was shut down
	ticking, stopTicking := context.WithCancel(context.Background())
	running.Go(func() { p.clients.conns.tick(ticking) })

	<-ctx.Done()
	_ = p.clients.Close()
	grace, cancel := context.WithTimeout(context.Background(), StopGrace)
	defer cancel()
	_ = p.http1.Shutdown(grace) // whatever has not ended by then is closed next
	select {
	case <-drained:
	case <-grace.Done():
	}
	p.clients.conns.closeAll()
	stopTicking()
	running.Wait()
	p.clients.conns.close()
}
