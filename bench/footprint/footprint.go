// Package footprint measures what one node costs in a local cluster of a given size.
//
// Every node has one replica and the same share of the load whatever the size, so
// anything that grows does so because there are more other nodes.
package footprint

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

const (
	// slotsPerNode a second make the planned peak at 1,000 nodes.
	slotsPerNode = 3
	loadTime     = 15 * time.Second
	// restTime lets the links close that forwarding opened.
	restTime = 35 * time.Second
	idleTime = 15 * time.Second
)

// Header names the columns of a Cost.
const Header = "nodes,connections: idle,connections: forwarding,idle % of a core,idle frames a second,resident MiB: fresh,resident MiB: after the load"

// Cost is that of the mean node.
type Cost struct {
	nodes                       int
	fresh, loaded, rested, idle reading
}

// String returns a line of CSV.
func (c Cost) String() string {
	seconds := c.idle.at.Sub(c.rested.at).Seconds()
	perSecond := func(metric string) float64 { return (c.idle.mean[metric] - c.rested.mean[metric]) / seconds }
	return fmt.Sprintf("%d,%.1f,%.1f,%.2f,%.1f,%.1f,%.1f", c.nodes,
		c.idle.mean[connections], c.loaded.mean[connections], 100*perSecond(cpuSeconds), perSecond(frames),
		c.fresh.mean[residentBytes]/(1<<20), c.idle.mean[residentBytes]/(1<<20))
}

// Measure forms a cluster in dir, loads it, and lets it fall idle. The loads'
// reports go to log.
func Measure(ctx context.Context, binary, dir string, nodes int, log io.Writer) (Cost, error) {
	cluster, err := local.New(local.Config{Binary: binary, Dir: dir, Nodes: nodes, Groups: nodes / paxos.MaxSeats})
	if err != nil {
		return Cost{}, err
	}
	defer cluster.Close()
	for _, n := range cluster.Nodes {
		n.Env = []string{"GOMAXPROCS=1"} // as in a large local cluster, so that only the size differs
	}
	began := time.Now()
	if err := cluster.Start(ctx); err != nil {
		return Cost{}, err
	}
	fmt.Fprintf(log, "%d nodes formed in %.1f s\n", nodes, time.Since(began).Seconds())

	c := Cost{nodes: nodes}
	if c.fresh, err = readAfter(ctx, idleTime, cluster); err != nil {
		return c, err
	}
	for _, goClient := range []bool{true, false} {
		if err := drive(ctx, cluster, goClient, log); err != nil {
			return c, err
		}
	}
	if c.loaded, err = readAfter(ctx, 0, cluster); err != nil {
		return c, err
	}
	if c.rested, err = readAfter(ctx, restTime, cluster); err != nil {
		return c, err
	}
	c.idle, err = readAfter(ctx, idleTime, cluster)
	return c, err
}

// drive applies the mix of the peak, and fails on a wrong answer.
func drive(ctx context.Context, cluster *local.Cluster, goClient bool, log io.Writer) error {
	layout, err := topology.Load(cluster.File)
	if err != nil {
		return err
	}
	w, err := workload.Open("peak")
	if err != nil {
		return err
	}
	if err := (workload.Overrides{Duration: loadTime, Rate: float64(slotsPerNode * len(cluster.Nodes))}).Apply(w); err != nil {
		return err
	}
	r, err := load.Bench(ctx, layout, cluster.Endpoints(), load.BenchConfig{Config: load.Config{Workload: w}, GoClient: goClient})
	if err != nil {
		return err
	}
	if r.Wrong.Count > 0 {
		return fmt.Errorf("%d wrong answers: %q", r.Wrong.Count, r.Wrong.First)
	}
	way := map[bool]string{true: "the Go client", false: "plain HTTP"}[goClient]
	fmt.Fprintf(log, "  %s: %.0f decisions a second, p50 %v ms, p99 %v ms, %.2f ballots a slot, %d missed, none wrong\n",
		way, r.DecisionsPerSecond, r.Proposals.P50, r.Proposals.P99, r.BallotsPerSlot, r.Missed.Count)
	return nil
}
