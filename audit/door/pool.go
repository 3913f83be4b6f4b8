package door

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const maxIdle = 3 * time.Second

// A machine that loses power closes no connection, and no server can answer on one of those. Only a packet from the
// client shows that it is gone, so one is sent before the machine can have been back for five seconds.
// A node that is frozen or slow gains nothing: its kernel answers, and the request goes on waiting.
var dialer = &net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 4 * time.Second, Interval: 4 * time.Second}}

// pool speaks HTTP/1.1 to one node. Unlike http.Transport it never repeats a request
// unasked, which would hide a broken connection, and it has no limit behind which one could wait.
type pool struct {
	address string
	config  *tls.Config

	mu   sync.Mutex
	idle []*connection
}

type connection struct {
	net.Conn
	in   *bufio.Reader
	used time.Time
}

func (p *pool) RoundTrip(request *http.Request) (*http.Response, error) {
	c, err := p.take(request.Context())
	if err != nil {
		return nil, err
	}
	response, err := c.roundTrip(request)
	if err != nil {
		c.Close()
		p.discardIdle()
		return nil, err
	}
	if response.Close {
		c.Close()
		return response, nil
	}
	p.put(c)
	return response, nil
}

// put keeps the connection, and closes those that a burst has left behind: sockets are limited.
func (p *pool) put(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.used = time.Now()
	p.idle = append(p.idle, c)
	for c.used.Sub(p.idle[0].used) > maxIdle {
		go p.idle[0].Close()
		p.idle = p.idle[1:]
	}
}

func (p *pool) take(ctx context.Context) (*connection, error) {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mu.Unlock()
		c := p.idle[last]
		p.idle = p.idle[:last]
		return c, nil
	}
	p.mu.Unlock()
	dial := dialer.DialContext
	if p.config != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: p.config}).DialContext
	}
	c, err := dial(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: c, in: bufio.NewReader(c)}, nil
}

// discardIdle drops the connections that probably died with a broken one.
// Kept, they would fail long after the node is back, and be held against it.
func (p *pool) discardIdle() {
	p.mu.Lock()
	idle := p.idle
	p.idle = nil
	p.mu.Unlock()
	go func() {
		for _, c := range idle {
			c.Close()
		}
	}()
}

func (c *connection) roundTrip(request *http.Request) (*http.Response, error) {
	deadline, _ := request.Context().Deadline()
	c.SetDeadline(deadline)
	var out bytes.Buffer
	if err := request.Write(&out); err != nil {
		return nil, err
	}
	if _, err := c.Write(out.Bytes()); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.in, request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}
