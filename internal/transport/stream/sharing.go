package stream

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// Sharing returns a Lister for many small calls at once. With TLS they share a connection to each address, in HTTP/2 if that
// is offered. With a connection for each call, the handshakes of a crowd would fill a slow link, and make more calls late.
func (d Dialer) Sharing() Lister {
	if d.TLS == nil {
		return d.Lister()
	}
	return Lister{dialer: d, web: &http.Client{Transport: &sharing{dialer: d, pools: map[string]*pool{}}, CheckRedirect: noRedirect}}
}

// leastPoolAge bounds how often the connection to an address is replaced.
const leastPoolAge = 500 * time.Millisecond

// sharing cannot close a connection on which one request has failed, since others are under way. So it sends later ones
// through a new pool, which behind a load balancer leads to another node. The old connection is closed once it is idle.
type sharing struct {
	dialer Dialer
	mu     sync.Mutex
	pools  map[string]*pool // by address
}

type pool struct {
	*http.Transport
	made time.Time
	// Until the first request has its connection, nobody knows whether that can be shared, and each other would dial its own.
	tried    context.Context
	hasTried context.CancelFunc
}

func (s *sharing) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	p, exists := s.pools[r.URL.Host]
	if !exists {
		p = &pool{Transport: s.dialer.transport("h2", "http/1.1"), made: time.Now()}
		p.tried, p.hasTried = context.WithCancel(context.Background())
		s.pools[r.URL.Host] = p
	}
	s.mu.Unlock()
	if exists {
		select {
		case <-p.tried.Done():
		case <-r.Context().Done():
		}
	} else {
		defer p.hasTried()
		r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { p.hasTried() }}))
	}
	response, err := p.RoundTrip(r)
	if (err != nil || !isAnswer(r, response)) && time.Since(p.made) > leastPoolAge {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pools[r.URL.Host] == p {
			delete(s.pools, r.URL.Host)
			p.CloseIdleConnections()
		}
	}
	return response, err
}

// CloseIdleConnections also sees to it that no later request uses one of the others.
func (s *sharing) CloseIdleConnections() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.pools {
		p.CloseIdleConnections()
	}
	clear(s.pools)
}
