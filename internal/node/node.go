// Package node is one machine of a cluster. It takes a request for any slot to a replica that
// can answer, here or on another node, runs this node's own replicas, and keeps the cluster's map.
//
// A proposal passes through these files, in this order:
//
//   - call.go: a request becomes a call, which tries the slot's replicas until one answers
//   - admission.go: how many calls are at work at once
//   - group.go: the call reaches a replica, and the replica's effects are carried out
//   - outbox.go, message.go: messages leave in batches, and arrive at the other nodes
//   - flusher.go: one goroutine makes the writes of all groups durable
//
// The others are:
//
//   - retry.go: when a round is tried again, and when it gives way to another
//   - links.go: what is not begun while the links between nodes are full
//   - security.go: what the core is told of TLS, to judge a retry whose key has gained or lost its owner
//   - wait.go: reads that wait for a decision
//   - host.go, lookup.go: opening the store, and reading it without blocking a replica
//   - copying.go, repair.go: copying what was missed, in the background
//   - members.go, gossip.go, clusterfile.go, seating.go: how the map is changed, spread, believed and followed
//   - status.go, trouble.go, records.go, listing.go, rpc.go: what an operator is told, and may do
//
// Package replica decides what is safe. A mistake here in routing or timing costs time only;
// docs/architecture.md lists what the replicas do take on trust.
//
// Beyond the words of package replica, a neighbour is a node that shares a group with this one, and a stranger
// is any other. An heir is the replica to which a seat is being handed over. A rival is another replica's
// round for the same slot.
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
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Config describes a node. Map, Name, Dir and PeerListener are required.
type Config struct {
	Map          *topology.Map
	Name         string
	Dir          string
	PeerListener net.Listener
	Guard        *access.Guard                          // nil for plain text
	Dial         func(address string) (net.Conn, error) // as in peer.Config

	// FS, CounterDir, SyncCounter and StateDirs are as in store.Options.
	FS          vfs.FS
	CounterDir  string
	SyncCounter bool
	StateDirs   []string
	// TrustDisk takes a disk of unknown standing to be current at every start, as if an operator had vouched for
	// it.
	// It is off by default: see --trust-disk in cmd/verdict/serve.go, and journal/bug-waiting-after-reboots.md.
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
	ranWithoutTLS atomic.Bool // as the store has noted
	peers         *peer.Network
	links         failureDetector // peers, except in tests
	outbox        *Outbox
	replicas      *Replicas
	abstentions   abstentions
	inquiries     sync.Map // the latest inquiry, by node
	damage        damage

	timers    timers
	admission admission
	forwards  forwards
	watches   *watches

	rpc     *RPC
	records *RecordReader

	hedges, malformed prometheus.Counter

	// started is closed once peers is set; the network may call in before that.
	started chan struct{}
	ctx     context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	failed  chan error
}

// failureDetector is what a [peer.Network] knows of the links to other nodes.
type failureDetector interface {
	Up(node uint32) bool
	Suspects(node uint32, cost time.Duration) bool
	BrokeWithin(node uint32, while time.Duration) bool
	RoundTrip(node uint32) time.Duration
	LongestTimeout() time.Duration
	Load(node uint32) peer.Load
	Crowded() bool
	BulkReceived(node uint32) int64
	Underway(node uint32, sent time.Time, patience time.Duration) bool
}

