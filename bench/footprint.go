package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// A footprint is what one node costs in a local cluster of a given size. Every node has one replica and the
// same share of the load whatever the size, so anything that grows does so because there are more other nodes.

func newFootprintCommand() *cobra.Command {
	var sizes []int
	var dir string
	cmd := &cobra.Command{
		Use:   "footprint",
		Short: "Measure what one node costs as the cluster grows",
		Long: `Run local clusters of several sizes, with one replica and the same load for each
node, check every answer, and print what the mean node costs as CSV, for 'chart'.
A size takes a minute and a half. 1,000 nodes want 32 cores, 48 GiB of memory and
20 GiB of disk.`,
		Example: `  go run . footprint --nodes 5,50,250 > footprint.csv`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := untilInterrupted(cmd)
			defer stop()
			binary, err := buildVerdict(ctx, dir)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), footprintHeader)
			for _, nodes := range sizes {
				if err := printFootprint(ctx, cmd, binary, nodes); err != nil {
					return fmt.Errorf("with %d nodes: %w", nodes, err)
				}
			}
			return nil
		},
	}
	cmd.Flags().IntSliceVar(&sizes, "nodes", []int{5, 50, 250, 1000}, "the sizes, each a multiple of five")
	cmd.Flags().StringVar(&dir, "dir", "out", "where the clusters' data goes meanwhile")
	return cmd
}

func printFootprint(ctx context.Context, cmd *cobra.Command, binary string, nodes int) error {
	data, err := os.MkdirTemp(filepath.Dir(binary), "footprint-")
	if err != nil {
		return err
	}
	cost, err := measureFootprint(ctx, binary, data, nodes, cmd.ErrOrStderr())
	if err == nil {
		fmt.Fprintln(cmd.OutOrStdout(), cost)
	}
	return errors.Join(err, os.RemoveAll(data))
}

const (
	// slotsPerNode a second make the planned peak at 1,000 nodes.
	slotsPerNode = 3
	loadTime     = 15 * time.Second
	// restTime lets the links close that forwarding opened.
	restTime = 35 * time.Second
	idleTime = 15 * time.Second
)

// footprintHeader names the columns of a footprint.
const footprintHeader = "nodes,connections: idle,connections: forwarding,idle % of a core,idle frames a second,resident MiB: fresh,resident MiB: after the load"

// footprint is that of the mean node.
type footprint struct {
	nodes                       int
	fresh, loaded, rested, idle reading
}

// String returns a line of CSV.
func (c footprint) String() string {
	seconds := c.idle.at.Sub(c.rested.at).Seconds()
	perSecond := func(metric string) float64 { return (c.idle.mean[metric] - c.rested.mean[metric]) / seconds }
	return fmt.Sprintf("%d,%.1f,%.1f,%.2f,%.1f,%.1f,%.1f", c.nodes,
		c.idle.mean[connections], c.loaded.mean[connections], 100*perSecond(cpuSeconds), perSecond(frames),
		c.fresh.mean[residentBytes]/(1<<20), c.idle.mean[residentBytes]/(1<<20))
}

// measureFootprint forms a cluster in dir, loads it, and lets it fall idle. The loads'
// reports go to log.
func measureFootprint(ctx context.Context, binary, dir string, nodes int, log io.Writer) (footprint, error) {
	cluster, err := local.New(local.Config{Binary: binary, Dir: dir, Nodes: nodes, Groups: nodes / paxos.MaxSeats})
	if err != nil {
		return footprint{}, err
	}
	defer cluster.Close()
	for _, n := range cluster.Nodes {
		n.Env = []string{"GOMAXPROCS=1"} // as in a large local cluster, so that only the size differs
	}
	began := time.Now()
	if err := cluster.Start(ctx); err != nil {
		return footprint{}, err
	}
	fmt.Fprintf(log, "%d nodes formed in %.1f s\n", nodes, time.Since(began).Seconds())

	c := footprint{nodes: nodes}
	if c.fresh, err = readAfter(ctx, idleTime, cluster); err != nil {
		return c, err
	}
	for _, goClient := range []bool{true, false} {
		if err := drivePeak(ctx, cluster, goClient, log); err != nil {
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

// drivePeak applies the mix of the peak, and fails on a wrong answer.
func drivePeak(ctx context.Context, cluster *local.Cluster, goClient bool, log io.Writer) error {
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

const (
	connections   = "verdict_peer_connections"
	frames        = "verdict_peer_sent_frames_total"
	cpuSeconds    = "process_cpu_seconds_total"
	residentBytes = "process_resident_memory_bytes"
)

// reading is the mean of each metric over a cluster's nodes, with its labels summed.
type reading struct {
	at   time.Time
	mean map[string]float64
}

func readAfter(ctx context.Context, delay time.Duration, cluster *local.Cluster) (reading, error) {
	select {
	case <-ctx.Done():
		return reading{}, ctx.Err()
	case <-time.After(delay):
	}
	r := reading{time.Now(), map[string]float64{}}
	for _, n := range cluster.Nodes {
		if err := r.add(n.Addr, 1/float64(len(cluster.Nodes))); err != nil {
			return r, fmt.Errorf("read the metrics of node %s: %w%s", n.Name, err, n.LogTail())
		}
	}
	return r, nil
}

// scraper asks for no compression, whose buffers would count as the node's memory.
var scraper = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

func (r reading) add(addr string, weight float64) error {
	resp, err := scraper.Get("http://" + addr + "/metrics")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if err != nil {
		return err
	}
	for _, name := range []string{connections, frames, cpuSeconds, residentBytes} {
		if families[name] == nil {
			return fmt.Errorf("it does not report %s", name)
		}
		for _, m := range families[name].GetMetric() {
			r.mean[name] += weight * (m.GetCounter().GetValue() + m.GetGauge().GetValue())
		}
	}
	return nil
}
