package model

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// owesProgress reports whether the connected nodes are a majority in the sense of
// the promise. Any others may refuse for as long as they are alone.
func (g *group) owesProgress(connected []*node, everyMachine bool) bool {
	if slices.ContainsFunc(connected, func(n *node) bool { return knownAsLost(nodeID(n.id), connected) }) {
		return false // a lost machine is no part of a majority, and another calm leaves it out
	}
	whole := g.DiskLosses+g.Spares+g.Copies == 0
	if g.Forming && whole && len(connected) == g.Replicas {
		return true
	}
	if g.Move && !g.Forming && whole && g.Lost == 0 && everyMachine && !slices.ContainsFunc(connected, func(n *node) bool { return n.isOrphan(connected) }) {
		return true // with every machine up and every disk whole, a change of members must end
	}
	if g.Steps && g.Crossing && whole && g.Reboots+g.Lost == 0 && lacksOneOldHolder(connected) {
		return true // its seat is granted out of turn, if need be
	}
	if g.Crossing && !slices.ContainsFunc(connected, func(n *node) bool { return n.knowsAnotherOf(connected) }) {
		return false // two new holders that have not heard of each other are not yet a group
	}
	voters, parked, intact, seats := 0, 0, 0, paxos.Seats(0)
	unwitnessed := 0 // of the intact
	for _, n := range connected {
		header := n.replica.Header()
		seats |= n.lostSeats() &^ movedSeats(connected)
		if !n.replica.Retired() && !n.replica.Inheriting() && !slices.ContainsFunc(connected, n.isSucceededIn) {
			seats = seats.With(header.Seat)
		}
		if n.replica.Inheriting() && header.Epoch[header.Seat].Term == header.Term && !slices.ContainsFunc(connected, n.givesWayTo) &&
			knownAsLost(header.Succession.Predecessor(header.Seat), connected) {
			seats = seats.With(header.Seat) // it inherits nothing, and nobody waits for that
		} else if standing := n.inheritance(connected); standing != replica.Behind {
			seats = seats.With(header.Seat)
			if intact++; standing == replica.Current {
				voters++
			} else if slices.ContainsFunc(connected, func(o *node) bool { return o.replica.Header().Seat == header.Seat && o.replica.Header().Unwitnessed }) {
				unwitnessed++
			}
		}
		if !header.Joined || header.Standing == replica.Behind || n.replica.Retired() || slices.ContainsFunc(connected, n.givesWayTo) {
			continue
		}
		unwitnessed += once(header.Unwitnessed)
		if intact++; n.replica.Voting() {
			voters++
		} else if n.replica.SeeksWitnesses() {
			parked++
		}
	}
	if intact > paxos.Majority(g.Replicas) {
		voters += parked // each has three witnesses
	}
	if g.Vouches || g.Trusted {
		if voters = intact; seats.Len() < g.Replicas-1 {
			voters -= unwitnessed // rule 4 of replica/parking.go
		}
	}
	// Without an operator, it takes every seat after a reboot, and one intact disk more, to outvote the rollbacks.
	return voters >= paxos.Majority(g.Replicas) || intact > paxos.Majority(g.Replicas) && seats.Len() == g.Replicas && !missesNewHolder(connected)
}

// missesNewHolder reports whether a node that has given notice is away. It may have voted, so it is waited for like a seat.
func missesNewHolder(connected []*node) bool {
	for _, n := range connected {
		for seat, granted := range n.replica.Header().Succession.Granted {
			settles := func(o *node) bool {
				h := o.replica.Header()
				return nodeID(o.id) == granted.Holder || h.Epoch[seat].Term >= granted.Term || h.Succession.Granted[seat].Lost() || int(h.Seat) == seat && o.replica.Voting()
			}
			if !slices.ContainsFunc(connected, settles) {
				return true
			}
		}
	}
	return false
}

// lacksOneOldHolder reports whether the nodes are all but one of the two whose seats move.
func lacksOneOldHolder(nodes []*node) bool {
	return len(nodes) > 1 && len(nodes) == nodes[0].group.nodes()-1 && nodes[1].id > 1
}

