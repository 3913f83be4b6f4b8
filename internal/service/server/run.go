package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node"
)

// Config describes a node's process.
type Config struct {
	Node node.Config // Run supplies its PeerListener, Guard and Metrics

	// Listen and PeerListen replace the addresses in the cluster file, if set.
	Listen, PeerListen string
	TLSDir             string   // holds the files of package access; empty for plain text
	Insecure           bool     // allow plain text beyond loopback
	Hosts              []string // as in Server
}

// StartGrace is the longest that a node which starts keeps its port for clients closed.
// It owes an answer to every client after 5 s.
const StartGrace = 4 * time.Second

// Run starts a node and serves its clients, until ctx ends or the node fails.
func Run(ctx context.Context, cfg Config) error {
	began := time.Now()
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
	restarted := cfg.ranBefore()
	n, err := node.Start(cfg.Node)
	if err != nil {
		return err
	}
	if guard := cfg.Node.Guard; guard != nil {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go guard.Watch(watching, cfg.Node.Logger, n.DropLapsedPeers)
	}
	prepareForClients(ctx, n, began, restarted && cfg.TLSDir != "")
	clients, err := listen(clientAddress)
	if err != nil {
		return errors.Join(fmt.Errorf("port for clients: %w", err), n.Close())
	}
	log := cfg.Node.Logger
	log.Info("serving", "clients", clients.Addr().String(), "peers", peers.Addr().String(), "cluster", cfg.Node.Map.Cluster.String(), "tls", cfg.TLSDir != "")
	if cfg.Insecure {
		log.Warn("insecure: whoever can reach this node's ports can read and decide any slot")
	}

	s := Server{Node: n, Guard: cfg.Node.Guard, Registry: registry, Log: log, MaxConns: maxConns(), Hosts: cfg.Hosts}
	failure := s.serveWhileWell(ctx, clients)
	log.Info("stopping")
	return errors.Join(failure, n.Close())
}

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// prepareForClients returns when the port for clients should open. A rush is to be expected
// of a node that restarts with TLS: its clients are waiting, and each needs a handshake.
func prepareForClients(ctx context.Context, n *node.Node, began time.Time, rush bool) {
	ctx, cancel := context.WithDeadline(ctx, began.Add(StartGrace))
	defer cancel()
	n.AwaitUse(ctx)
	if rush {
		n.AwaitCatchUp(ctx)
		n.EaseIn()
	}
}

// ranBefore reports whether the data directory holds anything. A node on a
// hung disk must still start, to pass requests on, and is taken to have run.
func (cfg Config) ranBefore() bool {
	const patience = 100 * time.Millisecond
	found := make(chan bool, 1)
	go func() {
		names, _ := cmp.Or(cfg.Node.FS, vfs.Default).List(cfg.Node.Dir) // the store will say what is wrong with it
		found <- len(names) > 0
	}()
	select {
	case stored := <-found:
		return stored
	case <-time.After(patience):
		return true
	}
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
