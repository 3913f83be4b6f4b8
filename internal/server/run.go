package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
)

// Config describes a node's process.
type Config struct {
	Node node.Config // Run supplies its PeerListener, Guard and Metrics

	// Listen and PeerListen replace the addresses in the cluster file, if set.
	Listen, PeerListen string
	TLSDir             string       // holds the files of package access; empty for plain text
	Insecure           bool         // allow plain text beyond loopback
	Hosts              []string     // as in Server
	Audit              *slog.Logger // takes the audit log; by default the node's own log does
}

// Run starts a node and serves its clients, until ctx ends or the node fails.
func Run(ctx context.Context, cfg Config) error {
	clientAddress, peerAddress, err := cfg.addresses(ctx)
	if err != nil {
		return err
	}
	if cfg.TLSDir != "" {
		if cfg.Node.Guard, err = access.NewGuard(cfg.TLSDir, cfg.Node.Map.Cluster, cfg.Node.Name); err != nil {
			return err
		}
	}
	peers, err := listen(peerAddress)
	if err != nil {
		return fmt.Errorf("port for peers: %w", err)
	}
	defer peers.Close()

	registry := newRegistry()
	cfg.Node.PeerListener, cfg.Node.Metrics = peers, registry
	n, err := node.Start(cfg.Node)
	if err != nil {
		return err
	}
	audit := cmp.Or(cfg.Audit, cfg.Node.Logger)
	if guard := cfg.Node.Guard; guard != nil {
		// The digest shows which rights were in force, also if they were changed while the node was down.
		noteRights := func() {
			newAuditLog(audit).record(auditEvent{kind: "rights", action: "load"}, "sha256", guard.AccessDigest())
		}
		noteRights()
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go guard.Watch(watching, cfg.Node.Logger, func() {
			n.DropLapsedPeers()
			noteRights()
		})
	}
	clients, err := listen(clientAddress)
	if err != nil {
		return errors.Join(fmt.Errorf("port for clients: %w", err), n.Close())
	}
	log := cfg.Node.Logger
	log.Info("serving", "clients", clients.Addr().String(), "peers", peers.Addr().String(), "cluster", cfg.Node.Map.Cluster.String(), "tls", cfg.TLSDir != "")
	if cfg.Insecure {
		log.Warn("insecure: whoever can reach this node's ports can read and decide any slot")
	}

	s := Server{Node: n, Guard: cfg.Node.Guard, Registry: registry, Log: log, Audit: audit, MaxConns: maxConns(), Hosts: cfg.Hosts}
	failure := s.serveWhileWell(ctx, clients)
	log.Info("stopping")
	return errors.Join(failure, n.Close())
}

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// serveWhileWell is Serve until ctx ends or the node fails, and returns that failure.
func (s Server) serveWhileWell(ctx context.Context, listener net.Listener) error {
	serving, stop := context.WithCancel(ctx)
	failure := make(chan error, 1)
	go func() {
		defer stop()
		select {
		case err := <-s.Node.Failed():
			failure <- err
		case <-serving.Done():
			failure <- nil
		}
	}()
	s.Serve(serving, listener)
	return <-failure
}
