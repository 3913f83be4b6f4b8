package replica

import (
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Why a fence is enough. Let a seat claim a new incarnation, and then copy from a
// majority of the group that has flushed the claim. Any quorum that counts a
// reply of the old incarnation shares another seat with that majority. If that seat
// replied before it saw the claim, its promise or vote is in the copy. If it
// replied after, its reply carries the claim, and the old incarnation's is struck out.
//
// That takes a claim greater than every incarnation that has voted. So a replica votes
// only in an incarnation that a majority has flushed, or in a renewal of such an incarnation.

// incarnation returns the greatest incarnation known in this replica's seat.
func (r *Replica) incarnation() Incarnation { return r.header.Epoch[r.header.Seat] }

// holdsSeat is false before this node takes a seat over, and after it has lost it.
func (r *Replica) holdsSeat() bool { return r.incarnation().Term == r.header.Term }

// claimed reports whether this very process began the seat's present incarnation.
func (r *Replica) claimed() bool {
	return r.holdsSeat() && (r.incarnation().Boot == r.boot || r.renewed)
}

// Retired reports whether the seat has passed on to another holder.
func (r *Replica) Retired() bool { return r.incarnation().Term > r.header.Term }

// fenced reports whether m's sender was not the present incarnation of its seat.
func (r *Replica) fenced(m *Message) bool {
	incarnation := r.header.Epoch[m.Seat]
	return m.Epoch[m.Seat] != incarnation || m.From != incarnation.Holder
}

// claim begins a new incarnation in this replica's seat.
func (r *Replica) claim() {
	incarnation := Incarnation{Term: r.header.Term, Holder: r.self, Count: 1, Boot: r.boot}
	if r.holdsSeat() {
		incarnation.Count = r.incarnation().Count + 1
	} else {
		r.header.Succession.endTerm(r.header.Seat, r.incarnation())
	}
	r.header.Epoch[r.header.Seat] = incarnation
	r.epochChanged(paxos.Seats(0).With(r.header.Seat))
}

// renew begins a new incarnation for a replica that has forgotten nothing, and so may go on voting before any
// other knows of the change. The new incarnation is the least that is greater than the present one, so any later
// claim that fences the present one also fences the new one.
func (r *Replica) renew() {
	r.header.Epoch[r.header.Seat].Boot++
	r.epochChanged(paxos.Seats(0).With(r.header.Seat))
	r.renewed = true
}

// adopt takes in the incarnations that another replica knows of.
func (r *Replica) adopt(other *Epoch) {
	changed := r.learn(other)
	if changed == 0 {
		return
	}
	r.epochChanged(changed)
	if !changed.Has(r.header.Seat) {
		return
	}
	// Another replica knows of a later incarnation in this seat. Either the seat has passed to another node, or
	// this node claimed that incarnation and its disk has forgotten: a claim is flushed before anyone hears of it.
	for _, slot := range slices.Sorted(maps.Keys(r.questions)) {
		r.close(slot, Refused, paxos.Proposal{})
	}
	if r.holdsSeat() {
		r.header.Standing = Behind
		r.claim()
	}
}

// epochChanged strikes out the replies of the seats whose incarnation has ended.
func (r *Replica) epochChanged(seats paxos.Seats) {
	for _, q := range r.questions {
		q.round.Acks &^= seats
		for i := range q.readers {
			q.readers[i].noVotes &^= seats
		}
	}
	if seats.Has(r.header.Seat) {
		r.fresh, r.renewed = false, false
	}
	r.sources = [paxos.MaxSeats]source{}
	r.saveHeader()
}
