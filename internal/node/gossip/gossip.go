package gossip

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// How maps spread. A node tells another its version, and whichever of the two
// has the newer map sends it. It does so when another node connects, when it is sent
// something for a replica that it lacks, when it learns a map, and now and then.
// A node sends only maps that were decided (decide.go, clusterfile.go), so the newer one is always right. To a node that
// is only a few versions behind it sends the decisions between the two.

const (
	// gossipInterval is how often a node tells its version to one other at random.
	gossipInterval = 5 * time.Second
	// gossipFanOut is how many nodes each node tells of a new map besides its neighbours.
	// Neighbours alone would not do: some sets of nodes share no group with the rest.
	gossipFanOut = 3
	// maxAskedAtRandom bounds how many nodes, chosen at random, a node without a map calls at once besides its neighbours.
	maxAskedAtRandom = 32
	// resendMapAfter keeps a burst of stale messages from costing a map each.
	resendMapAfter = 500 * time.Millisecond
)

// version returns that of the newest map which the node believes, or 0 if there is none.
func (k *Keeper) version() uint32 {
	if k.Unconfirmed() != nil {
		return 0
	}
	return k.Map().Version
}

// learn takes a decided map as the node's own, if it is newer.
func (k *Keeper) learn(file []byte) error {
	layout, err := k.file.ParseVersion(file)
	if err != nil {
		return err
	}
	return k.learnMap(layout)
}

func (k *Keeper) learnMap(layout *topology.Map) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.Unconfirmed() != nil {
		if ok, err := k.confirm(layout); !ok {
			if err != nil && len(k.refuted) == 0 {
				k.refuted <- err
			}
			return err
		}
	} else if layout.Version <= k.Map().Version {
		return nil
	} else if err := k.Map().CheckLater(layout); err != nil {
		return err
	}
	k.adopt(layout)
	return nil
}

// adopt has the node believe a map, and follow and spread it. The caller holds gossip.mu.
func (k *Keeper) adopt(layout *topology.Map) {
	if k.layout.Store(layout); k.Unconfirmed() != nil {
		close(k.confirmed)
	}
	k.message, k.recent = nil, nil
	clear(k.sent)
	k.mesh.Log.Info("new cluster map", "version", layout.Version, "nodes", len(layout.Nodes), "handing_over", layout.Moving())
	if _, member := layout.Node(k.mesh.ID); !member {
		k.mesh.Log.Warn("this node has been removed from the cluster, and has no vote; stop it for good")
	}
	for _, signal := range []chan struct{}{k.spread, k.reseat, k.steer} {
		select {
		case signal <- struct{}{}:
		default:
		}
	}
}

// Run spreads the map until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	ticker := time.NewTicker(gossipInterval)
	defer ticker.Stop()
	for asked := 1; ; {
		var poll <-chan time.Time
		if k.Unconfirmed() != nil {
			k.Announce(append(k.randomNodes(asked), k.Neighbours()...)...)
			asked = min(4*asked, maxAskedAtRandom)
			poll = time.After(resendMapAfter)
		}
		select {
		case <-ctx.Done():
			return
		case <-poll:
		case <-ticker.C:
			if k.Map().Version > 0 && k.CannotAsk() == nil {
				k.Announce(k.randomNodes(1)...)
			}
		case <-k.spread:
			k.KeepLinks()
			k.mesh.Peers.DropLapsed() // those of a removed node, which dials again and is told why
			k.Announce(slices.Concat(k.Neighbours(), contacts(k.Map().Nodes, k.mesh.ID))...)
		}
	}
}

// contacts returns the nodes that one node tells of every new map. They are the same each time, so a run of versions
// needs no new connections. Counting around the list, the node at place i tells those at 3i+1, 3i+2 and 3i+3. So each
// node is told by three, and a map reaches 2,000 nodes in seven steps from any of them.
func contacts(nodes []topology.Node, self uint32) (ids []uint32) {
	place := max(0, slices.IndexFunc(nodes, func(n topology.Node) bool { return n.ID == self }))
	for i := range gossipFanOut {
		ids = append(ids, nodes[(gossipFanOut*place+i+1)%len(nodes)].ID)
	}
	return ids
}

func (k *Keeper) randomNodes(count int) (ids []uint32) {
	nodes := k.Map().Nodes
	for range count {
		ids = append(ids, nodes[rand.N(len(nodes))].ID)
	}
	return ids
}

// Greet tells the map's version to a node that has connected, neighbour or not: after a start on an old map, all of
// this node's real neighbours may look like outsiders. The network also reports a dead outsider as up once it drops the idle link,
// and a message to the dead node would start the dialling all over again.
func (k *Keeper) Greet(id uint32) {
	if k.mesh.Peers.Connected(id) {
		k.Announce(id)
	}
}

