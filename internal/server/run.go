package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/audit"
	"github.com/verdict-project/verdict/internal/server/edge"
)

// Config describes a node's process.
//
// TLSDir, Insecure, Hosts, Cores and Audit are off by default. Their flags in cmd/verdict/serve.go say why, and name the journal's
// entries.
type Config struct {
	Node node.Config // Run supplies its PeerListener, Guard and Metrics

	// Listen and PeerListen replace the addresses in the cluster file, if set.
	Listen, PeerListen string
	TLSDir             string        // holds the files of package access; empty for plain text
	Insecure           bool          // allow plain text beyond loopback
	Hosts              []string      // as in Server
	Cores              uint          // likewise
	SlowCall           time.Duration // likewise
	Audit              *slog.Logger  // takes the audit log; by default the node's own log does
	// DrainAtStop, unless nil, is asked when the node stops whether it should drain itself first, and whether its machine is going down.
	DrainAtStop func() (drain, rebooting bool)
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
	auditTo := cmp.Or(cfg.Audit, cfg.Node.Logger)
	if guard := cfg.Node.Guard; guard != nil {
		// The digest shows which rights were in force, also if they were changed while the node was down.
		noteRights := func() {
			audit.New(auditTo).Record(audit.Event{Kind: "rights", Action: "load"}, "sha256", guard.AccessDigest())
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

	s := Server{Node: n, Guard: cfg.Node.Guard, Registry: registry, Log: log, Audit: auditTo, MaxConns: edge.MaxConns(), Hosts: cfg.Hosts, Cores: cfg.Cores, SlowCall: cfg.SlowCall, drainAtStop: cfg.DrainAtStop}
	failure := s.serveWhileWell(ctx, clients)
	log.Info("stopping")
	if failure == nil && cfg.DrainAtStop != nil {
		if drain, rebooting := cfg.DrainAtStop(); drain {
			if err := n.Upkeep().DrainSelf(rebooting); err != nil {
				log.Warn("stopping without a drain, so the reboot will count as unplanned", "error", err)
			}
		}
	}
	return errors.Join(failure, n.Close())
}

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "verdict_log_lines_dropped_total", Help: "Lines of the log and the audit log that could not be written.",
	}, func() float64 { return float64(process.DroppedLines()) }))
	return registry
}

// serveWhileWell is Serve until ctx ends or the node fails, and returns that failure.
func (s Server) serveWhileWell(ctx context.Context, listener net.Listener) error {
	serving, stop := context.WithCancelCause(ctx)
	failure := make(chan error, 1)
	go func() {
		defer stop(errFailed)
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

// addresses returns where the node is to listen. Other machines may be able to
// connect only if it has TLS, or is told to be insecure.
func (cfg Config) addresses(ctx context.Context) (clients, peers string, err error) {
	self, ok := cfg.Node.Map.NodeNamed(cfg.Node.Name)
	if !ok {
		return "", "", fmt.Errorf("the cluster file has no node %q; give --node one of its names, such as %s", cfg.Node.Name, cfg.Node.Map.Nodes[0].Name)
	}
	exposed := cfg.TLSDir != "" || cfg.Insecure
	clients = cmp.Or(cfg.Listen, bindAddress(self.Address, exposed))
	peers = cmp.Or(cfg.PeerListen, bindAddress(self.PeerAddress(), exposed))
	if !exposed {
		err = cmp.Or(checkLoopback(ctx, clients), checkLoopback(ctx, peers))
	}
	return clients, peers, err
}

func listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%w; is this node running already? If not, stop what holds the port, or change the node's address in the cluster file", err)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("%w; is --node this machine's node? If it is behind address translation, give --listen and --peer-listen", err)
	}
	return listener, err
}

// bindAddress turns a host name into every interface. What the name means here
// need not be what it means to others: Debian maps a machine's own name to
// 127.0.1.1, and a cloud may map it to an address that only the gateway has.
func bindAddress(advertised string, exposed bool) string {
	host, port, _ := net.SplitHostPort(advertised)
	if _, err := netip.ParseAddr(host); err == nil || !exposed || strings.EqualFold(host, "localhost") {
		return advertised
	}
	return net.JoinHostPort("", port)
}

func checkLoopback(ctx context.Context, address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("cannot listen on %q; write HOST:PORT, or :PORT for every interface", address)
	}
	// A name that cannot be resolved is not known to be loopback.
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if len(ips) == 0 || slices.ContainsFunc(ips, func(ip netip.Addr) bool { return !ip.IsLoopback() }) {
		return fmt.Errorf("%s is not a loopback address, and whoever can reach it could decide any slot for ever; "+
			"make certificates with 'verdict certs' and give --tls, or allow plain text and no credentials with --insecure", address)
	}
	return nil
}
