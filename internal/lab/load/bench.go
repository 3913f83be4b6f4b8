package load

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/process"
)

// "verdict bench" measures a Verdict cluster with the load driver: one that runs
// already, or a local one that it starts and applies the workload's faults to.

// startPatience is how long a local cluster may take to form.
const startPatience = 5 * time.Minute

// BenchConfig is a run of the load driver, less its Targets.
type BenchConfig struct {
	Config
	// GoClient sends the requests through the Go client, and not over plain
	// HTTP to a random endpoint.
	GoClient bool
	// HTTP, if it is "2" or "1.1", sends them through Go's stock HTTP client, which
	// offers that version at most. "frames" is Frames, and "batch" is Gathered. The default is a lean client of HTTP/1.1.
	HTTP string
	// Connections, unless zero, is how many "frames" has to each endpoint, or how many Go clients there are. They are opened before the run.
	Connections int
	// Pool, unless zero, bounds the connections in HTTP/1.1 to each endpoint.
	Pool int
	// Client says whether to use TLS, and as whom. BenchLocal supplies its own.
	Client access.Client

	// BySecond has the nodes' counters read in every second, for Report.Nodes.
	BySecond bool

	// Proxy, if set, is a verdict binary. BenchLocal runs it as "verdict proxy", and sends every request there in plain text.
	Proxy string

	proxyAddress string
	// dialler, if the workload has regions, reaches the nodes from the machine of one.
	dialler func(node int) func(ctx context.Context, network, address string) (net.Conn, error)
}

// Bench drives the cluster that has the given layout, through some of its nodes.
// A workload's node numbers count through the layout's nodes from 0. Without
// cfg.Inject, somebody else is taken to apply the faults at their times.
func Bench(ctx context.Context, layout *topology.Map, endpoints []string, cfg BenchConfig) (*Report, error) {
	callers := callers{cluster: layout.Cluster.String()}
	defer callers.close()
	if err := callers.connect(&cfg, endpoints); err != nil {
		return nil, err
	}
	var dials errgroup.Group
	for _, crowd := range callers.crowds {
		dials.Go(func() error { return crowd.Connect(ctx) })
	}
	for _, crowd := range callers.goCrowds {
		dials.Go(func() error { return crowd.Connect(ctx, layout, cfg.Prefix) })
	}
	if err := dials.Wait(); err != nil {
		return nil, err
	}
	if cfg.Connections >= manyConnections {
		slots := 0.0
		for _, phase := range cfg.Workload.Phases {
			slots += phase.Seconds * phase.Rate
		}
		process.CollectSeldom(int64(slots) * garbagePerSlot)
	}
	cfg.Holds = func(node int, slot string) bool {
		if node < 0 || node >= len(layout.Nodes) {
			return false
		}
		_, seated := layout.SeatOf(layout.Locate(slot).Group, layout.Nodes[node].ID)
		return seated
	}
	state := local.Healthy(len(layout.Nodes), cfg.Workload.Faults)
	cfg.Outage = func() bool { return state.Impaired() > (min(len(layout.Nodes), paxos.MaxSeats)-1)/2 }
	var addresses []string
	for _, node := range layout.Nodes {
		addresses = append(addresses, node.Address)
	}
	counters, inject := startCounting(addresses, cfg.Client), cfg.Inject
	cfg.Inject = func(f workload.Fault) error {
		state = state.After(f)
		if counters.before(f); inject == nil {
			return nil
		}
		return inject(f)
	}
	if cfg.BySecond {
		cfg.Beside = counters.follow
	}
	report, err := Run(ctx, cfg.Config)
	if err == nil {
		counters.finish(report)
	}
	return report, err
}

