package conformance

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// balance is a TCP load balancer. It leaves open connections alone when the function returns another address.
func balance(t *testing.T, address func() string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	carry := func(from, to net.Conn) {
		_, _ = io.Copy(to, from) // either way, the connection has ended
		to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", address()); err != nil {
				near.Close()
			} else {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

// balanced is three nodes in plain text, behind a balancer.
type balanced struct {
	*cluster
	balancer        string       // as a setting
	node            atomic.Int64 // which gets the new connections
	cutOffFirstNode func()
}

func startBalanced(t *testing.T) *balanced {
	installed(t)
	t.Parallel()
	c := &cluster{Cluster: localtest.New(t, local.Config{Nodes: 3, Groups: 4})}
	cut := workload.Fault{Do: "isolate", Nodes: workload.Nodes{Numbers: []int{0}}}
	rig, err := local.NewRig(c.Cluster, []workload.Fault{cut})
	must(t, err)
	t.Cleanup(rig.Close)
	localtest.StartAll(t, c.Cluster)
	b := &balanced{cluster: c, cutOffFirstNode: func() { must(t, rig.Apply(t.Context(), cut)) }}
	b.balancer = endpoints(balance(t, func() string { return c.Nodes[b.node.Load()].Addr }))
	return b
}

func TestAClientBehindABalancerLeavesANodeThatIsCutOff(t *testing.T) {
	c := startBalanced(t)
	drivers := map[string]*driver{}
	for _, name := range clients {
		drivers[name] = c.only(t, name, c.balancer)
		drivers[name].propose(name, "v").is(t, "won", "v")
	}
	c.cutOffFirstNode()
	c.node.Store(1)
	forEach(t, clients, func(t *testing.T, name string) {
		drivers[name].begin("proposeMany", patience, name+"/batch", "v").result().is(t, "won", "v")
		drivers[name].propose(name+"/alone", "v").is(t, "won", "v")
	})
}

// In the outage the balancer has no better node to give. Afterwards the client is still connected to one that is cut off.
func TestAClientBehindABalancerLeavesANodeThatStaysCutOffAfterALongOutage(t *testing.T) {
	const outage = 20 * time.Second
	c := startBalanced(t)
	drivers := map[string]*driver{}
	for _, name := range clients {
		drivers[name] = c.only(t, name, c.balancer)
		drivers[name].propose(name, "v").is(t, "won", "v")
	}
	c.cutOffFirstNode()
	back := time.Now().Add(outage)
	time.AfterFunc(outage, func() { c.node.Store(1) })
	var calling sync.WaitGroup
	for name, d := range drivers {
		calling.Go(func() {
			r := d.begin("propose", outage+patience, name+"/pending", "v", "").result()
			if late := time.Since(back); r.kind() != "won" || late > history.Settling+history.Patience {
				t.Errorf("%s got %q, %v after the outage", name, r, late)
			}
		})
	}
	calling.Wait()
}

// An outage has spent the budget, and two of nginx's three nodes stay cut off. Each call then needs two retries.
func TestAClientEarnsItsRetriesBackThoughABalancerGivesMostCallsToRefusingNodes(t *testing.T) {
	const lost, owed, gap = 100, 100, 20 * time.Millisecond
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, append(f.environment, endpoints(f.servers[0].Listener.Addr().String()))...)
		d.read(name).is(t, "Undecided")
		var calling sync.WaitGroup
		f.meddle(refuse(503, "unavailable"))
		for range lost {
			calling.Go(func() { d.begin("read", time.Second, "lost").result() })
		}
		calling.Wait()

		type try struct {
			count int
			at    time.Duration
		}
		var tries sync.Map // by path
		var heldBack, arrived atomic.Int64
		clock := runningTime(t)
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			before, again := tries.LoadOrStore(r.URL.Path, try{at: clock()})
			if !again && strings.Contains(r.URL.Path, "steady") {
				arrived.Add(1)
			}
			last := before.(try)
			if strings.Contains(r.URL.Path, "owed") && clock()-last.at >= time.Second {
				heldBack.Add(1)
			}
			if tries.Store(r.URL.Path, try{last.count + 1, clock()}); last.count < 2 {
				return refuse(503, "unavailable")(node, w, r)
			}
			return answerWith(200, "application/octet-stream", "v")(node, w, r)
		})
		offer := func(kind string, calls int) {
			for i := range calls {
				before := arrived.Load()
				calling.Go(func() {
					if r := d.read(fmt.Sprint("steady-", kind, i)); r.kind() != "value" {
						t.Errorf("got %q", r)
					}
				})
				// A driver that has stood still would otherwise begin many at once, and such a burst rightly spends the budget.
				for time.Sleep(gap); arrived.Load() == before && !t.Failed(); {
					time.Sleep(time.Millisecond)
				}
			}
		}
		offer("settling", int(history.Settling/gap))
		offer("owed", owed)
		calling.Wait()
		if heldBack.Load() > owed/10 { // a busy machine may hold up those that are under way
			t.Errorf("%d retries of %d calls waited a second or more", heldBack.Load(), owed)
		}
	})
}

