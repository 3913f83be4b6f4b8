package host

import (
	"time"
)

// Overruled is what an operator is told after Vouch or AcceptLoss.
type Overruled struct {
	Replicas int `json:"replicas"` // how many were waiting for it
}

// Vouch takes an operator's word that this node's disk is current, where
// nothing else shows it. It returns the number of replicas that were in doubt.
func (rs *Replicas) Vouch() int {
	count := rs.eachGroup(func(g *group) bool { return g.replica.Vouch() })
	rs.node.Log.Warn("an operator vouched for the disk", "replicas", count)
	return count
}

// AcceptLoss lets this node's replicas vote once they have copied all that can
// still be reached, though that may not be all that was decided. It returns the
// number of replicas that were waiting. An heir whose forerunner is up is not among them.
func (rs *Replicas) AcceptLoss() int {
	count := rs.eachGroup(func(g *group) bool {
		if g.replica.Voting() || g.replica.Retired() || g.forerunnerUp() {
			return false
		}
		g.copying.lossAccepted = time.Now()
		return true
	})
	rs.node.Log.Warn("an operator accepted the loss of what cannot be copied", "replicas", count)
	return count
}

// forerunnerUp reports whether the replica is an heir, and the node that it is to take the
// seat from is in reach. To accept a loss here would fence that node without copying it,
// and it may have the last vote for a decision. Nor is there a need: the group can go on with it.
func (g *group) forerunnerUp() bool {
	seat := g.node.Map().Groups[g.id][g.replica.Header().Seat]
	return g.heir() && seat.Moving() && seat.From != g.node.ID && g.node.Up(seat.From)
}

// eachGroup enters each group in turn, and counts those for which f is true.
func (rs *Replicas) eachGroup(f func(*group) bool) (count int) {
	t := rs.node.Outbox.Begin()
	defer t.End()
	for _, g := range rs.host.Load().all() {
		if g.enter() {
			if f(g) {
				count++
			}
			g.leave(t)
		}
	}
	return count
}
