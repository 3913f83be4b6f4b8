package client

import (
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

// maxConnections bounds the connections that are kept while no call uses them.
const maxConnections = 256

// redial makes gRPC notice within a second that a node is back.
var redial = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
	MinConnectTimeout: 2 * time.Second,
}

// pool holds the connections to nodes, each opened when it is first needed.
type pool struct {
	credentials credentials.TransportCredentials

	mu    sync.Mutex
	conns map[string]*conn // nil once closed
}

type conn struct {
	verdictv1.VerdictServiceClient
	channel  *grpc.ClientConn
	users    int
	lastUsed time.Time
}

func newPool(o options) *pool {
	p := &pool{credentials: insecure.NewCredentials(), conns: map[string]*conn{}}
	if o.tls != nil {
		p.credentials = credentials.NewTLS(o.tls)
	}
	return p
}

// acquire returns the connection to address, which stays open until its release.
func (p *pool) acquire(address string) (*conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return nil, ErrClosed
	}
	c := p.conns[address]
	if c == nil {
		channel, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(p.credentials), grpc.WithConnectParams(redial))
		if err != nil {
			return nil, err
		}
		p.makeRoom()
		c = &conn{VerdictServiceClient: verdictv1.NewVerdictServiceClient(channel), channel: channel}
		p.conns[address] = c
	}
	c.users++
	return c, nil
}

func (p *pool) release(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.users--
	c.lastUsed = time.Now()
}

// makeRoom closes the connection that has been idle for longest, if the pool is full.
func (p *pool) makeRoom() {
	if len(p.conns) < maxConnections {
		return
	}
	var oldest string
	for address, c := range p.conns {
		if c.users == 0 && (oldest == "" || c.lastUsed.Before(p.conns[oldest].lastUsed)) {
			oldest = address
		}
	}
	if oldest != "" {
		go p.conns[oldest].channel.Close()
		delete(p.conns, oldest)
	}
}

func (p *pool) close() {
	p.mu.Lock()
	conns := p.conns
	p.conns = nil
	p.mu.Unlock()
	for _, c := range conns {
		c.channel.Close()
	}
}