func (k *Keeper) Announce(to ...uint32) {
	out := k.mesh.Outbox.Begin()
	defer out.End()
	for _, id := range to {
		if id != k.mesh.ID {
			k.SendVersion(out, id)
		}
	}
}

func (k *Keeper) SendVersion(out *mesh.Batch, to uint32) {
	out.Send(to, peer.Urgent, wire.AppendUint(out.Message(mesh.TagVersion), uint64(k.version())))
}

// ReceiveVersion has whichever of the two nodes has the newer map send it.
func (k *Keeper) ReceiveVersion(out *mesh.Batch, from uint32, r *wire.Reader) error {
	theirs, ours := r.Uint32(), k.version()
	switch err := r.Finish(); {
	case err != nil:
		return err
	case theirs > ours:
		k.SendVersion(out, from)
	case theirs < ours:
		k.sendMap(out, from, theirs)
	}
	return nil
}

func (k *Keeper) sendMap(out *mesh.Batch, to, theirs uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	lacks := int(k.Map().Version - theirs)
	d := delivery{to, theirs == 0 || lacks > len(k.recent)}
	if time.Since(k.sent[d]) < resendMapAfter {
		return
	}
	if k.sent[d] = time.Now(); d.whole {
		out.Send(to, peer.Bulk, append(out.Message(mesh.TagMap), k.mapMessage()...))
		return
	}
	b := wire.AppendUint(out.Message(mesh.TagDecisions), uint64(theirs))
	for _, decision := range k.recent[len(k.recent)-lacks:] {
		b = wire.AppendString(b, decision)
	}
	out.Send(to, peer.Bulk, b)
}

// ReceiveDecisions follows the decisions that another node has sent. If it cannot, it asks for the whole map. That
// happens when this node's cluster file still gives one node the address at which another has been added.
func (k *Keeper) ReceiveDecisions(out *mesh.Batch, from uint32, r *wire.Reader) error {
	version, decisions := r.Uint32(), []string(nil)
	for r.Len() > 0 {
		decisions = append(decisions, r.Text())
	}
	if err := r.Finish(); err != nil {
		return err
	}
	for _, decision := range decisions {
		if version++; k.follow(version, []byte(decision)) != nil {
			out.Send(from, peer.Urgent, wire.AppendUint(out.Message(mesh.TagVersion), 0))
			break
		}
	}
	return nil
}

// mapMessage returns the present map as it is sent, without the tag. The caller holds gossip.mu.
func (k *Keeper) mapMessage() []byte {
	if layout := k.Map(); k.message == nil {
		k.message = wire.AppendString(wire.AppendUint(nil, uint64(layout.Version)), string(layout.Marshal()))
	}
	return k.message
}

// Farewell returns the map for a removed node, which with TLS gets no link over which to ask for it.
func (k *Keeper) Farewell(name string) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.Unconfirmed() != nil || !k.Map().HasRemoved(name) {
		return nil
	}
	return append([]byte{mesh.TagMap}, k.mapMessage()...)
}

var ErrShutOut = errors.New("this node has been removed from the cluster, and the others no longer take its certificate; ask another, and stop it for good")

// CannotAsk says why the node can take no request to any group, or returns nil.
func (k *Keeper) CannotAsk() error {
	if err := k.Unconfirmed(); err != nil || k.mesh.Guard == nil {
		return err
	}
	if _, member := k.Map().Node(k.mesh.ID); !member {
		return ErrShutOut
	}
	return nil
}

func (k *Keeper) ReceiveMap(r *wire.Reader) error {
	version, file := r.Uint32(), r.Text()
	if err := r.Finish(); err != nil || version <= k.version() {
		return err
	}
	return k.learn([]byte(file))
}

// neighbourhood is a node's neighbours by one map, which take a walk over all groups to find.
type neighbourhood struct {
	layout *topology.Map
	nodes  []uint32
}

// Neighbours returns the nodes that share a group with this one. Any other node is an outsider.
func (k *Keeper) Neighbours() []uint32 {
	known, layout := k.neighbourhood.Load(), k.Map()
	if known == nil || known.layout != layout {
		known = &neighbourhood{layout, layout.Neighbours(k.mesh.ID)}
		k.neighbourhood.Store(known)
	}
	return known.nodes
}

func (k *Keeper) OtherMembers() (ids []uint32) {
	for _, other := range k.Map().Nodes {
		if other.ID != k.mesh.ID {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// KeepLinks has the network watch the neighbours.
func (k *Keeper) KeepLinks() { k.mesh.Peers.Keep(k.Neighbours()) }