// BenchLocal starts a cluster of the workload's size, drives it and kills it.
func BenchLocal(ctx context.Context, shape local.Config, cfg BenchConfig) (*Report, error) {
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
	rig, err := local.NewRig(cluster, slices.Concat(w.Distances(), w.Faults))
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
	report, err := Bench(ctx, layout, cluster.Endpoints()[:shape.Nodes], cfg)
	if err != nil {
		return nil, err
	}
	// Fail-over would hide a node that died by itself, or never came back.
	for i, n := range cluster.Nodes {
		if rig.State()[i].Process != local.Down && !n.Running() {
			return report, fmt.Errorf("node %s exited by itself%s", n.Name, n.LogTail())
		}
	}
	return report, nil
}

// manyConnections to each node give the generator a heap whose collection shows in the waits.
const manyConnections = 1000

// garbagePerSlot is about the most that the generator allocates for the requests about one slot.
const garbagePerSlot = 12 << 10

// callers are the clients of one run.
type callers struct {
	cluster  string
	crowds   []Crowd
	goCrowds []GoCrowd
	closers  []func()
}

// connect gives cfg its Targets. The callers in a region are told only of its nodes,
// as a local load balancer would, although the Go client then finds the others.
func (cs *callers) connect(cfg *BenchConfig, endpoints []string) (err error) {
	w := cfg.Workload
	if cfg.proxyAddress != "" {
		cfg.Targets, err = cs.targets(&BenchConfig{HTTP: cfg.HTTP, Connections: cfg.Connections}, []string{cfg.proxyAddress})
		return err
	}
	if len(w.Regions) == 0 {
		cfg.Targets, err = cs.targets(cfg, endpoints)
		return err
	}
	if len(endpoints) != w.Nodes {
		return fmt.Errorf("the workload has regions, so list all of its %d nodes in order", w.Nodes)
	}
	for _, region := range w.Regions {
		var near []string
		for _, node := range region.Nodes {
			near = append(near, endpoints[node])
		}
		var options []client.Option
		if cfg.dialler != nil {
			options = append(options, client.WithDialer(cfg.dialler(region.Nodes[0])))
		}
		targets, err := cs.targets(cfg, near, options...)
		if err != nil {
			return err
		}
		cfg.Regional = append(cfg.Regional, targets)
	}
	return nil
}

func (cs *callers) targets(cfg *BenchConfig, endpoints []string, options ...client.Option) (targets []Target, _ error) {
	if cfg.GoClient {
		options = append(options, client.WithCluster(cs.cluster), client.WithTLS(cfg.Client.TLS), client.WithToken(cfg.Client.Token))
		var crowd GoCrowd
		for range max(cfg.Connections, 1) {
			c, err := client.New(endpoints, options...)
			if err != nil {
				return nil, err
			}
			crowd, cs.closers = append(crowd, c), append(cs.closers, func() { c.Close() })
		}
		if cfg.Connections > 0 {
			cs.goCrowds = append(cs.goCrowds, crowd)
		}
		return []Target{crowd}, nil
	}
	for _, endpoint := range endpoints {
		switch cfg.HTTP {
		case "frames":
			crowd := NewCrowd(endpoint, cfg.Client, max(cfg.Connections, 1))
			targets, cs.closers = append(targets, crowd), append(cs.closers, crowd.Close)
			if cfg.Connections > 0 {
				cs.crowds = append(cs.crowds, crowd)
			}
		case "batch":
			gathered := &Gathered{HTTP: NewHTTP(endpoint)}
			gathered.Client = cfg.Client
			targets, cs.closers = append(targets, gathered), append(cs.closers, gathered.Close)
		case "2", "1.1":
			stock := NewStock(endpoint, cfg.Client, cfg.HTTP == "2")
			stock.transport.MaxConnsPerHost = cmp.Or(cfg.Pool, stock.transport.MaxConnsPerHost)
			targets, cs.closers = append(targets, Pooled(stock, cfg.Pool)), append(cs.closers, stock.Close)
		default:
			lean := NewHTTP(endpoint)
			lean.Client = cfg.Client
			targets, cs.closers = append(targets, lean), append(cs.closers, lean.Close)
		}
	}
	return targets, nil
}

func (cs *callers) close() {
	for _, close := range cs.closers {
		close()
	}
}
