package conformance

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// front is an HTTP/2 proxy before each node. It counts a package's attempts, and can answer them in the node's place.
type front struct {
	environment []string
	attempts    []atomic.Int64 // by node
	meddler     atomic.Pointer[meddler]
	unready     atomic.Bool // makes the first node fail its probes
	servers     []*httptest.Server
	proxies     []http.Handler

	meddlesWithProbes atomic.Bool
}

// A meddler reports whether it has answered.
type meddler func(node int, w http.ResponseWriter, r *http.Request) bool

func (f *front) meddle(m meddler) { f.meddler.Store(&m) }

// pass takes a request to a node, past the meddler.
func (f *front) pass(node int, w http.ResponseWriter, r *http.Request) {
	f.proxies[node].ServeHTTP(w, r)
}

// take returns the attempts since it was last called.
func (f *front) take() (total int64) {
	for i := range f.attempts {
		total += f.attempts[i].Swap(0)
	}
	return total
}

// startFront makes node i seem farther away by roundTrips[i], if there is one.
func (c *cluster) startFront(t testing.TB, roundTrips ...time.Duration) *front {
	return c.startFrontWith(t, nil, roundTrips...)
}

func (c *cluster) startFrontWith(t testing.TB, h2 *http.HTTP2Config, roundTrips ...time.Duration) *front {
	f := &front{attempts: make([]atomic.Int64, len(c.Nodes))}
	f.meddle(nil)
	quiet := log.New(io.Discard, "", 0)
	var addresses []string
	for i, node := range c.Nodes {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: node.Addr})
		proxy.Transport, proxy.ErrorLog = &http.Transport{TLSClientConfig: c.Client.TLS.Clone(), ForceAttemptHTTP2: true}, quiet
		f.proxies = append(f.proxies, proxy)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if i < len(roundTrips) {
				time.Sleep(roundTrips[i])
			}
			if r.URL.Path == "/readyz" && i == 0 && f.unready.Load() {
				refuse(503, "not-ready")(i, w, r)
				return
			}
			if r.URL.Path != "/readyz" || f.meddlesWithProbes.Load() {
				f.attempts[i].Add(1)
				if meddle := *f.meddler.Load(); meddle != nil && meddle(i, w, r) {
					return
				}
			}
			proxy.ServeHTTP(w, r)
		}))
		pair, err := tls.LoadX509KeyPair(c.file("node-n0.pem"), c.file("node-n0.pem"))
		must(t, err)
		server.EnableHTTP2, server.TLS, server.Config.ErrorLog = true, &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: []string{"h2", "http/1.1"}}, quiet
		server.Config.HTTP2 = h2
		server.StartTLS()
		t.Cleanup(server.Close)
		f.servers, addresses = append(f.servers, server), append(addresses, server.Listener.Addr().String())
	}
	f.environment = append([]string{endpoints(addresses...), c.credential(token)}, c.outOfReach()...)
	return f
}

// answerWith answers as a node of the client's cluster would, as far as the headers go.
func answerWith(status int, contentType, body string) meddler {
	if strings.HasSuffix(contentType, "json") {
		body += "\n"
	}
	return func(_ int, w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Content-Type", contentType)
		w.Header().Set("Verdict-Cluster", r.Header.Get("Verdict-Cluster"))
		w.Header().Set("Verdict-Length", fmt.Sprint(len(body)))
		w.WriteHeader(status)
		io.WriteString(w, body)
		return true
	}
}

func problemOf(status int, kind string) string {
	return fmt.Sprintf(`{"type":"urn:verdict:problem:%s","title":"","status":%d,"detail":"as planned"}`, kind, status)
}

func refuse(status int, kind string) meddler {
	return answerWith(status, "application/problem+json", problemOf(status, kind))
}

// first lets a meddler answer one attempt.
func first(m meddler) meddler {
	var used atomic.Bool
	return func(node int, w http.ResponseWriter, r *http.Request) bool { return !used.Swap(true) && m(node, w, r) }
}

