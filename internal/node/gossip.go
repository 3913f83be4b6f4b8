package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// How maps spread. A node tells another its version, and whichever of the two
// has the newer map sends it. It does so when another node connects, when it is sent
// something for a replica that it lacks, when it learns a map, and now and then.
// A node sends only maps that were decided (members.go, clusterfile.go), so the newer one is always right.

const (
	// gossipInterval is how often a node tells its version to one other at random.
	gossipInterval = 5 * time.Second
	// gossipFanOut is how many nodes, chosen at random, each node tells of a new map besides its neighbours.
	// Neighbours alone would not do: some sets of nodes share no group with the rest.
	gossipFanOut = 3
	// maxAskedStrangers bounds how many nodes, chosen at random, a node without a map calls at once besides its neighbours.
	maxAskedStrangers = 32
	// resendMapAfter keeps a burst of stale messages from costing a map each.
	resendMapAfter = 500 * time.Millisecond
)

// gossip is what a node needs to spread its map. The map itself is Node.layout.
type gossip struct {
	// spread and reseat signal a new map, to Node.keepMap and to the replicas.
	spread, reseat chan struct{}
	// confirmed is closed once the node believes its map, and asking once it waits for that. refuted says why it never will.
	confirmed, asking chan struct{}
	refuted           chan error
	// awaited is set from when it asks until that opening of the store has ended.
	awaited atomic.Bool

	mu      sync.Mutex
	message []byte               // the present map as it is sent; made on first use
	sent    map[uint32]time.Time // to whom, and when
}

func (m *gossip) init(file *topology.Map) {
	m.spread, m.reseat, m.sent = make(chan struct{}, 1), make(chan struct{}, 1), map[uint32]time.Time{}
	m.confirmed, m.asking, m.refuted = make(chan struct{}), make(chan struct{}), make(chan error, 1)
	if file.Version == 0 {
		close(m.confirmed)
	}
}

// version returns that of the newest map which the node believes, or 0 if there is none.
func (n *Node) version() uint32 {
	if n.Unconfirmed() != nil {
		return 0
	}
	return n.Map().Version
}

// learn takes a decided map as the node's own, if it is newer.
func (n *Node) learn(file []byte) error {
	layout, err := n.cfg.Map.ParseVersion(file)
	if err != nil {
		return err
	}
	n.gossip.mu.Lock()
	defer n.gossip.mu.Unlock()
	if n.Unconfirmed() != nil {
		if ok, err := n.confirm(layout); !ok {
			if err != nil && len(n.gossip.refuted) == 0 {
				n.gossip.refuted <- err
			}
			return err
		}
	} else if layout.Version <= n.Map().Version {
		return nil
	} else if err := n.Map().CheckLater(layout); err != nil {
		return err
	}
	n.adopt(layout)
	return nil
}

// adopt has the node believe a map, and follow and spread it. The caller holds gossip.mu.
func (n *Node) adopt(layout *topology.Map) {
	if n.layout.Store(layout); n.Unconfirmed() != nil {
		close(n.gossip.confirmed)
	}
	n.gossip.message = nil
	clear(n.gossip.sent)
	n.log.Info("new cluster map", "version", layout.Version, "nodes", len(layout.Nodes), "handing_over", layout.Moving())
	if _, member := layout.Node(n.id); !member {
		n.log.Warn("this node has been removed from the cluster, and has no vote; stop it for good")
	}
	for _, signal := range []chan struct{}{n.gossip.spread, n.gossip.reseat} {
		select {
		case signal <- struct{}{}:
		default:
		}
	}
}

// keepMap spreads the map, and ends the changes in which this node takes seats.
func (n *Node) keepMap(ctx context.Context) {
	ticker := time.NewTicker(gossipInterval)
	defer ticker.Stop()
	var absent absence
	for asked := 1; ; {
		var poll <-chan time.Time
		if layout := n.Map(); n.version() > 0 && len(layout.Arrivals()[n.id]) > 0 {
			absent = n.tryEndChange(ctx, layout, absent)
			poll = time.After(changePoll)
		} else if n.Unconfirmed() != nil {
			n.announce(append(n.strangers(asked), n.neighbours()...)...)
			asked = min(4*asked, maxAskedStrangers)
			poll = time.After(resendMapAfter)
		}
		select {
		case <-ctx.Done():
			return
		case <-poll:
		case <-ticker.C:
			if n.Map().Version > 0 && n.cannotAsk() == nil {
				n.announce(n.strangers(1)...)
			}
		case <-n.gossip.spread:
			n.keepLinks()
			n.peers.DropLapsed() // those of a removed node, which dials again and is told why
			n.announce(slices.Concat(n.neighbours(), n.strangers(gossipFanOut))...)
		}
	}
}

