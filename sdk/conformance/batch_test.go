package conformance

import (
	"cmp"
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

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// pairsUnder returns the arguments of a "proposeMany" of new slots.
func pairsUnder(prefix string, calls int) (pairs []string) {
	for i := range calls {
		pairs = append(pairs, fmt.Sprint(prefix, "/", i), fmt.Sprint(i))
	}
	return pairs
}

// winAll waits for as long as the batch takes, since its timeout ends one that makes no progress.
func (d *driver) winAll(t testing.TB, timeout time.Duration, pairs []string) {
	t.Helper()
	if d.name == "go" { // where a context bounds the whole batch, and each call has the default timeout
		timeout = time.Hour
	}
	select {
	case results := <-d.begin("proposeMany", timeout, pairs...).results:
		for i := range len(pairs) / 2 {
			results[i].is(t, "won", pairs[2*i+1])
		}
	case <-time.After(10 * patience):
		t.Fatal("the driver is silent")
	}
}

const defaultTimeout = 10 * time.Second

// startLimited returns a cluster in which each client has an identity of its name, with a rate limit.
func startLimited(t *testing.T, rate uint) *cluster {
	return startCluster(t, local.Config{}, func(c *cluster) {
		for _, name := range clientsAndProxy {
			_, err := c.authority.IssueClient(name, access.Rights{Propose: []string{""}, Rate: rate}, tomorrow())
			must(t, err)
		}
	})
}

func TestABatchUnderARateLimitIsPacedAndCompletes(t *testing.T) {
	c := startLimited(t, 100)
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		d := c.driver(t, name, c.credential("client-"+name+".pem"))
		d.read(name).is(t, "Undecided")
		began := time.Now()
		d.winAll(t, defaultTimeout, pairsUnder(name, 1000))
		if took := time.Since(began); took > patience { // with no pace, each 50 calls would cost a refusal of 1.8 s
			t.Errorf("it took %v", took)
		}
	})
}

// Together they take more than two timeouts, so some have no answer for longer than one.
func TestManyBatchesAtOnceUnderARateLimitAllComplete(t *testing.T) {
	c := startLimited(t, 20)
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		d, timeout := c.driver(t, name, c.credential("client-"+name+".pem")), defaultTimeout
		if d.read(name).is(t, "Undecided"); name == "go" {
			timeout = time.Hour
		}
		var batches []*call
		for i := range 80 {
			batches = append(batches, d.begin("proposeMany", timeout, pairsUnder(fmt.Sprint(name, i), 30)...))
		}
		for _, batch := range batches {
			for _, r := range batch.all() {
				r.is(t, "won")
			}
		}
	})
}

func TestOnceEndsByItsTimeoutThoughItsReadsArePaced(t *testing.T) {
	const timeout, slack = 8 * time.Second, 3 * time.Second
	c := startLimited(t, 20)
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name, c.credential("client-"+name+".pem"))
		d.read(name).is(t, "Undecided")
		began := time.Now()
		var calls []*call
		for i := range 100 { // takeovers of runs that do not exist, so that each call only reads
			calls = append(calls, d.begin("once", timeout, fmt.Sprint(name, i), "request", "1"))
		}
		for _, each := range calls {
			if r := each.result(); r.kind() != "Invalid" {
				r.is(t, "Unavailable")
			}
		}
		if took := time.Since(began); took > timeout+slack {
			t.Errorf("the last ended after %v", took)
		}
	})
}

// The clients take turns, so that the cluster stays healthy on a small machine.
func TestAHugeBatchCompletesWithTheDefaultTimeout(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	for _, name := range []string{"go", "python", "node", "java"} {
		t.Run(name, func(t *testing.T) { c.driver(t, name).winAll(t, defaultTimeout, pairsUnder(name, 300_000)) })
	}
}

func TestABatchGoesOnWhileCallsAreAnsweredAndEndsOneTimeoutAfterTheLast(t *testing.T) {
	const served, parts, timeout = 8, 40, 4 * time.Second
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		var outage atomic.Pointer[time.Time]
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			body, _ := io.ReadAll(r.Body) // the client notices a failure
			r.Body = io.NopCloser(strings.NewReader(string(body)))
			if strings.Contains(string(body), fmt.Sprintf(`/%d"`, served*1000)) {
				outage.CompareAndSwap(nil, new(time.Now()))
			}
			if outage.Load() != nil {
				return refuse(503, "unavailable")(node, w, r)
			}
			time.Sleep(timeout / (served - 1))
			return false
		})
		results := d.begin("proposeMany", timeout, pairsUnder(name, parts*1000)...).all()
		for i := range parts * 1000 {
			results[i].is(t, []string{"won", "OutcomeUnknown", "Unavailable"}[1+cmp.Compare(i/1000, served)])
		}
		if took := time.Since(*outage.Load()); took > 3*timeout {
			t.Errorf("the batch ended %v after its last answer", took)
		}
		c.holds(fmt.Sprint(name, "/", (served+1)*1000)).is(t, "Undecided")
	})
}

// One copy would take four seconds. The link is shared by all of the client's connections.
func TestTheHedgesOfALargeBatchDoNotFillASlowUplink(t *testing.T) {
	const calls, size, perByte = 700, 1000, 4 * time.Microsecond
	c := startCluster(t, local.Config{Nodes: 3})
	addresses := c.behindSlowLink(t, perByte, 0)
	for _, name := range packages {
		t.Run(name, func(t *testing.T) {
			d := c.driver(t, name, endpoints(addresses...))
			d.propose(name, "v").is(t, "won", "v")
			var batch []string
			for i := range calls {
				batch = append(batch, fmt.Sprint(name, i), strings.Repeat("v", size))
			}
			began := time.Now()
			if d.winAll(t, defaultTimeout, batch); time.Since(began) > defaultTimeout {
				t.Errorf("the batch took %v", time.Since(began))
			}
		})
	}
}

// The one answer to all these reads would take longer than their timeout.
func TestReadsOfLargeValuesComeInPartsOverASlowLink(t *testing.T) {
	const reads, size, perByte, timeout = 100, 64 << 10, time.Microsecond, 5 * time.Second
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		d, value := c.driver(t, name, endpoints(c.behindSlowLink(t, 0, perByte)...)), strings.Repeat("v", size)
		d.propose(name, value).is(t, "won", value)
		results := d.begin("readMany", timeout, slices.Repeat([]string{name}, reads)...).all()
		if read := slices.DeleteFunc(results, func(r result) bool { return r[len(r)-1] != value }); len(read) != reads {
			t.Errorf("%d of %d were read", len(read), reads)
		}
	})
}

// behindSlowLink returns addresses of the nodes whose connections all share one link, with so much time for each byte.
func (c *cluster) behindSlowLink(t *testing.T, up, down time.Duration) (addresses []string) {
	var uplink, downlink sync.Mutex
	carry := func(from, to net.Conn, link *sync.Mutex, perByte time.Duration) {
		defer to.Close()
		part := make([]byte, 8<<10)
		for n, err := from.Read(part); err == nil; n, err = from.Read(part) {
			link.Lock()
			time.Sleep(time.Duration(n) * perByte)
			link.Unlock()
			to.Write(part[:n])
		}
	}
	for _, node := range c.Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		addresses = append(addresses, listener.Addr().String())
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				far, err := net.Dial("tcp", node.Addr)
				if err != nil {
					near.Close()
					continue
				}
				go carry(near, far, &uplink, up)
				go carry(far, near, &downlink, down)
			}
		}()
	}
	return addresses
}
