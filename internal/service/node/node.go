// Package node runs the replicas of one machine against its store, its peers
// and the clock, and takes a request for any slot to a replica that can answer.
//
// Nothing here decides what is safe; package replica does. A mistake in routing
// or timing costs time only.
//
// There is no central loop. Whichever goroutine has an event, be it a client's,
// a peer's or a timer's, locks the group and runs the replica itself (group.go),
// because each hand-over between goroutines would add to every caller's wait.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/peer"
	"github.com/verdict-project/verdict/internal/service/store"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// Config describes a node. Map, Name, Dir and PeerListener are required.
type Config struct {
	Map          *topology.Map
	Name         string
	Dir          string
	PeerListener net.Listener
	Guard        *access.Guard // nil for plain text

	// FS, MarkDir and SyncMark are as in store.Options.
	FS       vfs.FS
	MarkDir  string
	SyncMark bool
	// TrustDisk vouches at every start for a disk of unknown standing.
	TrustDisk bool

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Node is one running machine of a cluster.
type Node struct {
	cfg     Config
	id      uint32
	log     *slog.Logger
	metrics *metrics

	layout atomic.Pointer[topology.Map]
	peers  *peer.Network
	outbox *outbox
	// host is nil while a damaged store is being replaced.
	host atomic.Pointer[host]

	pace      pace
	health    health
	forwards  forwards
	watchers  watchers
	gossip    gossip
	admission *admission

	inquiries inquiries

	// started is closed once peers is set; the network may call in before that.
	started chan struct{}
	ctx     context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	failed  chan error
}

// Start opens the store and joins the cluster. It does not wait for any peer.
func Start(cfg Config) (*Node, error) {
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
	n.admission = newAdmission()
	n.forwards.init()
	n.outbox = newOutbox(n)
	n.gossip.init()
	n.Inform(topicSeating, n.informSeating)
	n.Inform(topicRecord, n.informRecord)
	n.Inform(topicExcerpt, n.informExcerpt)
	n.metrics = newMetrics(n, cfg.Metrics)

	h, err := openHost(n)
	if err != nil && !errors.Is(err, store.ErrFull) {
		return nil, err
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.peers = peer.New(peer.Config{
		Cluster:     cfg.Map.Cluster,
		Fingerprint: cfg.Map.Fingerprint(),
		Self:        n.id,
		Listener:    cfg.PeerListener,
		Address:     n.peerAddress,
		Guard:       cfg.Guard,
		CheckName:   func(id uint32, name string) error { return n.Map().CheckClaim(id, name) },
		Handler:     inbox{n},
		Logger:      n.log,
		Metrics:     cfg.Metrics,
	})
	n.host.Store(h)
	close(n.started)
	n.peers.Keep(n.Map().Neighbours(n.id))
	n.tasks.Go(func() { n.supervise(h, err) })
	n.tasks.Go(func() { n.keepMap(n.ctx) })
	return n, nil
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

// group returns this node's replica of a group, or nil.
func (n *Node) group(id uint32) *group {
	if h := n.host.Load(); h != nil && int(id) < len(h.groups) {
		return h.groups[id].Load()
	}
	return nil
}

// groups returns all of this node's replicas.
func (n *Node) groups() []*group {
	if h := n.host.Load(); h != nil {
		return h.all()
	}
	return nil
}
