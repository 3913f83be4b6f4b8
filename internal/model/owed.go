package model

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// owesProgress reports whether the connected nodes are a majority in the sense of
// the promise. Any others may refuse for as long as they are alone.
func (g *group) owesProgress(connected []*node) bool {
	if g.Forming && g.DiskLosses == 0 && len(connected) == g.Replicas {
		return true
	}
	voters, intact, seats := 0, 0, paxos.Seats(0)
	for _, n := range connected {
		header := n.replica.Header()
		if !n.replica.Retired() && header.Epoch[header.Seat].Holder == nodeID(n.id) {
			seats = seats.With(header.Seat)
		}
		if !header.Joined || header.Standing == replica.Behind || n.replica.Retired() || slices.ContainsFunc(connected, n.givesWayTo) {
			continue
		}
		if intact++; n.replica.Voting() {
			voters++
		}
	}
	if g.Vouches || g.AcceptLoss {
		voters = intact
	}
	// Without an operator, it takes every seat after a reboot, and one intact disk more, to outvote the rollbacks.
	return voters >= paxos.Majority(g.Replicas) || intact > paxos.Majority(g.Replicas) && seats.Len() == g.Replicas
}

// givesWayTo reports whether other is to take n's seat, or knows that n's incarnation has ended.
func (n *node) givesWayTo(other *node) bool {
	own, theirs := n.replica.Header(), other.replica.Header()
	return own.Seat == theirs.Seat && own.Term < theirs.Term || isBelow(own.Epoch[own.Seat], theirs.Epoch[own.Seat])
}
