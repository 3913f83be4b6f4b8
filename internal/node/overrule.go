package node

import (
	"slices"
	"strconv"

	"github.com/verdict-project/verdict/internal/core/paxos"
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

// acceptedLoss is an operator's word that a replica may go on with what is left.
type acceptedLoss struct {
	without []string // the nodes that the operator was told it may do without
}

func (l *acceptedLoss) omits(node string) bool { return !slices.Contains(l.without, node) }

// AcceptLoss lets this node's replicas vote once they have copied every other replica to its end anew,
// though that may not be all that was decided. They do without only the named nodes, and only while
// no replica reaches those. Status.OutOfReach says whom to name. It returns the number of replicas
// that were waiting. An heir whose old holder is up is not among them: the group can go on with that.
func (rs *Replicas) AcceptLoss(without []string) int {
	count := rs.eachGroup(func(g *group) bool {
		if g.replica.Voting() || g.replica.Retired() || g.oldHolderUp() {
			return false
		}
		if l := g.copying.loss; l == nil || !slices.Equal(l.without, without) { // a repeated command must not hold the copy back
			g.copying.loss = &acceptedLoss{without}
			g.replica.Recopy()
		}
		return true
	})
	rs.node.Log.Warn("an operator accepted the loss of what cannot be copied", "replicas", count, "without", without)
	return count
}

// applyAcceptedLoss passes the operator's word on to the replica, once damaged files have given what they can.
func (g *group) applyAcceptedLoss() {
	if g.replica.Voting() {
		g.copying.loss = nil
	}
	if g.copying.loss == nil || !g.host.salvaged.Load() {
		return
	}
	var named paxos.Seats
	for seat := range paxos.Seat(paxos.MaxSeats) {
		if !g.copying.loss.omits(g.holderName(seat)) {
			named = named.With(seat)
		}
	}
	g.replica.AcceptLoss(named)
}

// oldHolderUp reports whether the replica is an heir, and the node that it is to take the seat from is in reach.
func (g *group) oldHolderUp() bool {
	header := g.replica.Header()
	holder := header.Epoch[header.Seat].Holder
	return holder != g.node.ID && g.node.Up(holder)
}

// holderName returns the name of a seat's holder, or its id if this node's map is too old to name it.
func (g *group) holderName(seat paxos.Seat) string {
	id := g.replica.Header().Epoch[seat].Holder
	if holder, known := g.node.Map().Node(id); known {
		return holder.Name
	}
	return "#" + strconv.Itoa(int(id))
}

// eachGroup enters each group in turn, and counts those for which f is true.
func (rs *Replicas) eachGroup(f func(*group) bool) (count int) {
	out := rs.node.Outbox.Begin()
	defer out.End()
	for _, g := range rs.host.Load().all() {
		if g.enter() {
			if f(g) {
				count++
			}
			g.leave(out)
		}
	}
	return count
}
