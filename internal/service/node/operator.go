package node

import "time"

// Vouch takes an operator's word that this node's disk is current, where
// nothing else shows it. It returns the number of replicas that were in doubt.
func (n *Node) Vouch() int {
	count := n.eachGroup(func(g *group) bool { return g.replica.Vouch() })
	n.log.Warn("an operator vouched for the disk", "replicas", count)
	return count
}

// AcceptLoss lets this node's replicas vote once they have copied all that can
// still be reached, though that may not be all that was decided. It returns the
// number of replicas that were waiting.
func (n *Node) AcceptLoss() int {
	count := n.eachGroup(func(g *group) bool {
		if g.replica.Voting() || g.replica.Retired() {
			return false
		}
		g.copying.lossAccepted = time.Now()
		return true
	})
	n.log.Warn("an operator accepted the loss of what cannot be copied", "replicas", count)
	return count
}

// eachGroup enters each group in turn, and counts those for which f is true.
func (n *Node) eachGroup(f func(*group) bool) (count int) {
	t := n.begin()
	defer t.end()
	for _, g := range n.groups() {
		if g.enter() {
			if f(g) {
				count++
			}
			g.leave(t)
		}
	}
	return count
}