// nginx goes on giving requests to a node that is cut off, and the client cannot steer them.
func TestCallsThatABalancerGivesToARefusingNodeDoNotUseUpTheRetries(t *testing.T) {
	const callers, each = 8, 50
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, append(f.environment, endpoints(f.servers[0].Listener.Addr().String()))...)
		d.read(name).is(t, "Undecided")
		var refusedAt sync.Map // by path
		var turn, refused, heldBack atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if at, again := refusedAt.LoadAndDelete(r.URL.Path); again && time.Since(at.(time.Time)) >= time.Second {
				heldBack.Add(1)
			}
			if turn.Add(1)%3 == 0 {
				refused.Add(1)
				refusedAt.Store(r.URL.Path, time.Now())
				return refuse(503, "unavailable")(node, w, r)
			}
			return answerWith(200, "application/octet-stream", "v")(node, w, r)
		})
		var calling sync.WaitGroup
		for i := range callers {
			calling.Go(func() {
				for j := range each {
					if r := d.read(fmt.Sprint(i, "-", j)); r.kind() != "value" {
						t.Errorf("got %q", r)
					}
				}
			})
		}
		calling.Wait()
		if heldBack.Load() > 2*callers { // a busy machine may hold up every caller once or twice
			t.Errorf("%d of %d refused calls waited a second or more", heldBack.Load(), refused.Load())
		}
	})
}

func TestABatchLeavesANearNodeThatRefusesItsCalls(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t, 0, 300*time.Millisecond, 300*time.Millisecond)
		d := c.driver(t, name, f.environment...)
		for range 12 { // so that it learns the distances
			d.begin("readMany", patience, name).result().is(t, "Undecided")
			time.Sleep(100 * time.Millisecond)
		}
		refusal := answerWith(200, "application/json", `{"results":[{"problem":`+problemOf(503, "unavailable")+`}]}`)
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool { return node == 0 && refusal(node, w, r) })
		f.unready.Store(true)
		before := f.attempts[0].Load()
		d.begin("proposeMany", patience, name, "v").result().is(t, "won", "v")
		if attempts := f.attempts[0].Load() - before; attempts > 8 { // a few may be hedges
			t.Errorf("the node that refuses was sent the batch %d times", attempts)
		}
	})
}

func TestACallThatABalancerHasGivenToAFrozenNodeIsMadeAgain(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	node := passTo(func() string { return c.Nodes[0].Addr })
	forEach(t, clients, func(t *testing.T, name string) {
		var frozen atomic.Int64
		d := c.only(t, name, endpoints(servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body) // the client notices a failure
			if strings.Contains(string(body), "unlucky") && frozen.Add(1) == 1 {
				<-r.Context().Done()
				return
			}
			r.Body = io.NopCloser(strings.NewReader(string(body)))
			node.ServeHTTP(w, r)
		}))))
		d.propose(name, "unlucky").is(t, "won", "unlucky")
	})
}

// slowWriter takes longer over an answer than a silent node is given.
type slowWriter struct {
	http.ResponseWriter
	perByte time.Duration
}

func (w slowWriter) Write(b []byte) (int, error) {
	defer time.Sleep(time.Duration(len(b)) * w.perByte)
	defer w.ResponseWriter.(http.Flusher).Flush()
	return w.ResponseWriter.Write(b)
}

func TestABatchWhoseAnswerIsStillArrivingIsNotGivenUp(t *testing.T) {
	installed(t)
	t.Parallel()
	const calls, size, length = 40, 60_000, 5 * time.Second
	c, value := startPlain(t, 3), strings.Repeat("x", size)
	var slots []string
	for i := range calls {
		slots = append(slots, fmt.Sprint(i))
		_, err := c.direct.Propose(t.Context(), slots[i], []byte(value))
		must(t, err)
	}
	node := passTo(func() string { return c.Nodes[0].Addr })
	slow := servePlain(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		node.ServeHTTP(slowWriter{w, length / (calls * size)}, r)
	}))
	forEach(t, packages, func(t *testing.T, name string) {
		results := startDriver(t, name, endpoints(slow), c.pin()).begin("readMany", patience, slots...).all()
		for i := range calls {
			results[i].is(t, "value", value)
		}
	})
}

