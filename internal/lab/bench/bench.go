// Package bench measures a Verdict cluster with the load driver: one that runs
// already, or a local one that it starts and applies the workload's faults to.
package bench

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/fault"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// startPatience is how long a local cluster may take to form.
const startPatience = 5 * time.Minute

// Config is a run of the load driver, less its Targets.
type Config struct {
	load.Config
	// GoClient sends the requests through the Go client, and not over plain
	// HTTP to a random endpoint.
	GoClient bool
	// HTTP, if it is "2" or "1.1", sends them through Go's stock HTTP client, which
	// offers that version at most. The default is a lean client of HTTP/1.1.
	HTTP string
	// Client says whether to use TLS, and as whom. RunLocal supplies its own.
	Client access.Client

	// Proxy, if set, is a verdict binary. RunLocal runs it as "verdict proxy", and sends every request there in plain text.
	Proxy string

	proxyAddress string
	// dialler, if the workload has regions, reaches the nodes from the machine of one.
	dialler func(node int) func(ctx context.Context, network, address string) (net.Conn, error)
}

// Run drives the cluster that has the given layout, through some of its nodes.
// A workload's node numbers count through the layout's nodes from 0. Without
// cfg.Inject, somebody else is taken to apply the faults at their times.
func Run(ctx context.Context, layout *topology.Map, endpoints []string, cfg Config) (*load.Report, error) {
	var callers callers
	defer callers.close()
	if err := callers.connect(&cfg, endpoints); err != nil {
		return nil, err
	}
	cfg.Holds = func(node int, slot string) bool {
		if node < 0 || node >= len(layout.Nodes) {
			return false
		}
		_, seated := layout.SeatOf(layout.Locate(slot).Group, layout.Nodes[node].ID)
		return seated
	}
	state := fault.Healthy(len(layout.Nodes), cfg.Workload.Faults)
	cfg.Outage = func() bool { return state.Impaired() > (min(len(layout.Nodes), paxos.MaxSeats)-1)/2 }
	var addresses []string
	for _, node := range layout.Nodes {
		addresses = append(addresses, node.Address)
	}
	counters, inject := StartCounting(addresses, cfg.Client), cfg.Inject
	cfg.Inject = func(f workload.Fault) error {
		state = state.After(f)
		if counters.Before(f); inject == nil {
			return nil
		}
		return inject(f)
	}
	report, err := load.Run(ctx, cfg.Config)
	if err == nil {
		counters.Finish(report)
	}
	return report, err
}

// RunLocal starts a cluster of the workload's size, drives it and kills it.
func RunLocal(ctx context.Context, shape local.Config, cfg Config) (*load.Report, error) {
	w := cfg.Workload
	shape.Nodes, shape.Zones, shape.Homes = w.Nodes, w.Zones(), w.Homes
	cluster, err := local.New(shape)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	layout, err := topology.Load(cluster.File)
	if err != nil {
		return nil, err
	}
	rig, err := fault.NewRig(cluster, slices.Concat(w.Distances(), w.Faults))
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", cfg.Workload.Name, err)
	}
	defer rig.Close()
	starting, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	if err := rig.Start(starting, w.Distances()...); err != nil {
		return nil, err
	}
	if cfg.Client = cluster.Client; w.Distances() != nil {
		cfg.dialler = rig.Dialler
	}
	if cfg.Proxy != "" {
		proxy, err := cluster.StartProxy(starting, cfg.Proxy)
		if err != nil {
			return nil, err
		}
		cfg.proxyAddress = proxy.Addr
	}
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
