package conformance

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// flood keeps so many reads of an identity at each node, as a balancer brings them, that its next call waits for about 8 s.
func (c *cluster) flood(t *testing.T, credential string) (stop func()) {
	const inFlight = 2500
	pair, err := tls.LoadX509KeyPair(c.file(credential), c.file(credential))
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for _, node := range c.Endpoints() {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.Client.TLS.RootCAs, Certificates: []tls.Certificate{pair}}, ForceAttemptHTTP2: true}
		for range inFlight / 100 {
			conn, err := transport.NewClientConn(ctx, "https", node)
			must(t, err)
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			read, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node+"/v1/chains/flood", nil)
			must(t, err)
			read.Header.Set("X-Forwarded-For", "192.0.2.1")
			for range 100 {
				readers.Go(func() {
					for response, err := conn.RoundTrip(read); err == nil; response, err = conn.RoundTrip(read) {
						response.Body.Close()
					}
				})
			}
		}
	}
	return func() {
		cancel()
		readers.Wait()
	}
}

// A node that holds back any request on the connection of a beat or a renewal, if only a ping, holds those back too.
func TestATermAndARunOutlastAFloodByOthersOfTheirIdentity(t *testing.T) {
	const lease = 7 * time.Second
	c := startCluster(t, local.Config{Nodes: 3}, func(c *cluster) {
		_, err := c.authority.IssueClient("fleet", access.Rights{Propose: []string{""}, Rate: 20}, time.Now().Add(time.Hour))
		must(t, err)
	})
	holders, runs, rivals, other := map[string]*call{}, map[string]*call{}, map[string]*call{}, c.driver(t, "go")
	for _, name := range clients {
		d := c.driver(t, name, c.credential("client-fleet.pem"))
		holders[name] = d.election(name, "campaign", "first", fmt.Sprint(lease.Milliseconds()))
		holders[name].result().is(t, "running")
		runs[name] = d.leasing(name, lease, patience).running(t, 1)
		rivals[name] = other.leasing(name, lease, 4*patience)
	}
	defer c.flood(t, "client-fleet.pem")()
	time.Sleep(3 * lease) // the Go client pings each connection every 10 s
	forEach(t, clients, func(t *testing.T, name string) {
		if len(holders[name].results) > 0 {
			t.Error("the term has ended")
		}
		runs[name].end("return", "first")
		rivals[name].result().is(t, "replayed", "first", "1")
	})
}

func TestAPackageMarksItsOwnRequestsAsProbes(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		var marked, unmarked atomic.Int64
		f := c.startFront(t)
		f.meddlesWithProbes.Store(true)
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if stream.TendsItsConnection(r) {
				marked.Add(1)
			} else if r.URL.Path != "/readyz" && !strings.HasPrefix(r.URL.Path, stream.LeadersPath) {
				unmarked.Add(1)
			}
			return r.URL.Path == "/readyz" // as a proxy that keeps it to itself
		})
		c.driver(t, name, f.environment...).election(name, "campaign", "first", longTerm).result().is(t, "running")
		if marked.Load() == 0 || unmarked.Load() > 0 {
			t.Errorf("%d of its own requests are marked, and %d are not", marked.Load(), unmarked.Load())
		}
	})
}
