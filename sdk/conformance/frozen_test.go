package conformance

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// The stories here are of a balancer that gives some requests to a frozen node, where they stay for good.

// startBalancer returns the settings of a client whose one endpoint lets the meddler see every request, probes included.
func (c *cluster) startBalancer(t *testing.T, m meddler) []string {
	f := c.startFront(t)
	f.meddlesWithProbes.Store(true)
	f.meddle(m)
	return append(f.environment, endpoints(f.servers[0].Listener.Addr().String()))
}

// The balancer loses one call, and every probe from then on. A client that waits for a probe is never served again.
func TestRequestsThatABalancerGivesToAFrozenNodeHoldUpNoOthers(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		var frozen atomic.Bool
		var givenUp atomic.Int64 // probes
		d := c.driver(t, name, c.startBalancer(t, func(node int, w http.ResponseWriter, r *http.Request) bool {
			switch isProbe := r.URL.Path == "/readyz"; {
			case isProbe && !frozen.Load():
				return false
			case isProbe:
				<-r.Context().Done()
				givenUp.Add(1)
			case strings.HasSuffix(r.URL.Path, "unlucky") && !frozen.Swap(true):
				<-r.Context().Done()
			default:
				answerWith(200, "application/octet-stream", "v")(node, w, r)
			}
			return true
		})...)
		d.read("before").is(t, "value", "v")
		d.read("unlucky").is(t, "value", "v")
		// By then the lost call has timed out, and so has a probe with all its hedges.
		for began, i := time.Now(), 0; givenUp.Load() < 4; i++ {
			d.read(fmt.Sprint(i)).is(t, "value", "v")
			if time.Sleep(20 * time.Millisecond); time.Since(began) > patience {
				t.Fatalf("the client has given up only %d probes", givenUp.Load())
			}
		}
		d.read("after").is(t, "value", "v")
	})
}

// The balancer loses every probe, unless it holds one already. A client that sends one at a time is never served.
func TestAProbeThatABalancerGivesToAFrozenNodeIsHedged(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		var holding atomic.Bool
		d := c.driver(t, name, c.startBalancer(t, func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/readyz" || holding.Swap(true) {
				return false
			}
			<-r.Context().Done()
			holding.Store(false)
			return true
		})...)
		d.propose(name, "v").is(t, "won", "v")
	})
}

// Replies that came before the silence must not keep a client on the connection.
func TestAClientLeavesTheDeadConnectionOfItsOnlyEndpoint(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		var dead atomic.Value // the client's end of the connection
		d := c.driver(t, name, c.startBalancer(t, func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "after") {
				dead.CompareAndSwap(nil, r.RemoteAddr)
			}
			if dead.Load() != r.RemoteAddr {
				return false
			}
			<-r.Context().Done()
			return true
		})...)
		d.propose(name+"before", "v").is(t, "won", "v")
		d.propose(name+"after", "v").is(t, "won", "v")
	})
}

// hedgeAfter plays a story, and then has a call meet a frozen node. It returns how soon another node is asked.
func (c *cluster) hedgeAfter(t *testing.T, name string, before func(*front, *driver)) time.Duration {
	f := c.startFront(t)
	d := c.driver(t, name, f.environment...)
	d.read(name).is(t, "Undecided")
	before(f, d)
	var frozen atomic.Pointer[time.Time]
	var hedgedAfter atomic.Int64
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		if now := time.Now(); strings.HasSuffix(r.URL.Path, "/frozen") {
			if frozen.CompareAndSwap(nil, &now) {
				<-r.Context().Done()
				return true
			}
			hedgedAfter.CompareAndSwap(0, int64(now.Sub(*frozen.Load())))
		}
		return answerAtOnce(node, w, r)
	})
	d.read("frozen").is(t, "value", "v")
	return time.Duration(hedgedAfter.Load())
}

var answerAtOnce = answerWith(200, "application/octet-stream", "v")

