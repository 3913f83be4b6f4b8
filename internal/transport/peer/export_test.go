package peer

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
