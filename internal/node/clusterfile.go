package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// How far a node believes its cluster file. An edited map sends decided slots to groups or seats that have never
// heard of them, and one with a raised version would spread to every node.
//
// An edit of a founding file changes its fingerprint, so the other nodes refuse this one. An edit of a later file
// breaks its checksum. A later file with no checksum only says whom to ask: until the node has a map from its own
// store or from another node, it starts no replica, takes no request, stores no map, and gives its version as 0.

var errUnconfirmed = errors.New("this node's cluster file has no checksum, and no other node has yet sent the map that the cluster decided; " +
	"start or reconnect the others, or get the file again with 'verdict node map'")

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

// confirm reports whether a decided map can take the place of an unchecked file, even a file that claims to be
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

// adviseChecksumAfter lets the others refute a file, before the log gives the line with which it would be believed.
const adviseChecksumAfter = 30 * time.Second

// awaitConfirmation returns once the node has a map that it believes, or is stopping.
func (n *Node) awaitConfirmation() error {
	if n.Unconfirmed() == nil {
		return nil
	}
	n.log.Warn("the cluster file has no checksum, so this node waits for another to send the map")
	close(n.gossip.asking)
	for alone := time.After(adviseChecksumAfter); ; {
		select {
		case <-alone:
			n.log.Warn("no node has sent the map. Only if every node has lost its disk, and the cluster file is certainly as it was printed, "+
				"add this line to it", "line", n.cfg.Map.ChecksumLine())
		case <-n.gossip.confirmed:
			return nil
		case err := <-n.gossip.refuted:
			return err
		case <-n.ctx.Done():
			return n.ctx.Err()
		}
	}
}