// movedSeats returns the seats that any of the nodes knows to have a new holder, which is not lost.
func movedSeats(nodes []*node) (seats paxos.Seats) {
	for _, n := range nodes {
		for seat, incarnation := range n.replica.Header().Epoch {
			if incarnation.Term > 0 && !incarnation.Lost() {
				seats = seats.With(paxos.Seat(seat))
			}
		}
	}
	return seats
}

// knowsAnotherOf reports whether n copies a seat from any of the given nodes.
func (n *node) knowsAnotherOf(nodes []*node) bool {
	return slices.ContainsFunc(nodes, func(other *node) bool {
		return other != n && n.replica.Holder(other.replica.Header().Seat) == nodeID(other.id)
	})
}

// givesWayTo reports whether other is to take n's seat, or knows that n's incarnation has ended or ties with its other machine's.
func (n *node) givesWayTo(other *node) bool {
	own, theirs := n.replica.Header(), other.replica.Header()
	claim, known := own.Epoch[own.Seat], theirs.Epoch[own.Seat]
	ties := n.spared && claim.Term == known.Term && claim.Count == known.Count && !sameClaim(claim, known)
	return own.Seat == theirs.Seat && own.Term < theirs.Term || isBelow(claim, known) || ties
}

// isSucceededIn reports whether other knows that n's seat has passed on.
func (n *node) isSucceededIn(other *node) bool {
	own := n.replica.Header()
	return own.Term < other.replica.Header().Epoch[own.Seat].Term
}

// isOrphan reports whether n's seat may have no disk to inherit, although none was lost. Either a map has dropped the
// old holder before the new one voted, which a cluster does not do. Or the seat has moved on from a new holder that had not
// finished, which then counts as a lost disk.
func (n *node) isOrphan(all []*node) bool {
	if n.group.Steps {
		return n.edition.seat.Skipped.Node != 0
	}
	own := n.replica.Header()
	follows := func(other *node) bool { h := other.replica.Header(); return h.Seat == own.Seat && h.Term > own.Term }
	return n.settled || !own.Joined && slices.ContainsFunc(all, follows)
}

// isLeftBehind reports whether n's seat has passed on, and too few of the holders that it knows are connected to make
// a majority. It may never hear of its successor, and its node refuses every request for lack of links.
func (n *node) isLeftBehind(connected []*node) bool {
	away := n.disconnected()
	if own := n.replica.Header(); own.Epoch[own.Seat].Holder == nodeID(n.id) {
		away &^= paxos.Seats(0).With(own.Seat) // a former holder is no part of a majority
	}
	return away.Len() > n.group.Replicas/2 && slices.ContainsFunc(connected, n.isSucceededIn)
}

// inheritance returns the standing in which n will count for a seat that it has claimed: that of what it has
// inherited, or can inherit from the connected. It is Behind for any other node, and where another new holder or a spare machine may have voted.
func (n *node) inheritance(connected []*node) replica.Standing {
	own := n.replica.Header()
	if !n.replica.Inheriting() || own.Epoch[own.Seat].Term != own.Term || n.group.Redirect || n.group.Back || n.group.Spares > 0 || n.returned || slices.ContainsFunc(connected, n.givesWayTo) {
		return replica.Behind
	}
	standing, inherited := own.Succession.Inheritance(own.Seat)
	for _, other := range connected {
		theirs := other.replica.Header()
		if theirs.Succession.Former[own.Seat].Holder == 0 && theirs.Epoch[own.Seat].Term > 0 {
			return replica.Behind // there is no telling who held the seat
		}
		if inherited && other.outdates(own.Seat, own.Succession.Inherited) {
			return replica.Behind
		}
		if other.id == int(own.Seat) && !inherited && theirs.Joined {
			standing = max(own.Succession.Standing, theirs.Standing)
		}
	}
	return standing
}

// outdates reports whether n can tell of a claim that the old holder has made on another disk than the one inherited.
// With the seats that are away, it may have voted in that claim.
func (n *node) outdates(seat paxos.Seat, inherited replica.Incarnation) bool {
	h := n.replica.Header()
	rivals := func(l replica.Incarnation) bool {
		return l.Term == inherited.Term && l.Count >= inherited.Count && !sameClaim(l, inherited)
	}
	return rivals(h.Epoch[seat]) || rivals(h.Succession.Former[seat]) && (nodeID(n.id) != inherited.Holder || h.Joined && h.Standing != replica.Behind)
}
