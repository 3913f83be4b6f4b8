package bench

import (
	"fmt"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/load"
)

// callers are the clients of one run.
type callers struct{ closers []func() }

// connect gives cfg its Targets. The callers in a region are told only of its nodes,
// as a local load balancer would, although the Go client then finds the others.
func (cs *callers) connect(cfg *Config, endpoints []string) (err error) {
	w := cfg.Workload
	if cfg.proxyAddress != "" {
		cfg.Targets, err = cs.targets(&Config{HTTP: cfg.HTTP}, []string{cfg.proxyAddress})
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

func (cs *callers) targets(cfg *Config, endpoints []string, options ...client.Option) (targets []load.Target, _ error) {
	if cfg.GoClient {
		c, err := client.New(endpoints, append(options, client.WithTLS(cfg.Client.TLS), client.WithToken(cfg.Client.Token))...)
		if err != nil {
			return nil, err
		}
		cs.closers = append(cs.closers, func() { c.Close() })
		return []load.Target{load.Client(c)}, nil
	}
	for _, endpoint := range endpoints {
		if cfg.HTTP != "" {
			stock := load.NewStock(endpoint, cfg.Client, cfg.HTTP == "2")
			targets, cs.closers = append(targets, stock), append(cs.closers, stock.Close)
		} else {
			lean := load.NewHTTP(endpoint)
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
