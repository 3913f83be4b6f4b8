package node

import (
	"errors"
	"fmt"
	"time"
)

// hungDisk is longer than any flush whose votes a caller still waits for.
const hungDisk = 2 * time.Second

// Ready returns nil if every replica of the node votes and reaches a majority,
// and otherwise says what is wrong.
func (rs *Replicas) Ready() error {
	h := rs.host.Load()
	if h == nil {
		return errors.New("the store is not open")
	}
	if _, member := rs.node.Map().Node(rs.node.ID); !member {
		return errors.New("this node has been removed from the cluster; stop it for good")
	}
	if took := h.flusher.running(); took > hungDisk && !h.flusher.full.Load() {
		return fmt.Errorf("a flush of this node's disk has not ended in %v, so its votes do not count", took.Round(time.Second))
	}
	for _, s := range rs.Status().Replicas {
		if s.Trouble != "" && s.State != Retired && !rs.node.standsBy(s) {
			return fmt.Errorf("group %d: %s", s.Group, s.Trouble)
		}
	}
	return nil
}

// standsBy reports whether a replica is only making ready for a seat that another
// still holds, on a node that has work already. Such a node stays ready, or the
// removal of one node would take all its heirs out of a load balancer at once.
func (n *hostConfig) standsBy(s ReplicaStatus) bool {
	layout := n.Map()
	return s.Heir && len(layout.GroupsOf(n.ID)) > len(layout.Arrivals()[n.ID])
}
