package stream

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
)

const (
	// maxPoolDials at once keep a burst's handshakes from leaving no time for answers.
	maxPoolDials = 4
	// descriptorPoll is how often a request looks for a free connection while the process can open no more.
	descriptorPoll = 5 * time.Millisecond
)

// pool has the connections to one address. It opens another only if all are full, which in HTTP/2 means that it has one.
// net/http's own pool dials for each request that finds none free, and sends some requests again without telling.
type pool struct {
	transport *http.Transport
	dials     chan struct{}

	mu     sync.Mutex
	conns  []*http.ClientConn
	closed bool
}

func (d Dialer) newPool() *pool {
	return &pool{transport: d.transport("h2", "http/1.1"), dials: make(chan struct{}, maxPoolDials)}
}

func (p *pool) RoundTrip(r *http.Request) (*http.Response, error) {
	for conn := p.reserve(); ; conn = p.reserve() {
		if conn != nil {
			return conn.RoundTrip(r)
		}
		conn, err := p.grow(r.Context(), r.URL.Scheme, r.URL.Host)
		if err == nil {
			return conn.RoundTrip(r)
		} else if full := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); !full || p.isEmpty() || r.Context().Err() != nil {
			return nil, err
		}
		sleep.For(r.Context(), descriptorPoll)
	}
}

func (p *pool) isEmpty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.conns) == 0
}

// reserve returns a connection that has room for a request, or nil.
func (p *pool) reserve() *http.ClientConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		if conn.Reserve() == nil {
			return conn
		}
	}
	p.conns = slices.DeleteFunc(p.conns, func(conn *http.ClientConn) bool { return conn.Err() != nil })
	return nil
}

// grow returns a reserved connection, which is a new one unless another has become free meanwhile.
func (p *pool) grow(ctx context.Context, scheme, address string) (*http.ClientConn, error) {
	select {
	case p.dials <- struct{}{}:
		defer func() { <-p.dials }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if conn := p.reserve(); conn != nil {
		return conn, nil
	}
	conn, err := p.transport.NewClientConn(ctx, scheme, address)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err = conn.Reserve(); err != nil || p.closed {
		go hangUp(conn)
		return nil, errClosed
	}
	p.conns = append(p.conns, conn)
	return conn, nil
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		go hangUp(conn)
	}
	p.conns, p.closed = nil, true
}

// hangUp may block, while TLS says goodbye.
func hangUp(conn *http.ClientConn) { _ = conn.Close() }