func answerSlowly(f *front, d *driver) { answerAfter(1500*time.Millisecond, f, d) }

func answerAfter(delay time.Duration, f *front, d *driver) {
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		time.Sleep(delay)
		return answerAtOnce(node, w, r)
	})
	d.read("slow")
}

// Each story leaves the client with no cause to hedge soon, by the rules that spare a cluster in trouble.
func TestAFrozenNodeIsHedgedInTimeAfterEarlierTrouble(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for story, before := range map[string]func(*front, *driver){
		"slow answers": func(f *front, d *driver) {
			answerSlowly(f, d)
			time.Sleep(5 * time.Second)
			f.meddle(answerAtOnce)
			d.read("after")
		},
		"an outage": func(f *front, d *driver) {
			f.meddle(refuse(503, "unavailable"))
			var calling sync.WaitGroup
			for range 100 {
				calling.Go(func() { d.begin("read", time.Second, "lost").result() })
			}
			calling.Wait()
			f.meddle(answerAtOnce)
			d.read("after")
		},
	} {
		t.Run(story, func(t *testing.T) {
			forEach(t, packages, func(t *testing.T, name string) {
				if after := c.hedgeAfter(t, name, before); after > history.Patience {
					t.Errorf("another node was asked after %v", after)
				}
			})
		})
	}
}

func TestAFrozenNodeIsHedgedInTimeJustAfterASlowAnswer(t *testing.T) {
	c := startCluster(alone{t}, local.Config{Nodes: 3, Groups: 10})
	forEach(t, packages, func(t *testing.T, name string) {
		after := c.hedgeAfter(t, name, answerSlowly)
		if t.Log("another node was asked after", after); after > history.Patience {
			t.Error("that is too late")
		}
	})
}

// passTwoFrozenNodes returns how soon a call asks a second and a third node, just after an answer that was slow.
func (c *cluster) passTwoFrozenNodes(t *testing.T, name string, slow time.Duration) (second, third time.Duration) {
	f := c.startFront(t)
	d := c.driver(t, name, f.environment...)
	d.read(name).is(t, "Undecided")
	answerAfter(slow, f, d)
	var asked atomic.Int64
	times := make(chan time.Time, 3)
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/frozen") {
		} else if n := asked.Add(1); n <= 3 {
			if times <- time.Now(); n <= 2 {
				<-r.Context().Done()
				return true
			}
		}
		return answerAtOnce(node, w, r)
	})
	if d.read("frozen").is(t, "value", "v"); len(times) < 3 {
		t.Fatalf("%d nodes were asked", len(times))
	}
	first := <-times
	return (<-times).Sub(first), (<-times).Sub(first)
}

// The third node would be asked after twice the second's time. That is judged by what the client has seen, which a busy machine may have made slower.
func TestTwoFrozenNodesAreHedgedInTimeJustAfterASlowAnswer(t *testing.T) {
	c := startCluster(alone{t}, local.Config{Nodes: 3, Groups: 10})
	forEach(t, packages, func(t *testing.T, name string) {
		second, third := c.passTwoFrozenNodes(t, name, 1300*time.Millisecond)
		if t.Log("the others were asked after", second, third); third > max(history.Patience, 3*second-3*time.Second)+300*time.Millisecond {
			t.Error("that is too late")
		}
	})
}

// Calls are slow because a link is full, and each hedge would make them slower.
func TestCallsThatAreAllSlowAreNotHedged(t *testing.T) {
	const calls = 5
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		var attempts atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "/later") {
				attempts.Add(1)
			}
			time.Sleep(time.Second)
			return answerWith(200, "application/octet-stream", "v")(node, w, r)
		})
		d.read("first").is(t, "value", "v")
		for range calls {
			d.read("later").is(t, "value", "v")
		}
		if attempts.Load() > calls+2 { // a busy machine may hold one up
			t.Errorf("%d calls made %d attempts", calls, attempts.Load())
		}
	})
}