// On a slow link with a long queue, the answers to probes wait behind the batch's.
func TestABatchIsNotGivenUpBecauseAProbeWaitsBehindIt(t *testing.T) {
	const calls, size, length = 40, 60_000, 6 * time.Second
	c, value := startCluster(t, local.Config{Nodes: 3}), strings.Repeat("x", size)
	var slots []string
	for i := range calls {
		slots = append(slots, fmt.Sprint(i))
		_, err := c.direct.Propose(t.Context(), slots[i], []byte(value))
		must(t, err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", c.Nodes[0].Addr)
			if err != nil {
				near.Close()
				continue
			}
			go func() {
				defer far.Close()
				_, _ = io.Copy(far, near) // either way, the connection has ended
			}()
			go func() {
				defer near.Close()
				part := make([]byte, 32<<10)
				for n, err := far.Read(part); err == nil; n, err = far.Read(part) {
					time.Sleep(time.Duration(n) * length / (calls * size))
					near.Write(part[:n])
				}
			}()
		}
	}()
	forEach(t, packages, func(t *testing.T, name string) {
		results := c.driver(t, name, endpoints(listener.Addr().String())).begin("readMany", patience, slots...).all()
		for i := range calls {
			results[i].is(t, "value", value)
		}
	})
}

// Some editors begin a file with a byte order mark.
func TestAnOddTokenFileLetsNoCallOutliveItsTimeout(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	secret, err := os.ReadFile(c.file(token))
	must(t, err)
	must(t, os.WriteFile(c.file("marked"), fmt.Appendf(nil, "\uFEFF\r\n %s\r\n\r\n", secret), 0o600))
	forEach(t, clients, func(t *testing.T, name string) {
		c.driver(t, name, c.credential("marked")).propose(name, "v").is(t, "won", "v")
	})
}

// Some of its groups have stopped, so the node refuses one call and is not ready. It serves the others.
func TestAConnectionToANodeThatIsNotReadyIsKeptWhileAnAnswerArrives(t *testing.T) {
	const parts, gap = 60, 100 * time.Millisecond
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, append(f.environment, endpoints(f.servers[0].Listener.Addr().String()))...)
		d.read(name).is(t, "Undecided")
		f.unready.Store(true)
		var cut atomic.Bool
		refuseOnce := first(refuse(503, "unavailable"))
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if refuseOnce(node, w, r) {
				return true
			}
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Header().Set("Verdict-Cluster", r.Header.Get("Verdict-Cluster"))
			w.Header().Set("Verdict-Length", fmt.Sprint(parts))
			for range parts {
				time.Sleep(gap / 2)
				io.WriteString(w, "v")
				if w.(http.Flusher).Flush(); r.Context().Err() != nil {
					cut.Store(true)
				}
				time.Sleep(gap / 2)
			}
			return true
		})
		d.read("long").is(t, "value", strings.Repeat("v", parts))
		if cut.Load() {
			t.Error("the client cut its answer short")
		}
	})
}

// Without TLS the Java package has a pool. Here it gains a connection to a sound node while it has one to a node that is cut off.
func TestJavaLeavesANodeThatIsCutOffThoughItsProbesReachAnother(t *testing.T) {
	installed(t)
	t.Parallel()
	c := &cluster{Cluster: localtest.New(t, local.Config{Nodes: 3, Groups: 4})}
	localtest.StartAll(t, c.Cluster)
	sound := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Nodes[0].Addr})
	var before sync.Map // the connections that were opened before the balancer found the sound node
	var probes atomic.Int64
	var cut atomic.Bool
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		probe := r.URL.Path == "/readyz"
		if probes.Load() < 2 {
			before.Store(r.RemoteAddr, true)
		}
		if _, old := before.Load(r.RemoteAddr); cut.Load() && (probe && probes.Add(1) == 1 || !probe && old) {
			w.Header().Set("Verdict-Cluster", r.Header.Get("Verdict-Cluster"))
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		sound.ServeHTTP(w, r)
	}))
	t.Cleanup(balancer.Close)
	d := c.only(t, "java", endpoints(balancer.Listener.Addr().String()))
	d.propose("first", "v").is(t, "won", "v")
	cut.Store(true)
	d.propose("second", "v").is(t, "won", "v")
}
