package conformance

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// The benchmarks behind sdk/README.md, for -benchtime 1x. Every call proposes for a new slot, and must win it.
// The times include the pipes to and from the driver.

const pacedRate = 300 // calls a second

func benchEach(b *testing.B, names []string, run func(b *testing.B, c *cluster, name string)) {
	for _, name := range names {
		b.Run(name, func(b *testing.B) {
			run(b, startCluster(b, local.Config{}), name)
			b.ReportMetric(0, "ns/op")
		})
	}
}

func (d *driver) mustWin(b *testing.B) {
	value := rand.Text()
	if r := d.propose("payment/"+rand.Text(), value); !slices.Equal(r, result{"won", value}) {
		b.Errorf("got %q", r)
	}
}

// paced makes calls at a steady rate, and returns their sorted waits, counted from when each was due.
func paced(rate int, duration time.Duration, call func()) []time.Duration {
	waits, began := make([]time.Duration, rate*int(duration/time.Second)), time.Now()
	var running sync.WaitGroup
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		running.Go(func() {
			call()
			waits[i] = time.Since(due)
		})
	}
	running.Wait()
	slices.Sort(waits)
	return waits
}

// flatOut returns how many calls a second some callers make, each after its last.
func flatOut(callers int, duration time.Duration, call func()) float64 {
	var calls atomic.Int64
	var running sync.WaitGroup
	began := time.Now()
	for range callers {
		running.Go(func() {
			for ; time.Since(began) < duration; calls.Add(1) {
				call()
			}
		})
	}
	running.Wait()
	return float64(calls.Load()) / time.Since(began).Seconds()
}

func reportWaits(b *testing.B, prefix string, waits []time.Duration) {
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, prefix+"p99-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, prefix+"longest-ms")
}

// BenchmarkHealthy runs flat out first, so that Node and Java have compiled their code.
func BenchmarkHealthy(b *testing.B) {
	benchEach(b, clients, func(b *testing.B, c *cluster, name string) {
		d := c.driver(b, name)
		call := func() { d.mustWin(b) }
		flatOut(64, 3*time.Second, call)
		b.ReportMetric(flatOut(64, 3*time.Second, call), "calls/s")
		reportWaits(b, "", paced(pacedRate, 5*time.Second, call))

		const size = 500
		b.ReportMetric(size*flatOut(4, 2*time.Second, func() {
			var pairs []string
			for range size {
				pairs = append(pairs, "payment/"+rand.Text(), rand.Text())
			}
			for i, r := range d.begin("proposeMany", patience, pairs...).all() {
				if !slices.Equal(r, result{"won", pairs[2*i+1]}) {
					b.Errorf("got %q", r)
				}
			}
		}), "batched/s")
	})
}

// BenchmarkOnce times one call after another, with and without a lease, and then 64 at once.
func BenchmarkOnce(b *testing.B) {
	benchEach(b, clients, func(b *testing.B, c *cluster, name string) {
		d := c.driver(b, name)
		first := func(job string, lease ...string) {
			run := d.begin("once", patience, append([]string{job, "pay 10", "0"}, lease...)...)
			if r := run.result(); r.kind() != "running" || run.end("return", "receipt").result().kind() != "ran" {
				b.Errorf("got %q", r)
			}
		}
		first("done", "30000")
		for _, kind := range []struct {
			name string
			call func()
		}{
			{"first", func() { first(rand.Text()) }},
			{"leased", func() { first(rand.Text(), "30000") }},
			{"replay", func() {
				if r := d.once("done", 0, patience).result(); r.kind() != "replayed" {
					b.Errorf("got %q", r)
				}
			}},
		} {
			flatOut(64, time.Second, kind.call)
			b.ReportMetric(flatOut(64, time.Second, kind.call), kind.name+"s/s")
			b.ReportMetric(1000/flatOut(1, time.Second, kind.call), kind.name+"-ms")
		}
	})
}

