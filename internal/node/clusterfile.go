package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// How far a node believes its cluster file. An edited map sends decided slots to groups or seats that have never
// heard of them, and one with a raised version would spread to every node.
//
// An edit of a founding file changes its fingerprint, so the other nodes refuse this one. Nothing in a later file can
// show that the cluster decided it, so it only says whom to ask: until the node has a map from its own store or from
// another node, it starts no replica, takes no request, stores no map, and gives its version as 0. If every disk is
// lost nobody can be asked, and the node waits for an offline recovery.

var errUnconfirmed = errors.New("this node's store has no map, and no other node has yet sent the one that the cluster decided; " +
	"start or reconnect the others. Only if all of them have lost their disks, stop every node and run 'verdict recover'")

// Unconfirmed returns an error for as long as [Node.Map] is only what a file says that may have been edited.
func (n *Node) Unconfirmed() error {
	select {
	case <-n.gossip.confirmed:
		return nil
	default:
		return errUnconfirmed
	}
}

// checkFile says why the cluster file cannot be a version of a map that the cluster decided.
func (n *Node) checkFile(decided *topology.Map, source string) error {
	given := n.cfg.Map
	if !given.SameCluster(decided) || given.Version == decided.Version && !given.SamePlacement(decided) {
		return fmt.Errorf("the cluster file places groups differently from %s, so slots would be decided again: "+
			"restore the file; 'verdict node' changes the members, 'verdict home' the home rules, and only export and import can change the number of groups", source)
	}
	if was, is := decided.HomesOf(0), given.HomesOf(0); given.Version == decided.Version && was.ID() != is.ID() {
		return errors.New("the home rules or zones in the cluster file have been edited: restore the file, and use 'verdict home'")
	}
	return nil
}

// confirm reports whether a decided map can take the place of the file, even one that claims to be
// newer. A map from before this node joined cannot.
func (n *Node) confirm(decided *topology.Map) (bool, error) {
	if err := n.checkFile(decided, "the map that the cluster decided"); err != nil {
		return false, err
	}
	if self, ok := decided.Node(n.id); ok && self.Name != n.cfg.Name {
		return false, fmt.Errorf("the cluster file gives node %s the id of node %s: restore the file", n.cfg.Name, self.Name)
	} else if ok || decided.HasRemoved(n.cfg.Name) {
		return true, nil
	}
	if decided.Version >= n.cfg.Map.Version {
		return false, fmt.Errorf("the cluster file has a node %s with id %d, and the cluster has not: restore the file; 'verdict node add' adds a node", n.cfg.Name, n.id)
	}
	return false, nil
}

// AwaitsMap reports whether the node has found no map in its store, and has yet to start its replicas.
func (n *Node) AwaitsMap() bool { return n.gossip.awaited.Load() }

// askForMapEvery paces the questions of a node to which gossip has brought no map.
const askForMapEvery = time.Second

// awaitConfirmation returns once the node has a map that it believes, or is stopping.
func (n *Node) awaitConfirmation() error {
	if n.Unconfirmed() == nil {
		return nil
	}
	n.log.Info("the store has no map, so this node waits for another to send it")
	n.gossip.awaited.Store(true)
	close(n.gossip.asking)
	for {
		select {
		case <-time.After(askForMapEvery):
			// The version that names this node may be decided, and known to no node that is up.
			<-n.started
			if up := slices.DeleteFunc(slices.Clone(n.neighbours()), func(id uint32) bool { return !n.up(id) }); len(up) > 0 {
				n.askForMap(up[rand.N(len(up))])
			}
		case <-n.gossip.confirmed:
			return nil
		case err := <-n.gossip.refuted:
			return err
		case <-n.ctx.Done():
			return n.ctx.Err()
		}
	}
}

const topicMap = "map"

// answerMap tells whether this node's map is more than a file, whether a majority knew of no later version, and the map.
func (n *Node) answerMap([]byte) ([]byte, error) {
	if n.version() == 0 && !n.AwaitsMap() && n.replicas.host.Load() == nil {
		return nil, errors.New("its store is not open")
	}
	ctx, cancel := context.WithTimeout(n.ctx, rpcTimeout/2)
	defer cancel()
	decided := n.Unconfirmed() == nil
	layout, err := n.LatestMap(ctx)
	return wire.AppendString(wire.AppendBool(wire.AppendBool(nil, decided), decided && err == nil), string(layout.Marshal())), nil
}

// askForMap learns from another node what gossip would not bring.
func (n *Node) askForMap(id uint32) {
	r := wire.NewReader(n.rpc.AskAll(n.ctx, []uint32{id}, topicMap)[id])
	decided, latest, file := r.Bool(), r.Bool(), []byte(r.Text())
	if layout, err := topology.Parse(file); r.Finish() == nil && err == nil && (latest || decided && layout.Version > 0) {
		_ = n.learn(file) // a map that refutes the file stops the node
	}
}
