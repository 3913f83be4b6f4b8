package conformance

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// A balancer that speaks HTTP/1.1 to the nodes needs a handshake for each open request, and falls behind in most of these.

func TestNginxIsNotBehindAfterAnOutage(t *testing.T) { catchesUp(t, "nginx.conf", "pause", "resume") }

func TestHAProxyIsNotBehindAfterARestart(t *testing.T) { catchesUp(t, "haproxy.cfg", "kill", "start") }

// runningTime returns a clock that stands still while the test is kept from the processor, as the nodes and the clients then are too.
func runningTime(t *testing.T) func() time.Duration {
	const step = 5 * time.Millisecond
	var ran atomic.Int64
	go func() {
		for last := time.Now(); t.Context().Err() == nil; time.Sleep(step) {
			now := time.Now()
			ran.Add(int64(min(now.Sub(last), 2*step)))
			last = now
		}
	}()
	return func() time.Duration { return time.Duration(ran.Load()) }
}

func catchesUp(t *testing.T, file, fault, cure string) {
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
	sent, clock := 0, runningTime(t)
	proposeFor := func(length time.Duration, owed bool) {
		for began := clock(); clock()-began < length; time.Sleep(gap) {
			for _, d := range drivers {
				sent++
				at, call := clock(), d.begin("propose", 10*time.Second, fmt.Sprint(sent), "v", "")
				calls.Go(func() {
					if won := call.result().kind() == "won"; owed && (!won || clock()-at > 2*time.Second) {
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
	if late.Load() > 0 {
		t.Errorf("every node has been up for five seconds, and %d of %d proposals are late or fail", late.Load(), sent-before)
	}
}

func TestAConnectionThatEveryNodeRefusesDoesNotShutOthersOutOfNginx(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	// However long the nodes take to return, one that was avoided would still be.
	address, _ := c.startProxy(t, "nginx.conf", "max_fails=0", "max_fails=0 fail_timeout=1h")
	dial := func() error {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", address, c.Client.TLS.Clone())
		if err == nil {
			conn.Close()
		}
		return err
	}
	localtest.Apply(t, c.Cluster, "kill", 0, 1, 2)
	if dial() == nil {
		t.Fatal("a dead node has shaken hands")
	}
	localtest.Apply(t, c.Cluster, "start", 0, 1, 2)
	for _, node := range c.Nodes {
		eventually(t, "the node listens", func() bool {
			conn, err := net.Dial("tcp", node.Addr)
			return err == nil && conn.Close() == nil
		})
	}
	must(t, dial())
}

func TestWaitsThatBeginTogetherPutNoProxyBehind(t *testing.T) {
	for _, file := range shippedProxies {
		t.Run(file, func(t *testing.T) {
			c := startCluster(t, local.Config{})
			address, _ := c.startProxy(t, file)
			must(t, beginWaitsTogether(t, c.behind(t, "node", address, token)))
		})
	}
}

func beginWaitsTogether(t *testing.T, d *driver) error {
	const waits, proposals, gap = 450, 100, 100 * time.Millisecond
	d.propose("before", "v").is(t, "won", "v")
	for i := range waits {
		d.begin("wait", 2*patience, fmt.Sprint("never", i))
	}
	var calls sync.WaitGroup
	var late atomic.Int64
	took := make([]time.Duration, proposals)
	for i := range proposals {
		at, call := time.Now(), d.begin("propose", 10*time.Second, fmt.Sprint(i), "v", "")
		calls.Go(func() {
			if call.result().kind() != "won" || time.Since(at) > 2*time.Second {
				late.Add(1)
			}
			took[i] = time.Since(at)
		})
		time.Sleep(gap)
	}
	calls.Wait()
	if t.Log("the slowest proposal took", slices.Max(took)); late.Load() > 0 {
		return fmt.Errorf("the cluster is well, and %d of %d proposals are late or fail", late.Load(), proposals)
	}
	return nil
}

func TestWaitsThatBeginTogetherDoNotHoldUpANewJavaClient(t *testing.T) {
	c := startCluster(alone{t}, local.Config{Groups: 10})
	d := c.driver(t, "java", endpoints(c.Nodes[0].Addr), c.credential(token))
	must(t, beginWaitsTogether(t, d))
	d.begin("propose", 10*time.Second, "after", "v", "").result().is(t, "won", "v")
}

// The limit is lowered, so that a few waits reach it. Java cannot learn it, and opens a connection for each that is full.
func TestWaitsDoNotTakeEveryStreamThatABalancerAllows(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for _, each := range []struct {
		name    string
		streams int
		within  time.Duration
	}{{"python", 8, 2 * time.Second}, {"node", 8, 2 * time.Second}, {"java", 64, 10 * time.Second}} {
		t.Run(each.name, func(t *testing.T) {
			address, _ := c.startProxy(t, "haproxy.cfg", append(withoutChecks(), "max-concurrent-streams 1024", fmt.Sprint("max-concurrent-streams ", each.streams))...)
			d := c.behind(t, each.name, address, token)
			d.propose(each.name+"/before", "v").is(t, "won", "v")
			var ends []func()
			for i := range 100 {
				wait := d.begin("wait", 2*patience, fmt.Sprint(each.name, i))
				ends = append(ends, func() { wait.result().is(t, "value", "v") })
			}
			time.Sleep(time.Second) // for each wait to be sent twice
			d.begin("propose", each.within, each.name+"/beside", "v", "").result().is(t, "won", "v")
			for i := range ends {
				d.propose(fmt.Sprint(each.name, i), "v").is(t, "won", "v")
			}
			for _, end := range ends {
				end()
			}
		})
	}
}

// Those two refuse at once, so a balancer that counts requests would give them most.
func TestAClientBehindNginxSettlesAtTheOneNodeThatIsNotCutOff(t *testing.T) {
	const rate, seconds = 100, 10
	c := startCluster(t, local.Config{Nodes: 3})
	f := c.startFront(t)
	address, _ := c.startProxy(t, "nginx.conf", f.asNodes()...)
	d := c.behind(t, "node", address, token)
	d.propose("before", "v").is(t, "won", "v")
	var last int // in nginx's order, from the node that the client has
	for node := range f.attempts {
		if f.attempts[node].Load() > 0 {
			last = (node + 2) % 3
		}
	}
	f.meddlesWithProbes.Store(true)
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		if node == last {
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
	if calls.Wait(); late.Load() > 0 {
		t.Errorf("one of nginx's nodes has a majority, and %d of %d proposals are late or fail", late.Load(), rate*(seconds-5))
	}
}

// HAProxy puts the requests of all callers on one connection to a node, and reads that only while it has room.
func TestACallerWhoTakesNoAnswersHoldsUpNobodyElseBehindHAProxy(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", slices.Concat(withoutChecks(), oneThread)...)
	large := strings.Repeat("v", topology.MaxValue)
	c.behind(t, "go", address, token).propose("large", large).is(t, "won", large)
	batch := `{"calls": [` + strings.Repeat(`{"read": {"slot": "large"}},`, 49) + `{"read": {"slot": "large"}}]}`

	conn := c.dial(t, address, "h2")
	io.WriteString(conn, http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	must(t, frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i, request := range slices.Repeat([][3]string{{"GET", "/v1/slots/large"}, {"POST", "/v2/batch", batch}, {"GET", "/status"}, {"GET", "/metrics"}}, 6) {
		block.Reset()
		fields := []string{":method", request[0], ":scheme", "https", ":authority", "verdict", ":path", request[1], "authorization", "Bearer " + c.Client.Token()}
		for field := range slices.Chunk(fields, 2) {
			must(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndHeaders: true}))
		must(t, frames.WriteData(uint32(2*i+1), true, []byte(request[2])))

		began := time.Now()
		if status := c.put(t, address, fmt.Sprint(i)); status != http.StatusCreated || time.Since(began) > patience/2 {
			t.Fatalf("beside %d answers that are not taken, a proposal got %d after %v", i+1, status, time.Since(began))
		}
	}
}

func TestWaitsThatBeginTogetherAreSentAFewAtATime(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		var slots sync.Map
		var begun atomic.Int64
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			if !strings.Contains(r.URL.Path, "never") {
				return false
			}
			if _, again := slots.LoadOrStore(r.URL.Path, nil); !again {
				begun.Add(1)
			}
			<-r.Context().Done()
			return true
		})
		began := time.Now()
		for i := range 450 {
			d.begin("wait", 2*patience, fmt.Sprint("never", i))
		}
		eventually(t, "a hundred waits have begun", func() bool { return begun.Load() >= 100 })
		if took := time.Since(began); took < time.Second { // they need over twenty turns of 50 ms
			t.Errorf("without any answer, a hundred waits began in %v", took)
		}
	})
}