// Start opens the store and joins the cluster. It does not wait for any peer.
func Start(cfg Config) (*Node, error) {
	n, err := newNode(cfg)
	if err != nil {
		return nil, err
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	if n.replicas, err = n.openReplicas(); err != nil {
		n.stop()
		return nil, err
	}
	n.records = newRecordReader(n)
	n.connect()
	n.tasks.Go(func() { n.keepMap(n.ctx) })
	n.tasks.Go(func() { n.announceAbstention(n.ctx) })
	n.tasks.Go(func() { n.replicas.run(n.ctx) })
	n.replicas.awaitFilter()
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
	n.gossip.init(cfg.Map)
	n.forwards.init()
	n.watches = newWatches(n.remind)
	n.outbox = NewOutbox()
	n.timers.outbox = n.outbox
	n.rpc = &RPC{node: n}
	n.rpc.Handle(topicSeating, n.answerSeating)
	n.rpc.Handle(topicCopies, n.answerCopies)
	n.rpc.Handle(topicLagging, n.answerLagging)
	n.rpc.Handle(topicSurvivor, n.answerSurvivor)
	n.rpc.Handle(topicMap, n.answerMap)
	n.abstentions.last = map[uint32]abstention{}
	n.rpc.Handle(topicAbstains, n.abstentions.hear)

	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	n.hedges = counter("verdict_hedges_total", "Requests sent to one more replica because another was slow.")
	n.malformed = counter("verdict_malformed_messages_total", "Messages from peers that could not be decoded.")
	return n, nil
}

// connect begins to accept the other nodes, and dials those that share a group with this one.
func (n *Node) connect() {
	n.peers = peer.New(peer.Config{
		Cluster:     n.cfg.Map.Cluster,
		Fingerprint: n.cfg.Map.Fingerprint(),
		Self:        n.id,
		Listener:    n.cfg.PeerListener,
		Address:     n.peerAddress,
		Dial:        n.cfg.Dial,
		Guard:       n.cfg.Guard,
		CheckName:   func(id uint32, name string) error { return n.Map().CheckClaim(id, name) },
		Farewell:    n.farewell,
		Handler:     inbox{n},
		Logger:      n.log,
		Metrics:     n.cfg.Metrics,
	})
	n.links = n.peers
	n.outbox.Connect(n.peers)
	close(n.started)
	n.keepLinks()
}

// closePatience is how long Close waits for the disk.
const closePatience = 10 * time.Second

// Close stops the node. Requests in flight end as Unavailable. It fails if the store has not closed within
// closePatience, as on a disk that hangs. The process should then exit, which to the protocol is a crash.
func (n *Node) Close() error {
	n.stop()
	n.peers.Close() // first, so that no other node waits for this one while it waits for its disk
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		n.tasks.Wait()
	}()
	select {
	case <-stopped:
		return nil
	case <-time.After(closePatience):
		return fmt.Errorf("the store has not closed within %v: check the disk. Nothing that was confirmed is lost", closePatience)
	}
}

// Failed delivers the error that stopped the node's replicas, such as a failed
// flush. The process should then exit: what the disk holds is no longer known.
func (n *Node) Failed() <-chan error { return n.failed }

// Map returns the newest cluster map that the node knows.
func (n *Node) Map() *topology.Map { return n.layout.Load() }

func (n *Node) peerAddress(id uint32) (string, bool) {
	other, ok := n.Map().Node(id)
	if !ok && id == n.id {
		other, ok = n.cfg.Map.Node(id) // it has left, and must tell the members where to answer it
	}
	if !ok {
		return "", false
	}
	return other.PeerAddress(), true
}

// Replicas returns the node's own replicas, for their status and an operator's commands.
func (n *Node) Replicas() *Replicas { return n.replicas }

// Records returns the node's way to the records of any group.
func (n *Node) Records() *RecordReader { return n.records }

// RPC returns the node's way to put questions to the others.
func (n *Node) RPC() *RPC { return n.rpc }

// BatchGap returns the least time that this node now leaves between two writes to one connection: see [Outbox].
func (n *Node) BatchGap() time.Duration { return n.outbox.Gap() }

// DropLapsedPeers ends the connections to nodes whose certificates no longer hold.
func (n *Node) DropLapsedPeers() { n.peers.DropLapsed() }

func (n *Node) up(id uint32) bool { return n.links.Up(id) }

// suspects reports whether a node is so late that another replica should take over its rounds. That replica must
// first run phase one, which costs a flush, so the threshold is raised by this node's own flush time.
func (n *Node) suspects(id uint32) bool {
	return id != n.id && n.links.Suspects(id, n.replicas.flushTime())
}
