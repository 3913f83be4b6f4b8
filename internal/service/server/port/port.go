// Package port accepts a node's clients: it bounds their number, does TLS (secure.go), and sorts
// their connections by the first bytes.
//
// Sorting lets gRPC use its own transport, and not its slower adapter for net/http. Any
// other connection goes to a fast path until it asks for more than that can do. From then
// on it belongs to net/http, which lends it back between requests (handover.go).
//
// The other files keep TLS handshakes from starving the node. Only a few compute at a time
// (turnstile.go, flight.go), they are made cheaper while many wait (thrift.go), and a crowd
// that is too large to serve is turned away gradually (lobby.go). After a long pause
// of the process, gRPC calls that have piled up are dropped with their connection (pause.go).
package port

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/service/server/reply"
	"github.com/verdict-project/verdict/internal/service/socket"
)

// How long a client may dawdle before its connection is closed.
const (
	IdleTimeout    = 5 * time.Minute  // between requests
	RequestTimeout = 10 * time.Second // to send one request
	WriteTimeout   = 30 * time.Second // to take one answer
)

const (
	// StopGrace is how long requests may take to end once the server is stopping.
	// The node answers any of them within 2 s.
	StopGrace = 2500 * time.Millisecond
	// MaxHeaderBytes has room for the longest name with every byte escaped, and for
	// what proxies add.
	MaxHeaderBytes = 16 << 10
	// BufferBytes is the most that is read of a connection to sort it.
	BufferBytes = 1 << 10
	// lingerTimeout is how long the rest of a refused request may take to arrive.
	lingerTimeout = 2 * time.Second
)

// http2Preface begins every gRPC connection, and no HTTP/1 request.
const http2Preface = "PRI "

// Config describes a port.
type Config struct {
	Listener net.Listener
	TLS      *tls.Config // nil for plain text
	MaxConns int
	// Back is when the node began to start, if its clients know it and have been trying to reach it.
	Back time.Time
	// FastPath serves an HTTP/1 connection, from which head has been read. It returns
	// nil once it has closed the connection, or else the bytes that it leaves to HTTP1.
	FastPath func(conn net.Conn, head []byte) (rest []byte)
	Log      *slog.Logger
}

// Port is the one port on which a node serves all its clients.
type Port struct {
	cfg          Config
	http1, http2 *inbox
	tokens       chan struct{} // holds one for each open connection
	handshakes   *turnstile
	pauses       *pauses
}

// New returns a port, which takes no connection before Accept.
func New(cfg Config) *Port {
	addr, handshakes := cfg.Listener.Addr(), newTurnstile(max(1, runtime.GOMAXPROCS(0)/2))
	cfg.TLS = thrifty(cfg.TLS, handshakes)
	return &Port{
		cfg: cfg, http1: newInbox(addr), http2: newInbox(addr), tokens: make(chan struct{}, cfg.MaxConns),
		handshakes: handshakes, pauses: &pauses{born: time.Now()},
	}
}

// HTTP1 returns the listener for the connections that the fast path has given up.
func (p *Port) HTTP1() net.Listener { return p.http1 }

// HTTP2 returns the listener for gRPC's connections.
func (p *Port) HTTP2() net.Listener { return p.http2 }

// Conns returns how many connections are open.
func (p *Port) Conns() int { return len(p.tokens) }

// MaxConns leaves descriptors for the store and the peers, since a store that
// cannot open a file stops the node.
func MaxConns() int {
	room := socket.MakeRoom()
	return room - min(room/2, 4096)
}

var errTooManyConns = reply.Overloaded.Because("this node has as many connections as it can hold; reuse them, or raise its limit on open files")

// Accept runs until stopping has ended, the listener is closed, and every connection has ended
// or been passed on. Those not yet sorted are closed when stopping ends.
func (p *Port) Accept(stopping context.Context) {
	var conns sync.WaitGroup
	defer conns.Wait()
	conns.Go(func() { p.pauses.watch(stopping) })
	admit := func(conn net.Conn) {
		p.handshakes.underWay.Add(1)
		conns.Go(func() { p.open(stopping, socket.Wrap(conn), &conns) })
	}
	for {
		if _, spell := p.handshakes.outlook(); spell > 0 {
			p.holdCrowd(stopping, admit)
		}
		conn, err := p.cfg.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			p.cfg.Log.Warn("cannot accept a client; is the limit on open files too low?", "error", err)
			time.Sleep(100 * time.Millisecond)
		case !p.inFirstRush() && p.takeToken():
			admit(conn)
		default:
			p.refuse(conn)
		}
	}
}

// inFirstRush reports whether a connection is one too many for a node that is just back.
func (p *Port) inFirstRush() bool {
	return p.cfg.TLS != nil && time.Since(p.cfg.Back) < Grace && p.handshakes.underWay.Load() > int64(p.handshakes.short/rushShare)
}

func (p *Port) takeToken() bool {
	select {
	case p.tokens <- struct{}{}:
		return true
	default:
		return false
	}
}

func (p *Port) refuse(conn net.Conn) {
	if p.cfg.TLS == nil { // a handshake is too dear to spend on a refusal
		conn.Write(errTooManyConns.HTTP.Last()) // a new socket has room for it
	}
	conn.Close()
}

// open does the handshake, and leaves the rest to another goroutine. This one's stack
// has then grown several times over, and is best freed for the next handshake.
func (p *Port) open(stopping context.Context, tcp net.Conn, conns *sync.WaitGroup) {
	keep := context.AfterFunc(stopping, func() { tcp.Close() })
	conn, err := p.handshake(tcp)
	p.handshakes.underWay.Add(-1)
	if err != nil {
		keep()
		tcp.Close()
		<-p.tokens
		return
	}
	conns.Go(func() { p.sort(conn, keep) })
}

// sort passes conn on, unless keep says that it has been closed meanwhile.
func (p *Port) sort(conn net.Conn, keep func() bool) {
	release := sync.OnceFunc(func() { <-p.tokens })
	head, err := readHead(conn)
	if !keep() || err != nil {
		conn.Close()
		release()
	} else if strings.HasPrefix(string(head), http2Preface) {
		p.http2.deliver(&passedConn{Conn: &freshConn{Conn: conn, pauses: p.pauses}, head: head, release: release})
	} else if rest := p.cfg.FastPath(conn, head); rest != nil {
		p.http1.deliver(&passedConn{Conn: conn, head: rest, release: release, fastPath: p.cfg.FastPath})
	} else {
		release()
	}
}

// readHead reads enough to tell whether conn begins with the preface.
func readHead(conn net.Conn) ([]byte, error) {
	defer conn.SetReadDeadline(time.Time{})
	head, size := make([]byte, BufferBytes), 0
	// Pools open connections ahead of need, so silence is only idleness.
	for patience := IdleTimeout; size < len(http2Preface) && strings.HasPrefix(http2Preface, string(head[:size])); patience = RequestTimeout {
		conn.SetReadDeadline(time.Now().Add(patience))
		n, err := conn.Read(head[size:])
		if size += n; err != nil {
			return nil, err
		}
	}
	return head[:size], nil
}

// Linger reads what is left of a refused request. Closing with bytes unread would
// reset the connection, and a client that is still sending would never see why.
func Linger(conn net.Conn) error {
	conn.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, err := io.Copy(io.Discard, conn)
	return err
}
