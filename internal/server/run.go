package server

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/verdict-project/verdict/internal/node"
)

// Config describes a node's process.
type Config struct {
	Node node.Config // Run supplies its PeerListener and Metrics

	// Listen and PeerListen replace the addresses in the cluster file, if set.
	Listen, PeerListen string
	Insecure           bool // allow plain text beyond loopback
}

// Run starts a node and serves its clients, until ctx ends or the node fails.
func Run(ctx context.Context, cfg Config) error {
	// The ports come first, so that a refusal leaves the disk untouched.
	clients, peers, err := cfg.listen(ctx)
	if err != nil {
		return err
	}
	defer clients.Close()
	defer peers.Close()

	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	cfg.Node.PeerListener, cfg.Node.Metrics = peers, registry
	n, err := node.Start(cfg.Node)
	if err != nil {
		return err
	}
	log := cfg.Node.Logger
	log.Info("serving", "clients", clients.Addr().String(), "peers", peers.Addr().String(), "cluster", cfg.Node.Map.Cluster.String())
	if cfg.Insecure {
		log.Warn("insecure: whoever can reach this node's ports can read and decide any slot")
	}

	serving, stop := context.WithCancel(ctx)
	failure := make(chan error, 1)
	go func() {
		defer stop()
		select {
		case err := <-n.Failed():
			failure <- err
		case <-serving.Done():
			failure <- nil
		}
	}()
	New(n, log, registry).Serve(serving, clients)
	log.Info("stopping")
	return errors.Join(<-failure, n.Close())
}

func (cfg Config) listen(ctx context.Context) (clients, peers net.Listener, err error) {
	self, ok := cfg.Node.Map.NodeNamed(cfg.Node.Name)
	if !ok {
		return nil, nil, fmt.Errorf("the cluster file has no node %q; give --node one of its names, such as %s", cfg.Node.Name, cfg.Node.Map.Nodes[0].Name)
	}
	if clients, err = listen(ctx, self.Address, cfg.Listen, cfg.Insecure); err != nil {
		return nil, nil, fmt.Errorf("port for clients: %w", err)
	}
	if peers, err = listen(ctx, self.PeerAddress(), cfg.PeerListen, cfg.Insecure); err != nil {
		clients.Close()
		return nil, nil, fmt.Errorf("port for peers: %w", err)
	}
	return clients, peers, nil
}