func (n *Node) strangers(count int) (ids []uint32) {
	nodes := n.Map().Nodes
	for range count {
		ids = append(ids, nodes[rand.N(len(nodes))].ID)
	}
	return ids
}

// greet tells the map's version to a node that has connected, be it a stranger: after a start on an old map, all of
// this node's real neighbours may be. The network also reports a dead stranger as up once it drops the idle link,
// and a message to that one would start the dialling all over again.
func (n *Node) greet(id uint32) {
	if n.peers.Connected(id) {
		n.announce(id)
	}
}

func (n *Node) announce(to ...uint32) {
	out := n.outbox.Begin()
	defer out.End()
	for _, id := range to {
		if id != n.id {
			n.sendVersion(out, id)
		}
	}
}

func (n *Node) sendVersion(out *OutputBatch, to uint32) {
	out.Send(to, peer.Urgent, wire.AppendUint(out.Message(TagVersion), uint64(n.version())))
}

// receiveVersion has whichever of the two nodes has the newer map send it.
func (n *Node) receiveVersion(out *OutputBatch, from uint32, r *wire.Reader) error {
	theirs, ours := r.Uint32(), n.version()
	switch err := r.Finish(); {
	case err != nil:
		return err
	case theirs > ours:
		n.sendVersion(out, from)
	case theirs < ours:
		n.sendMap(out, from)
	}
	return nil
}

func (n *Node) sendMap(out *OutputBatch, to uint32) {
	m := &n.gossip
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.sent[to]) < resendMapAfter {
		return
	}
	m.sent[to] = time.Now()
	out.Send(to, peer.Bulk, append(out.Message(TagMap), n.mapMessage()...))
}

// mapMessage returns the present map as it is sent, without the tag. The caller holds gossip.mu.
func (n *Node) mapMessage() []byte {
	if layout := n.Map(); n.gossip.message == nil {
		n.gossip.message = wire.AppendString(wire.AppendUint(nil, uint64(layout.Version)), string(layout.Marshal()))
	}
	return n.gossip.message
}

// farewell returns the map for a removed node, which with TLS gets no link over which to ask for it.
func (n *Node) farewell(name string) []byte {
	n.gossip.mu.Lock()
	defer n.gossip.mu.Unlock()
	if n.Unconfirmed() != nil || !n.Map().HasRemoved(name) {
		return nil
	}
	return append([]byte{TagMap}, n.mapMessage()...)
}

var errShutOut = errors.New("this node has been removed from the cluster, and the others no longer take its certificate; ask another, and stop it for good")

// cannotAsk says why the node can take no request to any group, or returns nil.
func (n *Node) cannotAsk() error {
	if err := n.Unconfirmed(); err != nil || n.cfg.Guard == nil {
		return err
	}
	if _, member := n.Map().Node(n.id); !member {
		return errShutOut
	}
	return nil
}

func (n *Node) receiveMap(r *wire.Reader) error {
	version, file := r.Uint32(), r.Text()
	if err := r.Finish(); err != nil || version <= n.version() {
		return err
	}
	return n.learn([]byte(file))
}

// neighbourhood is a node's neighbours by one map, which take a walk over all groups to find.
type neighbourhood struct {
	layout *topology.Map
	nodes  []uint32
}

// neighbours returns the nodes that share a group with this one. Any other is a stranger.
func (n *Node) neighbours() []uint32 {
	known, layout := n.neighbourhood.Load(), n.Map()
	if known == nil || known.layout != layout {
		known = &neighbourhood{layout, layout.Neighbours(n.id)}
		n.neighbourhood.Store(known)
	}
	return known.nodes
}

func (n *Node) otherMembers() (ids []uint32) {
	for _, other := range n.Map().Nodes {
		if other.ID != n.id {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// keepLinks has the network watch the neighbours.
func (n *Node) keepLinks() { n.peers.Keep(n.neighbours()) }
