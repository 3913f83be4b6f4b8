// Package node is one machine of a cluster. It takes a request for any slot to a
// replica that can answer, here or on another node, and keeps the cluster's map.
//
//   - request.go, call.go: a request becomes a call, which goes from replica to replica. Start here.
//   - admission.go: how many calls are at work at once
//   - forward.go: how a call reaches another node's replica
//   - wait.go, watches.go: reads that wait for a decision
//   - inbox.go: where messages from other nodes arrive
//   - gossip.go, members.go, survey.go: how the map is spread and changed
//
// The node's own replicas run in package host.
//
// Nothing here decides what is safe; package replica does. A mistake in routing
// or timing costs time only.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Config describes a node. Map, Name, Dir and PeerListener are required.
type Config struct {
	Map          *topology.Map
	Name         string
	Dir          string
	PeerListener net.Listener
	Guard        *access.Guard // nil for plain text

	// FS, CounterDir and SyncCounter are as in store.Options.
	FS          vfs.FS
	CounterDir  string
	SyncCounter bool
	// TrustDisk vouches at every start for a disk of unknown standing.
	TrustDisk bool

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Node is one running machine of a cluster.
type Node struct {
	cfg Config
	id  uint32
	log *slog.Logger

	layout        atomic.Pointer[topology.Map]
	neighbourhood atomic.Pointer[neighbourhood]
	gossip        gossip
	peers         *peer.Network
	outbox        *Outbox
	replicas      *Replicas

	admission admission
	forwards  forwards
	watches   *watches

	inquiries *RPC
	records   *RecordReader

	hedges, malformed prometheus.Counter

	// started is closed once peers is set; the network may call in before that.
	started chan struct{}
	ctx     context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	failed  chan error
}

// Start opens the store and joins the cluster. It does not wait for any peer.
func Start(cfg Config) (*Node, error) {
	n, err := newNode(cfg)
	if err != nil {
		return nil, err
	}
	if n.replicas, err = n.openReplicas(); err != nil {
		return nil, err
	}
	n.records = newRecordReader(recordSource{
		ID: n.id, Map: n.Map, Up: n.up, Replicas: n.replicas, Inquiries: n.inquiries, Decided: n.decided,
	})
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.connect()
	n.tasks.Go(func() { n.keepMap(n.ctx) })
	n.tasks.Go(func() {
		if err := n.replicas.Run(n.ctx); err != nil {
			n.failed <- err
		}
	})
	return n, nil
}

// newNode returns a node with neither store nor network.
func newNode(cfg Config) (*Node, error) {
	self, ok := cfg.Map.NodeNamed(cfg.Name)
	if !ok {
		return nil, fmt.Errorf("the cluster file has no node named %q", cfg.Name)
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.Metrics == nil {
		cfg.Metrics = prometheus.NewRegistry()
	}
	n := &Node{cfg: cfg, id: self.ID, log: cfg.Logger, started: make(chan struct{}), failed: make(chan error, 1)}
	n.layout.Store(cfg.Map)
	n.gossip.init()
	n.forwards.init()
	n.watches = newWatches(n.remind)
	n.outbox = NewOutbox()
	n.inquiries = NewRPC(n.id, n.outbox, n.up)
	n.inquiries.Handle(topicSeating, n.answerSeating)
	n.inquiries.Handle(topicCopies, n.answerCopies)

	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	n.hedges = counter("verdict_hedges_total", "Requests sent to one more replica because another was slow.")
	n.malformed = counter("verdict_malformed_messages_total", "Messages from peers that could not be decoded.")
	return n, nil
}

func (n *Node) openReplicas() (*Replicas, error) {
	cfg := n.cfg
	return openReplicas(hostConfig{
		ID: n.id,
		Store: store.Options{
			Dir: cfg.Dir, Cluster: cfg.Map.Cluster, Node: n.id, NodeName: cfg.Name,
			FS: cfg.FS, CounterDir: cfg.CounterDir, SyncCounter: cfg.SyncCounter, Logger: n.log,
		},
		TrustDisk:      cfg.TrustDisk,
		Map:            n.Map,
		LearnMap:       n.learn,
		NewMap:         n.gossip.reseat,
		Outbox:         n.outbox,
		Up:             n.up,
		Down:           func(id uint32) bool { return n.peers.Down(id) },
		LastUp:         func(id uint32) time.Time { return n.peers.LastUp(id) },
		Suspects:       n.suspects,
		BrokeWithin:    func(id uint32, while time.Duration) bool { return n.peers.BrokeWithin(id, while) },
		RoundTrip:      func(id uint32) time.Duration { return n.peers.RoundTrip(id) },
		LongestTimeout: func() time.Duration { return n.peers.LongestTimeout() },
		Answering:      n.answering,
		FullCopies:     n.fullCopies,
		Busy:           n.admission.busy,
		Decided:        n.hearOfDecision,
		Log:            n.log,
		Metrics:        cfg.Metrics,
	})
}

// connect begins to accept the other nodes, and dials those that share a group with this one.
func (n *Node) connect() {
	n.peers = peer.New(peer.Config{
		Cluster:     n.cfg.Map.Cluster,
		Fingerprint: n.cfg.Map.Fingerprint(),
		Self:        n.id,
		Listener:    n.cfg.PeerListener,
		Address:     n.peerAddress,
		Guard:       n.cfg.Guard,
		CheckName:   func(id uint32, name string) error { return n.Map().CheckClaim(id, name) },
		Handler:     inbox{n},
		Logger:      n.log,
		Metrics:     n.cfg.Metrics,
	})
	n.outbox.Connect(n.peers)
	close(n.started)
	n.peers.Keep(n.neighbours())
}

// Close stops the node. Requests in flight end as Unavailable.
func (n *Node) Close() error {
	n.stop()
	n.tasks.Wait()
	n.peers.Close()
	return nil
}

// Failed delivers the error that stopped the node's replicas, such as a failed
// flush. The process should then exit: what the disk holds is no longer known.
func (n *Node) Failed() <-chan error { return n.failed }

// Map returns the newest cluster map that the node knows.
func (n *Node) Map() *topology.Map { return n.layout.Load() }

func (n *Node) peerAddress(id uint32) (string, bool) {
	other, ok := n.Map().Node(id)
	if !ok {
		return "", false
	}
	return other.PeerAddress(), true
}

// Replicas returns the node's own replicas, for their status and an operator's commands.
func (n *Node) Replicas() *Replicas { return n.replicas }

// Records returns the node's way to the records of any group.
func (n *Node) Records() *RecordReader { return n.records }

// Inquiries returns the node's way to put questions to the others.
func (n *Node) Inquiries() *RPC { return n.inquiries }

// BatchGap returns how often this node can afford a packet on one connection: see [Outbox].
func (n *Node) BatchGap() time.Duration { return n.outbox.Gap() }

// DropLapsedPeers ends the connections to nodes whose certificates no longer hold.
func (n *Node) DropLapsedPeers() { n.peers.DropLapsed() }

func (n *Node) up(id uint32) bool { return n.peers.Up(id) }

// suspects reports whether a node's rounds are better left to another replica. That replica must
// first ask for promises, which costs a flush, so on slow disks a node may be that much later.
func (n *Node) suspects(id uint32) bool {
	return id != n.id && n.peers.Suspects(id, n.replicas.FlushTime())
}
