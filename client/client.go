package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
)

// Client is a connection to one cluster. It is safe for concurrent use, and a
// program needs only one.
type Client struct {
	pool   *pool
	router *router

	open       context.Context // ends with Close
	close      context.CancelFunc
	background sync.WaitGroup
}

// Option configures a Client.
type Option func(*options)

type options struct {
	tls *tls.Config
}

// WithTLS makes the client speak TLS to every node. Without it, it speaks plain text.
func WithTLS(config *tls.Config) Option {
	return func(o *options) { o.tls = config }
}

// New returns a client of the cluster behind the endpoints, each of which is the
// HOST:PORT of a node or of a load balancer. One that works is enough. New
// connects to nothing, so it succeeds while the cluster is down.
func New(endpoints []string, opts ...Option) (*Client, error) {
	if len(endpoints) == 0 {
		return nil, because(ErrInvalid, errors.New("no endpoints; give the HOST:PORT of at least one node"))
	}
	for _, endpoint := range endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return nil, because(ErrInvalid, fmt.Errorf("bad endpoint %q; write HOST:PORT", endpoint))
		}
	}
	var o options
	for _, opt := range opts {
		opt(&o)
	}
	c := &Client{pool: newPool(o), router: newRouter(endpoints)}
	c.open, c.close = context.WithCancel(context.Background())
	c.background.Go(c.keepMap)
	return c, nil
}

// Close ends the calls in progress and closes the connections.
func (c *Client) Close() error {
	c.close()
	c.pool.close()
	c.background.Wait()
	return nil
}
