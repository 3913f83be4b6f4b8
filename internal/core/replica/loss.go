package replica

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Going on after a majority of the disks is lost. An operator's word lets a replica vote once it has copied
// whatever is left. Slots that only the lost disks knew may then be decided again, but nothing may be lost that a
// replica in reach holds when the word is given, on its disk or in damaged files. So:
//
//   - no copy counts that ended before the word, since its source may have been given its real disk since;
//   - no copy counts until its source has read its own damaged files;
//   - an heir must claim its seat first, since nobody copies from it before that, and it may have voted under a forgotten claim;
//   - an heir's copy does not count until it has copied the former holder, unless that is out of its reach and was named;
//   - nor does it count while the heir has not heard of a former holder that this replica knows of;
//   - a seat is left out only if the operator named its holder, and it is gone (catchup.go).

// acceptedLoss is an operator's word, from when it is given until the replica votes.
type acceptedLoss struct {
	given bool
	// without has the holder of each seat that the operator named, and formers its former holder.
	without, formers [paxos.MaxSeats]NodeID
	// raised is set once the word has begun a generation, which is no earlier than dated: see generation.go.
	raised bool
	dated  uint32
}

// AcceptLoss takes an operator's word that what a majority of seats hold, of whatever standing, is all that is
// left. The present holders of the named seats may be left out, and the former holders of those in formers.
// The word takes effect in Settle.
func (r *Replica) AcceptLoss(named, formers paxos.Seats) {
	loss := acceptedLoss{given: true, raised: r.loss.raised, dated: r.loss.dated}
	for seat := range paxos.Seat(r.size()) {
		if named.Has(seat) {
			loss.without[seat] = r.Holder(seat)
		}
		if formers.Has(seat) && seat != r.header.Seat {
			loss.formers[seat] = r.header.Succession.Former[seat].Holder
		}
	}
	if r.Voting() || r.Retired() || r.loss == loss { // a repeated word must not hold the copy back
		return
	}
	// Only pages of the new epoch count. Without a claim, the copy that counts is still to come.
	if r.loss = loss; r.claimed() {
		r.claim()
	}
}

// Accepting reports whether an accepted loss only has to be waited for. It is false once that cannot
// take effect, because a node is gone that was not named, or because too few are left.
func (r *Replica) Accepting() bool {
	if !r.loss.given || r.Retired() {
		return false
	}
	_, gone := r.Missing()
	for seat := range paxos.Seat(r.size()) {
		if gone.Has(seat) && r.loss.without[seat] != r.Holder(seat) {
			return false
		}
		s, former := &r.sources[seat], r.header.Succession.Former[seat].Holder
		copied := r.header.Succession.predecessor(seat, s.passed).Holder == s.inherited.Holder
		if s.orphan && !copied && former != r.loss.without[seat] && former != r.loss.formers[seat] {
			return false
		}
	}
	if r.holdsSeat() {
		gone &^= paxos.Seats(0).With(r.header.Seat) // this replica stands in for the former holder
	}
	return r.size()-gone.Len() >= paxos.Majority(r.size())
}

// mayGoOnAfterLoss reports whether an accepted loss can take effect now.
func (r *Replica) mayGoOnAfterLoss() bool {
	missing, gone := r.Missing()
	return r.Accepting() && missing == gone && r.Unclaimed() == 0 && !r.unsalvaged && r.tally().copied >= paxos.Majority(r.size())
}

// SetHeirs tells the replica, for each seat that has a new holder, in reach or not, the term that the map gives that holder.
func (r *Replica) SetHeirs(terms [paxos.MaxSeats]uint32) { r.heirs = terms }

// Unclaimed returns the seats whose heirs an accepted loss waits for. Those that have yet to claim do not wait for each other.
func (r *Replica) Unclaimed() (seats paxos.Seats) {
	for seat, term := range r.heirs {
		if r.holdsSeat() && term > r.header.Epoch[seat].Term {
			seats = seats.With(paxos.Seat(seat))
		}
	}
	return seats
}

// isCalledToClaim reports whether another replica's accepted loss waits for this heir's claim. As before
// any first claim, the others are copied first: one may know that this node has held the seat already.
func (r *Replica) isCalledToClaim() bool {
	missing, gone := r.Missing()
	called := slices.ContainsFunc(r.sources[:], func(s source) bool { return s.accepting })
	if !r.unreachable.Has(r.header.Seat) {
		gone = gone.With(r.header.Seat) // the present holder is in reach, and will be copied after the claim
	}
	return called && !r.holdsSeat() && !r.Retired() && missing&^gone == 0
}

// lacksFormer reports whether an heir has yet to copy a former holder that is in reach.
func (r *Replica) lacksFormer() bool {
	missing, gone := r.Missing()
	return r.holdsSeat() && (missing &^ gone).Has(r.header.Seat)
}

// doubtHeir has an accepted loss copy a seat's heir again, if that was copied when less was known of the former holders.
// An heir that has not heard of the last one lacks its records, and cannot say so.
func (r *Replica) doubtHeir(seat paxos.Seat, known *Succession) {
	if s := &r.sources[seat]; r.loss.given && s.heir && s.copied && seat != r.header.Seat {
		last := r.header.Succession.predecessor(seat, s.passed).Holder
		s.unsalvaged = s.unsalvaged || last != 0 && last != known.predecessor(seat, s.passed).Holder
	}
}

// Salvage merges records that were read from damaged files. Like a page from a
// source that is behind, they add to what is known and prove nothing.
func (r *Replica) Salvage(entries []Entry) {
	for _, entry := range entries {
		r.merge(entry.Slot, entry.Record)
	}
}

// EndSalvage says that the damaged files have given all that they can.
func (r *Replica) EndSalvage() {
	if r.unsalvaged {
		r.unsalvaged = false
		r.saveHeader() // a page that says so must show the salvaged records, and so wait for their flush
	}
}