func TestOnlyAWholeReplyFromVerdictPassesForAnAnswer(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, packages, func(t *testing.T, slot string) {
		f := c.startFront(t)
		d := c.driver(t, slot, f.environment...)
		d.propose(slot, "the whole value").is(t, "won")

		f.meddle(answerWith(200, "text/html", "<h1>Welcome</h1>"))
		d.read(slot).is(t, "Invalid")
		d.begin("readMany", patience, slot).result().is(t, "Invalid")
		d.propose(slot, "v").is(t, "OutcomeUnknown")
		f.meddle(answerWith(200, "application/json", "{}"))
		d.list(patience, slot, 0)[0].is(t, "Invalid")
		f.meddle(answerWith(404, "text/html", "<h1>Not found</h1>"))
		d.read(slot).is(t, "Invalid")

		for _, cut := range []func(node int){
			func(int) { panic(http.ErrAbortHandler) },
			func(node int) { f.servers[node].CloseClientConnections() },
		} {
			f.meddle(first(func(node int, w http.ResponseWriter, r *http.Request) bool {
				answerWith(200, "application/octet-stream", "the wh")(node, w, r)
				w.(http.Flusher).Flush()
				cut(node)
				return true
			}))
			d.read(slot).is(t, "value", "the whole value")
		}
	})
}

func TestARefusalIsRetriedAndAConflictIsNot(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		for i, refusal := range []meddler{refuse(429, "overloaded"), refuse(503, "unavailable"), answerWith(502, "text/html", "")} {
			f.meddle(first(refusal))
			d.propose(fmt.Sprint(name, i), "v").is(t, "won", "v")
		}
		inBatch := func(status int, kind string) meddler {
			return answerWith(200, "application/json", `{"results":[{"problem":`+problemOf(status, kind)+`}]}`)
		}
		f.meddle(first(inBatch(429, "overloaded")))
		d.begin("proposeMany", patience, name, "v").result().is(t, "won", "v")

		// An attempt that was refused may still win, so a later rejection cannot say that nothing was proposed.
		busy := first(refuse(503, "unavailable"))
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			return busy(node, w, r) || refuse(403, "forbidden")(node, w, r)
		})
		d.propose(name, "v").is(t, "OutcomeUnknown")

		f.meddle(refuse(503, "conflicting-decisions"))
		d.propose(name, "v").is(t, "Conflict")
		d.begin("wait", time.Hour, name).result().is(t, "Conflict")
		f.meddle(inBatch(503, "conflicting-decisions"))
		d.begin("proposeMany", time.Hour, name, "v").result().is(t, "Conflict")
	})
}

func TestAClusterThatRefusesOrStallsIsNotFlooded(t *testing.T) {
	const calls, budget, seconds = 200, 50, 2
	c := startCluster(t, local.Config{})
	stall := func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		<-r.Context().Done()
		return true
	}
	forEach(t, packages, func(t *testing.T, name string) {
		// A call that is refused may try once a second. One that is kept waiting has no cause to.
		for tries, trouble := range map[int]meddler{seconds: refuse(429, "overloaded"), 1: stall} {
			f := c.startFront(t)
			d := c.driver(t, name, f.environment...)
			d.read(name).is(t, "Undecided")
			f.meddle(trouble)
			f.take()
			var running sync.WaitGroup
			for range calls {
				running.Go(func() { d.begin("propose", seconds*time.Second, name, "v", "").result() })
			}
			running.Wait()
			if got, most := f.take(), int64(calls*tries+budget+calls/10); got > most || got == 0 {
				t.Errorf("%d calls made %d attempts; want at most %d", calls, got, most)
			}
		}
	})
}

func TestAShortDeadlineIsPassedOn(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			return answerWith(200, "application/octet-stream", r.Header.Get("Verdict-Timeout"))(node, w, r)
		})
		sent := d.begin("read", 2*brief, name).result().is(t, "value")[1]
		if left, err := time.ParseDuration(sent); err != nil || left <= 0 || left > 2*brief {
			t.Errorf("the node was told %q", sent)
		}
	})
}