// BenchmarkBatch times one batch after another, of each size, with the default timeout.
func BenchmarkBatch(b *testing.B) {
	benchEach(b, packages, func(b *testing.B, c *cluster, name string) {
		d := c.driver(b, name)
		d.winAll(b, patience, pairsUnder("warm", 20_000))
		for _, size := range []int{10, 1000, 300_000} {
			rate := flatOut(1, time.Second, func() {
				results := <-d.begin("proposeMany", defaultTimeout, pairsUnder(rand.Text(), size)...).results
				if failed := slices.DeleteFunc(results, func(r result) bool { return r.kind() == "won" }); len(failed) > 0 {
					b.ReportMetric(float64(len(failed)), fmt.Sprint("failed-of-", size))
				}
			})
			b.ReportMetric(1000/rate, fmt.Sprint("ms/", size))
		}
	})
}

// BenchmarkFailingNode measures from a second before each fault to a second after the node has been let return.
// A freeze lasts longer than it takes a client to give up on an attempt.
func BenchmarkFailingNode(b *testing.B) {
	benchEach(b, clients, func(b *testing.B, c *cluster, name string) {
		d := c.driver(b, name)
		call := func() { d.mustWin(b) }
		paced(pacedRate, 2*time.Second, call)
		reportWaits(b, "frozen-", during(b, c, "pause", "resume", call))
		reportWaits(b, "killed-", during(b, c, "kill", "start", call))
	})
}

func during(b *testing.B, c *cluster, fault, repair string, call func()) []time.Duration {
	waits := make(chan []time.Duration, 1)
	go func() { waits <- paced(pacedRate, 6*time.Second, call) }()
	time.Sleep(time.Second)
	localtest.Apply(b, c.Cluster, fault, 0)
	time.Sleep(4 * time.Second)
	localtest.Apply(b, c.Cluster, repair, 0)
	return <-waits
}

// BenchmarkDistance counts the attempts beyond one for each call, and then freezes the nearest node.
func BenchmarkDistance(b *testing.B) {
	const ms = time.Millisecond
	for _, roundTrips := range [][]time.Duration{{30 * ms, 30 * ms, 30 * ms, 30 * ms, 30 * ms}, {80 * ms, 80 * ms, 80 * ms, 80 * ms, 80 * ms}, {0, 0, 30 * ms, 80 * ms, 80 * ms}} {
		b.Run(fmt.Sprint(roundTrips[0], "-", roundTrips[4]), func(b *testing.B) {
			benchEach(b, packages, func(b *testing.B, c *cluster, name string) {
				f := c.startFront(b, roundTrips...)
				d := c.driver(b, name, f.environment...)
				call := func() { d.mustWin(b) }
				paced(pacedRate, 2*time.Second, call)
				f.take()
				waits := paced(pacedRate, 3*time.Second, call)
				b.ReportMetric(100*float64(f.take()-int64(len(waits)))/float64(len(waits)), "extra-%")
				reportWaits(b, "", waits)
				reportWaits(b, "frozen-", during(b, c, "pause", "resume", call))
			})
		})
	}
}

// BenchmarkOverload offers 600 calls a second to nodes that can take 300 between them, in order. They either
// refuse once 30 are queued at one node, or queue without limit.
func BenchmarkOverload(b *testing.B) {
	for _, queue := range []int64{30, 1 << 20} {
		b.Run(map[bool]string{true: "refusing", false: "queueing"}[queue == 30], func(b *testing.B) {
			benchEach(b, packages, func(b *testing.B, c *cluster, name string) {
				f := c.startFront(b)
				d := c.driver(b, name, f.environment...)
				call := func() { d.mustWin(b) }
				paced(pacedRate, 2*time.Second, call)
				f.take()
				f.meddle(throttle(len(c.Nodes), time.Second/60, queue))
				waits := paced(2*pacedRate, 2*time.Second, call)
				b.ReportMetric(float64(f.take())/float64(len(waits)), "attempts/call")
				reportWaits(b, "", waits)
			})
		})
	}
}

// throttle lets each node take one attempt in each interval, even one whose caller has left.
func throttle(nodes int, interval time.Duration, queue int64) meddler {
	queued, busy := make([]atomic.Int64, nodes), make([]sync.Mutex, nodes)
	return func(node int, w http.ResponseWriter, r *http.Request) bool {
		defer queued[node].Add(-1)
		if queued[node].Add(1) > queue {
			return refuse(http.StatusTooManyRequests, "overloaded")(node, w, r)
		}
		busy[node].Lock()
		defer busy[node].Unlock()
		time.Sleep(interval)
		return false
	}
}
