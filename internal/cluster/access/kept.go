package access

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// keptFor is how long a [Kept] gives a connection further requests. So a revocation, a renewal or a name's new address
// counts that much later than it would with a connection for each request.
const keptFor = time.Second

// Kept lets a series of requests share a connection, since a TLS handshake costs more than a page of an export.
// The zero Kept is ready for use by several goroutines, and closes its connections by itself.
type Kept struct {
	mu        sync.Mutex
	transport *http.Transport // or nil
	address   string
	opened    time.Time
}

// Get is [Client.Do] for a GET. All calls must be given the same credentials.
func (k *Kept) Get(ctx context.Context, c Client, address, path string) (*http.Response, error) {
	if c.TLS == nil {
		return c.Do(ctx, http.MethodGet, address, path, nil)
	}
	if transport := k.to(address); transport != nil {
		response, err := c.send(ctx, transport, http.MethodGet, address, path, nil)
		if err == nil && response.StatusCode != http.StatusUnauthorized {
			k.keepIf(response.StatusCode == http.StatusOK, transport)
			return response, nil
		} else if err == nil {
			response.Body.Close()
		}
		k.keepIf(false, transport) // the node may have restarted, or the certificate been renewed
	}
	target, err := c.Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	transport := c.transportTo(target, address)
	transport.IdleConnTimeout = keptFor
	k.mu.Lock()
	k.transport, k.address, k.opened = transport, address, time.Now()
	k.mu.Unlock()
	response, err := c.send(ctx, transport, http.MethodGet, address, path, nil)
	k.keepIf(err == nil && response.StatusCode == http.StatusOK, transport)
	return response, err
}

func (k *Kept) to(address string) *http.Transport {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.address != address || time.Since(k.opened) >= keptFor {
		return nil
	}
	return k.transport
}

// keepIf drops a connection after any failure, since behind a load balancer the next may lead to a better node.
func (k *Kept) keepIf(served bool, transport *http.Transport) {
	if served {
		return
	}
	k.mu.Lock()
	if k.transport == transport {
		k.transport = nil
	}
	k.mu.Unlock()
	transport.CloseIdleConnections()
}
