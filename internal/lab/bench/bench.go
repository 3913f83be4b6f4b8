// Package bench measures a Verdict cluster with the load driver: one that runs
// already, or a local one that it starts and applies the workload's faults to.
package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/fault"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// startPatience is how long a local cluster may take to form.
const startPatience = 5 * time.Minute

// Config is a run of the load driver, less its Targets.
type Config struct {
	load.Config
	// GoClient sends the requests through the Go client, and not over plain
	// HTTP to a random endpoint.
	GoClient bool
	// Client says whether to use TLS, and as whom. RunLocal supplies its own.
	Client access.Client
}

// Run drives the cluster that has the given layout, through some of its nodes.
// A workload's node numbers count through the layout's nodes from 0. Without
// cfg.Inject, somebody else is taken to apply the faults at their times.
func Run(ctx context.Context, layout *topology.Map, endpoints []string, cfg Config) (*load.Report, error) {
	if cfg.GoClient {
		c, err := client.New(endpoints, client.WithTLS(cfg.Client.TLS), client.WithToken(cfg.Client.Token))
		if err != nil {
			return nil, err
		}
		defer c.Close()
		cfg.Targets = []load.Target{load.Client(c)}
	} else {
		for _, endpoint := range endpoints {
			target := load.NewHTTP(endpoint)
			target.Client = cfg.Client
			defer target.Close()
			cfg.Targets = append(cfg.Targets, target)
		}
	}
	cfg.Holds = func(node int, slot string) bool {
		if node < 0 || node >= len(layout.Nodes) {
			return false
		}
		_, seated := layout.SeatOf(layout.Locate(slot).Group, layout.Nodes[node].ID)
		return seated
	}
	ballots, inject := startCounting(layout, cfg.Client), cfg.Inject
	cfg.Inject = func(f workload.Fault) error {
		if ballots.before(f); inject == nil {
			return nil
		}
		return inject(f)
	}
	report, err := load.Run(ctx, cfg.Config)
	if total, whole := ballots.finish(); err == nil && whole && report.Decisions > 0 {
		report.BallotsPerSlot = total / float64(report.Decisions)
	}
	return report, err
}

// RunLocal starts a cluster of the workload's size, drives it and kills it.
func RunLocal(ctx context.Context, shape local.Config, cfg Config) (*load.Report, error) {
	shape.Nodes = cfg.Workload.Nodes
	cluster, err := local.New(shape)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	layout, err := topology.Load(cluster.File)
	if err != nil {
		return nil, err
	}
	rig, err := fault.NewRig(cluster, cfg.Workload.Faults)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", cfg.Workload.Name, err)
	}
	defer rig.Close()
	starting, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	if err := rig.Start(starting); err != nil {
		return nil, err
	}
	cfg.Client = cluster.Client
	cfg.Inject = func(f workload.Fault) error { return rig.Apply(ctx, f) }
	report, err := Run(ctx, layout, cluster.Endpoints()[:shape.Nodes], cfg)
	if err != nil {
		return nil, err
	}
	// Fail-over would hide a node that died by itself, or never came back.
	for i, n := range cluster.Nodes {
		if rig.State()[i].Process != fault.Down && !n.Running() {
			return report, fmt.Errorf("node %s exited by itself%s", n.Name, n.LogTail())
		}
	}
	return report, nil
}
