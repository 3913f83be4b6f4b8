package peer

import "time"

// Echoed reports whether a frame has gone to the node and back on the present connection.
func (n *Network) Echoed(node uint32) bool {
	r := n.find(node)
	if r == nil {
		return false
	}
	l := r.links[Urgent]
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn != nil && l.conn.pulse.proven != 0
}

// Probed reports whether a probe to the node is unanswered. Unlike Suspects, it sends none.
func (n *Network) Probed(node uint32) bool { return n.find(node).detector.probed.Load() != 0 }

// EvictAfter closes the links that would be idle after a further while, and returns how many nodes are left.
func (n *Network) EvictAfter(while time.Duration) int {
	for _, r := range n.all() {
		r.used.Add(-int64(while))
	}
	n.evict(n.all(), mostOnDemand())
	return len(n.all())
}
