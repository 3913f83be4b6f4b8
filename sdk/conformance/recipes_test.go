package conformance

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// Chains, claims, once and elections get past every fault that a proposal gets past.

func TestABalancerWithoutARouteEndsNoCallTermOrRun(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		holder := d.election(name, "campaign", "first", "30000")
		holder.result().is(t, "running", "1")
		paying := d.once(name, 0, patience).running(t, 1)
		following := d.begin("chain", 2*patience, name, "follow", "1", "1")

		// The route goes just as a claim has won, and returns once a renewal has been refused.
		var hasNoRoute, renewed atomic.Bool
		var won atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/once/"+name+" lost" && won.Add(1) == 1 {
				f.pass(node, httptest.NewRecorder(), r)
				hasNoRoute.Store(true)
			} else if !hasNoRoute.Load() {
				return false
			} else if r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/v1/leaders/") {
				renewed.Store(true)
			}
			http.NotFound(w, r)
			return true
		})
		lost := d.once(name+" lost", 0, patience)
		eventually(t, "the route has gone", hasNoRoute.Load)
		paying.end("return", "receipt")
		reading := d.begin("chain", patience, name, "head")
		for began := time.Now(); !renewed.Load() && time.Since(began) < 7*time.Second; { // the Go client may hold it back until it has a connection
			time.Sleep(10 * time.Millisecond)
		}
		hasNoRoute.Store(false)

		lost.running(t, 1)
		reading.result().is(t, "Undecided")
		if paying.result(); len(holder.results) > 0 { // on a busy machine its caller may have stopped waiting
			t.Errorf("the term has ended: %q", holder.result())
		}
		c.driver(t, "go").once(name, 0, patience).result().is(t, "replayed", "receipt", "1")
		d.chain(name, "append", "v", "", "").is(t, "number", "1")
		following.result().is(t, "entries", "1", "v")
	})
}

func TestEveryKindOfCallOutlivesTheGoClientsEndpoints(t *testing.T) {
	c := startCluster(t, local.Config{})
	var drivers []*driver
	for _, name := range []string{"go", "proxy"} {
		d := c.driver(t, name, endpoints(c.Endpoints()[:2]...))
		for began := time.Now(); time.Since(began) < 2*time.Second; { // for the map
			d.chain(name, "append", "v", "", "").is(t, "number")
		}
		drivers = append(drivers, d)
	}
	localtest.Apply(t, c.Cluster, "kill", 0, 1)
	for i, d := range drivers {
		name := fmt.Sprint("after ", i)
		d.chain(name, "append", "v", "", "").is(t, "number", "1")
		d.chain(name, "read", "1", "10").is(t, "entries", "1", "v")
		d.claim("me", "", name).is(t, "won")
		d.once(name, 0, patience).running(t, 1).end("return", "v").result().is(t, "ran")
		d.propose(name+"/last", "v").is(t, "won")
		d.list(patience, name+"/last", 0)[0].is(t, "listed")
		d.watch(name+"/last", "", "", name+"/last").result().is(t, "cursor")
	}
}

// The balancer gives the first copy of each request to a frozen node.
func TestARequestIsHedgedBehindOneBalancer(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		var copies, held atomic.Int64
		d := c.driver(t, name, c.startBalancer(t, func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if !strings.HasPrefix(r.URL.Path, "/v1/chains/") || copies.Add(1) > 1 {
				return false
			}
			held.Store(1)
			<-r.Context().Done()
			held.Store(0)
			return true
		})...)
		eventually(t, "an append is answered before its first copy is given up", func() bool {
			copies.Store(0)
			began := time.Now()
			return d.chain(name, "append", "v", "", "").is(t, "number") != nil && held.Load() == 1 && time.Since(began) < 2*time.Second
		})
	})
}

func TestTheProxyGivesNewsAtOnceThoughTheNodeOfItsWaitIsFrozen(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	sidecar, web := startSidecar(t, c.settings(endpoints(c.Nodes[0].Addr))), &http.Client{Timeout: 15 * time.Second}
	_, err := c.direct.Chain("log").Append(t.Context(), []byte("v"))
	must(t, err)
	askAll := func() error {
		for _, request := range []string{"GET chains/log?from=1&", "GET leaders/shard?term=7&held=true&", "POST once/" + rand.Text() + "?"} {
			method, target, _ := strings.Cut(request, " ")
			r, err := http.NewRequest(method, "http://"+sidecar+"/v1/"+target+"wait=30s", nil)
			must(t, err)
			response, err := web.Do(r)
			if err != nil {
				return err
			}
			body, _ := io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode >= http.StatusAccepted {
				return fmt.Errorf("%s got %s", request, body)
			}
		}
		return nil
	}
	eventually(t, "the proxy listens", func() bool { _, refused := errors.AsType[*url.Error](askAll()); return !refused })
	for began := time.Now(); time.Since(began) < 2*time.Second; { // for the map
		must(t, askAll())
	}
	localtest.Apply(t, c.Cluster, "pause", 0)
	for range 10 {
		must(t, askAll())
	}
}

func TestAChainIsReadOverASlowLink(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for i := range 8 {
		_, err := c.direct.Chain("log").Append(t.Context(), []byte(strings.Repeat(fmt.Sprint(i), 32000)))
		must(t, err)
	}
	forEach(t, clients, func(t *testing.T, name string) {
		link := c.behindSlowLink(t, 0, 14*time.Microsecond) // so the page takes longer than a silent node is given
		c.driver(t, name, append(c.outOfReach(), endpoints(link...))...).chain("log", "read", "1", "8").is(t, "entries", "1")
	})
}

// Each campaign's answer takes most of the lease.
func TestASlowCampaignWinsTheFirstTerm(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clients, func(t *testing.T, name string) {
		f := c.startFront(t)
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, "/v1/leaders/") {
				time.Sleep(2500 * time.Millisecond)
			}
			return false
		})
		c.driver(t, name, f.environment...).election(name, "campaign", "first", "4000").result().is(t, "running", "1")
	})
}

func TestIdleWatchesKeepOutNoAppend(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, []string{"asyncio", "node", "java"}, func(t *testing.T, name string) {
		var watches atomic.Int64
		f := c.startFrontWith(t, &http.HTTP2Config{MaxConcurrentStreams: 4096})
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/v1/watch" {
				return false
			}
			watches.Add(1)
			<-r.Context().Done()
			return true
		})
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		const count = 900 // whose turns, as batches, would take 5 s
		for i := range count {
			d.watch(fmt.Sprint(name, i, "/"), "", "", "last")
		}
		eventually(t, "the first are held", func() bool { return watches.Load() >= 16 })
		began := time.Now()
		if d.chain(name, "append", "v", "", "").is(t, "number", "1"); watches.Load() >= count && time.Since(began) > 4*time.Second {
			t.Errorf("the append has waited for %v, until every watch had begun", time.Since(began))
		}
	})
}
