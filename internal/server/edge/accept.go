package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

// acceptor bounds the number of connections. Once a client has done its TLS handshake and has begun to speak, the acceptor
// serves it in HTTP/2, or else hands it to net/http, whose listener it is.
type acceptor struct {
	net.Listener
	tls      *tls.Config // nil for plain text
	guard    *access.Guard
	maxConns int
	conns    *connSet
	log      *slog.Logger

	http2 func(*Conn) h2.Handler

	ready   chan net.Conn
	serving sync.WaitGroup // the connections that are not yet closed or handed to net/http
	open    context.Context
	stop    context.CancelFunc
}

func newAcceptor(listener net.Listener, guard *access.Guard, maxConns int, log *slog.Logger) *acceptor {
	a := &acceptor{Listener: listener, guard: guard, maxConns: maxConns, conns: newConnSet(log), log: log, ready: make(chan net.Conn)}
	a.open, a.stop = context.WithCancel(context.Background())
	if guard != nil {
		a.tls, a.conns.guarded = guard.ForClients(), true
	}
	a.paceHandshakesFor(process.Cores)
	return a
}

func (a *acceptor) paceHandshakesFor(cores int) {
	hs := newHandshakes(cores, a.conns.pooled)
	hs.storm.setBacklog = func(dials int) { socket.SetBacklog(a.Listener, dials) }
	if a.conns.handshakes = hs; a.tls != nil {
		a.tls.GetConfigForClient = hs.admit
	}
}

// MaxConns leaves descriptors for the store and the peers, since a store that
// cannot open a file stops the node. It is no more than there is memory for, so that a new connection is refused before an old one has to go.
func MaxConns() int {
	room := socket.MakeRoom()
	return min(room-min(room/2, 4096), process.MaxConns())
}

// Accept implements net.Listener.
func (a *acceptor) Accept() (net.Conn, error) {
	select {
	case c := <-a.ready:
		return c, nil
	case <-a.open.Done():
		return nil, net.ErrClosed
	}
}

// Close also closes the connections that have not begun to speak.
func (a *acceptor) Close() error {
	a.stop()
	return a.Listener.Close()
}

// acceptsPerPass is how many connections are accepted for each pass through the run queue. With a core idle that is no
// limit. Without it, thousands of hellos would be parsed ahead of the calls and of the first handshakes.
const acceptsPerPass = 16

// run accepts connections until the acceptor is closed.
func (a *acceptor) run() {
	warning := rate.Sometimes{Interval: time.Minute}
	for tries := 1; ; tries++ {
		if tries%acceptsPerPass == 0 {
			runtime.Gosched()
		}
		a.conns.handshakes.awaitRoom()
		tcp, err := a.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			a.log.Warn("cannot accept a client; is the limit on open files too low?", "error", err)
			time.Sleep(100 * time.Millisecond)
		case a.conns.count() < a.maxConns, a.conns.guarded && a.conns.closeOldestAnonymous():
			c := a.conns.add(socket.Wrap(tcp))
			a.serving.Go(func() { a.serve(c) })
		default:
			warning.Do(func() {
				a.log.Warn("refusing new connections: raise the limit on open files, or the memory", "open", a.maxConns)
			})
			if a.tls == nil { // a handshake is too dear to spend on a refusal
				_, _ = tcp.Write(a.conns.refusals.TooManyConns.LastResponse(a.conns.refusals.header())) // a new socket has room for it
			}
			tcp.Close()
		}
	}
}

func (a *acceptor) serve(c *Conn) {
	defer ContainPanic(a.log, c)
	keep := context.AfterFunc(a.open, func() { c.Close() })
	plain, first, err := a.prepare(c)
	if !keep() || err != nil {
		c.Close()
		return
	}
	if string(first) == http2.ClientPreface {
		a.serveHTTP2(c, plain)
		return
	}
	c.served = &servedConn{Conn: plain, base: c, unread: first}
	select {
	case a.ready <- c.served:
	case <-a.open.Done():
		c.Close()
	}
}

// prepare returns c above any TLS, and its first bytes: either the preface of HTTP/2, or enough to tell that they are not.
func (a *acceptor) prepare(c *Conn) (plain net.Conn, first []byte, err error) {
	plain = c
	patience := IdleTimeout // pools open connections ahead of need
	if a.tls != nil {
		secure, err := a.handshake(c)
		if err != nil {
			return nil, nil, err
		}
		if plain = secure; agreedHTTP2(plain) {
			patience = RequestTimeout
		}
	}
	c.SetReadDeadline(time.Now().Add(patience))
	first = make([]byte, 0, len(http2.ClientPreface))
	for len(first) < cap(first) && strings.HasPrefix(http2.ClientPreface, string(first)) {
		n, err := plain.Read(first[len(first):cap(first)])
		if n == 0 { // an error that came with data will come again
			return nil, nil, err
		}
		if len(first) == 0 {
			c.SetReadDeadline(time.Now().Add(RequestTimeout))
		}
		first = first[:len(first)+n]
	}
	return plain, first, nil
}

func agreedHTTP2(c net.Conn) bool {
	secure, ok := c.(*tls.Conn)
	return ok && secure.ConnectionState().NegotiatedProtocol == "h2"
}
