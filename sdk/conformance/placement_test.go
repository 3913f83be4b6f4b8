package conformance

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// count returns the sum of a metric without labels at some nodes.
func (c *cluster) count(t testing.TB, metric string, nodes []*local.Node) (sum float64) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, node := range nodes {
		page, err := c.Client.Do(ctx, http.MethodGet, node.Addr, "/metrics", nil)
		must(t, err)
		found := false
		for lines := bufio.NewScanner(page.Body); lines.Scan(); {
			if text, ok := strings.CutPrefix(lines.Text(), metric+" "); ok {
				value, err := strconv.ParseFloat(text, 64)
				must(t, err)
				sum, found = sum+value, true
			}
		}
		if page.Body.Close(); !found {
			t.Fatalf("%s has no %s", node.Name, metric)
		}
	}
	return sum
}

const forwards = "verdict_forwards_total"

// anySlot has any length up to three of XXH64's stripes, and bytes of 128 and more.
func anySlot() string {
	return "é" + strings.Repeat(rand.Text(), 4)[:9+mathrand.IntN(90)]
}

// awaitFewHops makes rounds of calls, each of which must be answered rightly, until the nodes pass on at most one in eight of a
// round's. A busy machine adds hops, and so only rounds. At ten nodes half of all calls miss even the slot's group, so less than
// one round in a billion gets there by chance.
func (c *cluster) awaitFewHops(t *testing.T, nodes []*local.Node, call func()) {
	t.Helper()
	const calls = 64
	for began := time.Now(); ; {
		before := c.count(t, forwards, nodes)
		for range calls {
			call()
		}
		if hops := c.count(t, forwards, nodes) - before; hops <= calls/8 {
			return
		} else if time.Since(began) > 4*patience {
			t.Fatalf("%d calls still take %v second hops", calls, hops)
		}
	}
}

func TestCallsGoToTheNodesThatHoldTheirSlots(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 10})
	drivers := map[string]*driver{}
	each := func(story string, tell func(t *testing.T, d *driver)) {
		for _, name := range packages { // in turn, since the nodes count everyone's hops
			t.Run(story+"/"+name, func(t *testing.T) { tell(t, drivers[name]) })
		}
	}
	for _, name := range packages {
		drivers[name] = c.driver(t, name)
	}
	each("healthy", func(t *testing.T, d *driver) {
		c.awaitFewHops(t, c.Nodes, func() { d.propose(anySlot(), "v").is(t, "won", "v") })
		c.awaitFewHops(t, c.Nodes, func() { d.read(anySlot()).is(t, "Undecided") })
	})

	layout, err := topology.Load(c.File)
	must(t, err)
	homedAt := func(node int) string {
		for {
			slot := anySlot()
			route := layout.Locate(slot)
			if home, _ := layout.Node(layout.Groups[route.Group][route.Order[0]].Node); home.Name == c.Nodes[node].Name {
				return slot
			}
		}
	}
	for node, fault := range []string{"pause", "kill"} {
		localtest.Apply(t, c.Cluster, fault, node)
		each(fault, func(t *testing.T, d *driver) {
			c.awaitFewHops(t, c.Nodes[node+1:], func() { d.propose(homedAt(node), "v").is(t, "won", "v") })
		})
	}
	localtest.Apply(t, c.Cluster, "resume", 0)
	localtest.Apply(t, c.Cluster, "start", 1)
	must(t, c.WaitReady(t.Context()))
	each("back", func(t *testing.T, d *driver) {
		c.awaitFewHops(t, c.Nodes, func() { d.propose(homedAt(mathrand.IntN(2)), "v").is(t, "won", "v") })
	})

	const last = 9
	remove := append([]string{"node", "remove", c.Nodes[last].Name}, c.Flags...)
	if code, said := command(t, remove, endpoints(c.Endpoints()[:last]...), "XDG_STATE_HOME="+t.TempDir()); code != 0 {
		t.Fatal(said)
	}
	localtest.Apply(t, c.Cluster, "kill", last)
	each("removed", func(t *testing.T, d *driver) {
		c.awaitFewHops(t, c.Nodes[:last], func() { d.propose(homedAt(last), "v").is(t, "won", "v") })
	})
}

func TestAWrongPlacementCostsNoAnswer(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 6})
	forEach(t, packages, func(t *testing.T, name string) {
		for _, table := range []string{
			`{"version":0,"avoid":[],"groups":[[1,2,3]],"orders":[[2,1,0]]}`,
			`{"version":0,"avoid":[],"groups":[[77],[]],"orders":[[9],[],[-1]]}`,
			`{"version":"x","avoid":[],"groups":[],"orders":null}`,
			`<h1>Welcome</h1>`,
		} {
			f := c.startFront(t)
			var asked atomic.Bool
			f.meddlesWithProbes.Store(true)
			f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
				if w.Header().Set("Verdict-Node", fmt.Sprint(node)); r.URL.Path != "/v1/placement" {
					return false
				}
				asked.Store(true)
				return answerWith(200, "application/json", table)(node, w, r)
			})
			d := c.driver(t, name, f.environment...)
			call := func() {
				slot := anySlot()
				d.propose(slot, "v").is(t, "won", "v")
				d.read(slot).is(t, "value", "v")
			}
			eventually(t, "it has asked for the table", func() bool { call(); return asked.Load() })
			for range 10 {
				call()
			}
			d.kill()
		}
	})
}

func TestBehindBalancersNoPlacementIsAskedFor(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 6})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		var asked atomic.Bool
		f.meddle(func(_ int, _ http.ResponseWriter, r *http.Request) bool {
			asked.CompareAndSwap(false, r.URL.Path == "/v1/placement")
			return false
		})
		d := c.driver(t, name, f.environment...)
		for range 200 {
			d.read(anySlot()).is(t, "Undecided")
		}
		if asked.Load() {
			t.Error("it asked for the table")
		}
	})
}

// BenchmarkPlacement is for -benchtime 1x. It runs flat out first, so that Node and Java have compiled their code.
func BenchmarkPlacement(b *testing.B) {
	for _, nodes := range []int{20, 50} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			c := startCluster(b, local.Config{Nodes: nodes})
			for _, name := range packages {
				b.Run(name, func(b *testing.B) {
					d := c.driver(b, name)
					call := func() { d.mustWin(b) }
					flatOut(64, 3*time.Second, call)
					b.ReportMetric(flatOut(64, time.Second, call), "calls/s")
					const processor = "process_cpu_seconds_total"
					hops, spent := c.count(b, forwards, c.Nodes), c.count(b, processor, c.Nodes)
					waits := paced(1000, 2*time.Second, call)
					b.ReportMetric(1e6*(c.count(b, processor, c.Nodes)-spent)/float64(len(waits)), "nodes-µs/call")
					b.ReportMetric((c.count(b, forwards, c.Nodes)-hops)/float64(len(waits)), "hops/call")
					b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
					reportWaits(b, "", waits)
					b.ReportMetric(0, "ns/op")
				})
			}
		})
	}
}
