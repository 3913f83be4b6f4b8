package conformance

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// processorTime returns what the nodes have used.
func (c *cluster) processorTime(b *testing.B) (seconds float64) {
	for _, node := range c.Nodes {
		process, err := procfs.NewProc(node.PID())
		must(b, err)
		stat, err := process.Stat()
		must(b, err)
		seconds += stat.CPUTime()
	}
	return seconds
}

// BenchmarkClusterSize shows what a package loses by not going to a slot's home, as the Go client does. Each has three endpoints.
func BenchmarkClusterSize(b *testing.B) {
	for _, nodes := range []int{5, 15} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			c := startCluster(b, local.Config{Nodes: nodes})
			for _, name := range clients {
				b.Run(name, func(b *testing.B) {
					d := c.driver(b, name, endpoints(c.Endpoints()[:3]...))
					single := func() { d.mustWin(b) }
					flatOut(64, 2*time.Second, single)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(paced(pacedRate, time.Second, single)[pacedRate/2].Seconds()*1000, "p50-ms")
					b.ReportMetric(flatOut(64, 2*time.Second, single), "calls/s")

					const size = 500
					before, began := c.processorTime(b), time.Now()
					rate := size * flatOut(4, 2*time.Second, func() { d.winAll(b, patience, pairsUnder(rand.Text(), size)) })
					b.ReportMetric(rate, "batched/s")
					b.ReportMetric((c.processorTime(b)-before)/time.Since(began).Seconds()/rate*1e6, "nodes-µs/batched")
				})
			}
		})
	}
}
