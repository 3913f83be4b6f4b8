//go:build known

package conformance

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// The nginx of these tests has one worker. Whether that falls behind depends on the machine.
func TestKnownIssueAnNginxThatIsShortOfProcessorStaysBehindAfterAnOutage(t *testing.T) {
	staysBehind(t, "nginx.conf", "pause", "resume")
}

func TestKnownIssueAnHAProxyThatIsShortOfProcessorStaysBehindAfterARestart(t *testing.T) {
	staysBehind(t, "haproxy.cfg", "kill", "start")
}

func staysBehind(t *testing.T, file, fault, cure string) {
	const outage, grace, watched, gap = 5 * time.Second, 5 * time.Second, 3 * time.Second, 10 * time.Millisecond
	c := startCluster(t, local.Config{})
	address, _ := c.startProxy(t, file)
	var drivers []*driver
	for _, name := range []string{"asyncio", "node", "java"} {
		d := c.behind(t, name, address, token)
		d.propose(name, "v").is(t, "won", "v")
		drivers = append(drivers, d)
	}
	var calls sync.WaitGroup
	var late atomic.Int64
	sent := 0
	proposeFor := func(length time.Duration, owed bool) {
		for began := time.Now(); time.Since(began) < length; time.Sleep(gap) {
			for _, d := range drivers {
				sent++
				at, call := time.Now(), d.begin("propose", 10*time.Second, fmt.Sprint(sent), "v", "")
				calls.Go(func() {
					if won := call.result().kind() == "won"; owed && (!won || time.Since(at) > 2*time.Second) {
						late.Add(1)
					}
				})
			}
		}
	}
	localtest.Apply(t, c.Cluster, fault, 0, 1, 2)
	proposeFor(outage, false)
	localtest.Apply(t, c.Cluster, cure, 0, 1, 2)
	proposeFor(grace, false)
	before := sent
	proposeFor(watched, true)
	calls.Wait()
	var broken error
	if late.Load() > 0 {
		broken = fmt.Errorf("every node has been up for five seconds, and %d of %d proposals are late or fail", late.Load(), sent-before)
	}
	known.Race(t, broken, recovery(drivers...))
}

// recovery bounds how long a proxy may stay behind once the load has ended. A minute is the worst that has been seen.
func recovery(drivers ...*driver) known.Ceiling {
	const most = 2 * time.Minute
	began := time.Now()
	for _, d := range drivers {
		for time.Since(began) <= most && d.begin("propose", 10*time.Second, fmt.Sprint("after", time.Now().UnixNano()), "v", "").result().kind() != "won" {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return known.AtMost("the time until proposals win again", time.Since(began), most)
}

// With no fault, and below the limit of streams. Whether the handshakes take too long depends on the machine.
func TestKnownIssueWaitsThatBeginTogetherPutNginxBehind(t *testing.T) {
	const waits, proposals, gap = 450, 100, 100 * time.Millisecond
	c := startCluster(t, local.Config{})
	address, _ := c.startProxy(t, "nginx.conf")
	d := c.behind(t, "java", address, token)
	d.propose("before", "v").is(t, "won", "v")
	for i := range waits {
		d.begin("wait", 2*patience, fmt.Sprint("never", i))
	}
	var calls sync.WaitGroup
	var late atomic.Int64
	for i := range proposals {
		at, call := time.Now(), d.begin("propose", 10*time.Second, fmt.Sprint(i), "v", "")
		calls.Go(func() {
			if call.result().kind() != "won" || time.Since(at) > 2*time.Second {
				late.Add(1)
			}
		})
		time.Sleep(gap)
	}
	calls.Wait()
	var broken error
	if late.Load() > 0 {
		broken = fmt.Errorf("the cluster is well, and %d of %d proposals are late or fail", late.Load(), proposals)
	}
	known.Race(t, broken, recovery(d))
}

// The limit is lowered, so that a few waits reach it.
func TestKnownIssueWaitsCanTakeEveryStreamThatABalancerAllows(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", append(withoutChecks(), "max-concurrent-streams 1024", "max-concurrent-streams 8")...)
	d := c.behind(t, "python", address, token)
	d.propose("before", "v").is(t, "won", "v")
	for i := range 100 {
		d.begin("wait", 2*patience, fmt.Sprint("never", i))
	}
	time.Sleep(time.Second)
	var broken error
	if r := d.begin("propose", 2*time.Second, "beside", "v", "").result(); r.kind() != "won" {
		broken = fmt.Errorf("the cluster is well, and a proposal gets %s", r.kind())
	}
	other, began := c.behind(t, "python", address, token), time.Now()
	other.propose("apart", "v").is(t, "won", "v")
	known.Race(t, broken, known.AtMost("another client's wait", time.Since(began), 10*time.Second))
}

// Promise 4 allows five seconds. After those, no request may be lost on a connection from before the freeze.
func TestKnownIssueNginxKeepsAConnectionToAFrozenNodeForTenSeconds(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	f := c.startFront(t)
	// A handshake may take its time on a busy machine.
	replacements := []string{"proxy_connect_timeout 700ms", "proxy_connect_timeout 1m"}
	for i, server := range f.servers {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7400", i+1), server.Listener.Addr().String())
	}
	address, _ := c.startProxy(t, "nginx.conf", replacements...)
	var old sync.Map
	var reused atomic.Int64
	f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		old.Store(r.RemoteAddr, true)
		return true
	})
	for range 2 * len(f.servers) {
		c.put(t, address, "before")
	}
	time.Sleep(5 * time.Second)
	f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
		if _, kept := old.Load(r.RemoteAddr); kept {
			reused.Add(1)
		}
		return true
	})
	c.put(t, address, "after")
	var broken error
	if reused.Load() > 0 {
		broken = errors.New("nginx has used a connection that was idle for five seconds")
	}
	reused.Store(0)
	time.Sleep(12 * time.Second)
	c.put(t, address, "later")
	// A machine that stalls may let the ten seconds pass.
	known.Race(t, broken, known.AtMost("connections used after twelve idle seconds", reused.Load(), 0))
}

// Those two refuse at once, so they have the fewest connections and get most of the tries.
func TestKnownIssueNginxPrefersTheNodesThatAreCutOff(t *testing.T) {
	const rate, seconds = 100, 10
	c, f, address := startNginxBeforeAFront(t)
	d := c.behind(t, "node", address, token)
	d.propose("before", "v").is(t, "won", "v")
	f.meddlesWithProbes.Store(true)
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		if node == 2 {
			time.Sleep(20 * time.Millisecond) // a round
			return false
		}
		return refuse(503, "unavailable")(node, w, r)
	})
	var calls sync.WaitGroup
	var late atomic.Int64
	for i := range rate * seconds {
		at, call := time.Now(), d.begin("propose", 5*time.Second, fmt.Sprint(i), "v", "")
		calls.Go(func() {
			if won := call.result().kind() == "won"; i >= 5*rate && (!won || time.Since(at) > 2*time.Second) {
				late.Add(1)
			}
		})
		time.Sleep(time.Second / rate)
	}
	calls.Wait()
	var broken error
	if late.Load() > 0 {
		broken = fmt.Errorf("one of nginx's nodes has a majority, and %d of %d proposals are late or fail", late.Load(), rate*(seconds-5))
	}
	known.Race(t, broken, recovery(d)) // with the two still cut off. A share of late calls is no bound: a starved nginx makes all late.
}
