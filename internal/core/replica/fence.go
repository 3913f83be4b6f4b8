package replica

import (
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Why a fence is enough. Let a seat claim a new life, and then copy from a
// majority of the group that has flushed the claim. Any quorum that counts a
// reply of the old life shares another seat with that majority. If that seat
// replied before it saw the claim, its promise or vote is in the copy. If it
// replied after, its reply carries the claim, and the old life's is struck out.
//
// That takes a claim greater than every life that has voted. So a replica votes
// only in a life that a majority has flushed, or in a renewal of such a life.

// life returns the greatest life known in this replica's seat.
func (r *Replica) life() Life { return r.header.Epoch[r.header.Seat] }

// holdsSeat is false before this node takes a seat over, and after it has lost it.
func (r *Replica) holdsSeat() bool { return r.life().Term == r.header.Term }

// claimed reports whether this very process began the seat's present life.
func (r *Replica) claimed() bool { return r.holdsSeat() && (r.life().Boot == r.boot || r.renewed) }

// Retired reports whether the seat has passed on to another holder.
func (r *Replica) Retired() bool { return r.life().Term > r.header.Term }

// fenced reports whether m's sender was not the present life of its seat.
func (r *Replica) fenced(m *Message) bool {
	life := r.header.Epoch[m.Seat]
	return m.Epoch[m.Seat] != life || m.From != life.Holder
}

// claim begins a new life in this replica's seat.
func (r *Replica) claim() {
	life := Life{Term: r.header.Term, Holder: r.self, Count: 1, Boot: r.boot}
	if r.holdsSeat() {
		life.Count = r.life().Count + 1
	}
	r.header.Epoch[r.header.Seat] = life
	r.epochChanged(paxos.Seats(0).With(r.header.Seat))
}

// renew begins a new life for a replica that has forgotten nothing, and so goes on
// voting before anyone else knows of that life. It is the least life above the
// present one: a claim that fences the one therefore fences the other too.
func (r *Replica) renew() {
	r.header.Epoch[r.header.Seat].Boot++
	r.epochChanged(paxos.Seats(0).With(r.header.Seat))
	r.renewed = true
}

// adopt takes in the lives that another replica knows of.
func (r *Replica) adopt(other *Epoch) {
	changed := r.header.Epoch.merge(other)
	if changed == 0 {
		return
	}
	r.epochChanged(changed)
	if !changed.Has(r.header.Seat) {
		return
	}
	// Either the seat is another's, or this node has lived a life that its disk
	// does not remember: a claim is flushed before anyone hears of it.
	for _, slot := range slices.Sorted(maps.Keys(r.questions)) {
		r.close(slot, Refused, paxos.Proposal{})
	}
	if r.holdsSeat() {
		r.header.Standing = Behind
		r.claim()
	}
}

// epochChanged strikes out the replies of the seats whose life has ended.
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
