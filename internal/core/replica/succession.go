package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// While a seat changes hands. An heir's claim ends the old holder's vote before the heir can vote, and in between
// the seat's votes are on the old disk alone. A catch-up cannot simply do without that disk: it may hold the last
// copy of a decision, and with one reboot, or with several heirs at once, too few other seats are left.
//
// So the heir copies the old holder too, once that has flushed the claim and can vote no more. It has then inherited
// the old holder's last incarnation, and every catch-up counts its disk as it would have counted the old one.
//
// That is sound only if nothing has voted in the seat since that incarnation. Three things might have:
//
//   - another heir, to which an earlier map gave the seat;
//   - the old holder, if its disk was rolled back after the copy, and forgot the claim;
//   - the heir itself, if it has voted and its disk has forgotten.
//
// Each of the first two votes only in an incarnation that a majority flushed before it heard of this heir (fence.go).
// Every replica therefore remembers which incarnation the seat's present term replaced, and a catch-up takes the
// greatest that its sources remember. Enough sources for a catch-up include one of that majority, so if the greatest
// is the one inherited, no other has voted. For the third, the heir's disk has a standing of its own from the claim on.

// Succession is what a replica knows of the seats that have changed hands.
type Succession struct {
	// Former has, for each seat, the greatest incarnation known of a term before the present one. It is zero
	// if there is no telling, as when a source of the last catch-up did not know. Nothing is then inherited.
	Former [paxos.MaxSeats]Incarnation
	// Inherited is the incarnation whose disk an heir has copied to its end. Standing is the worse of that
	// disk's and the heir's own. Both are cleared when the heir joins.
	Inherited Incarnation
	Standing  Standing
}

// Inheriting reports whether the replica is taking its seat over, and has yet to vote.
func (r *Replica) Inheriting() bool { return r.heir && !r.header.Joined }

// Holder returns the node from which a seat is copied. That is its present holder, except in an
// heir's own seat after the claim: there it is the former one. A replica has nothing to copy from itself.
func (r *Replica) Holder(seat paxos.Seat) NodeID {
	if former := r.header.Succession.Former[seat].Holder; seat == r.header.Seat && r.Inheriting() && r.holdsSeat() && former != 0 {
		return former
	}
	return r.header.Epoch[seat].Holder
}

// Copies reports whether the replica pulls from the seat. It pulls from its own only between the claim and its first vote.
func (r *Replica) Copies(seat paxos.Seat) bool {
	return seat != r.header.Seat || r.holdsSeat() && r.Holder(seat) != r.self
}

// learn takes in the incarnations that another replica or the map knows of, and returns the seats that changed.
func (r *Replica) learn(other *Epoch) (changed paxos.Seats) {
	h := &r.header
	if h.Epoch == *other {
		return 0
	}
	was := h.Epoch
	changed = h.Epoch.merge(other)
	for seat := range was {
		if was[seat].Term < h.Epoch[seat].Term {
			h.Succession.Former[seat] = was[seat]
		}
	}
	if changed.Has(h.Seat) && r.holdsSeat() {
		r.doubtInheritance(Behind) // an earlier process here made that claim, and may have voted
	}
	return changed
}

// doubtInheritance lowers the standing of an heir's disk.
func (r *Replica) doubtInheritance(standing Standing) {
	if h := &r.header; h.Term > 0 && !h.Joined {
		h.Succession.Standing = max(h.Succession.Standing, standing)
	}
}

// takeBack makes a replica the heir of its own disk, when a seat that it was handing over returns to its node.
func (r *Replica) takeBack(saved *Header, evidence Standing) {
	if !saved.Joined || saved.Seat != r.header.Seat || saved.Epoch[saved.Seat] != r.incarnation() || saved.Term != r.incarnation().Term {
		r.doubtInheritance(Behind)
		return
	}
	r.header.Succession.Inherited = r.incarnation()
	r.doubtInheritance(max(saved.Standing, evidence))
	r.claim() // the old incarnation has stopped voting already, so there is nothing to wait for
}

// compareFormer takes in what a source of the present epoch remembers.
func (r *Replica) compareFormer(theirs *Succession) {
	for seat, other := range theirs.Former {
		if own := &r.header.Succession.Former[seat]; own.Holder != 0 && (other.Holder == 0 || own.Less(other)) {
			if paxos.Seat(seat) == r.header.Seat && own.Holder != other.Holder {
				r.sources[seat] = source{} // it was the wrong node's copy
			}
			*own, r.waiting.header = other, true
		}
	}
}

// inherit notes that the seat's former holder has been copied to its end.
func (r *Replica) inherit(m *Message) {
	last := m.Page.Succession.Former[m.Seat]
	if m.Page.Heir || last.Holder != m.From {
		return // it was not the last to hold the seat, or never came to vote in it
	}
	if last == r.header.Succession.Inherited {
		return // what has become of that disk since the first copy does not matter
	}
	r.header.Succession.Inherited = last
	if r.doubtInheritance(m.Page.Standing); !m.Page.Joined {
		r.doubtInheritance(Behind)
	}
}

// vouchForInheritance takes an operator's word for both disks, the heir's and the former holder's. Unlike other
// words it cannot wait to take effect: until a majority has flushed the claim, the former holder may yet vote again.
func (r *Replica) vouchForInheritance() bool {
	s := &r.header.Succession
	if standing, _ := s.Inheritance(r.header.Seat); standing != Unknown || r.tally().copied < paxos.Majority(r.size()) {
		return false
	}
	s.Standing = Current
	r.saveHeader()
	return true
}

// Inheritance returns the standing in which an heir, whose Succession this is, counts for its
// seat. It returns Behind and false while what was said there is on the former holder's disk alone.
func (s *Succession) Inheritance(seat paxos.Seat) (Standing, bool) {
	return inheritance(s.Former[seat], s.Inherited, s.Standing)
}

// heirStanding is Inheritance for a source, by all that this replica has heard of the seat's former holders.
func (r *Replica) heirStanding(seat paxos.Seat, s *source) (Standing, bool) {
	return inheritance(r.header.Succession.Former[seat], s.inherited, s.heirStanding)
}

func inheritance(former, inherited Incarnation, standing Standing) (Standing, bool) {
	switch {
	case standing == Behind:
		return Behind, true
	case inherited.Holder == 0 || inherited.Holder != former.Holder || inherited.Term != former.Term:
		return Behind, false
	case inherited != former:
		return Behind, true // the former holder has forgotten one of its own claims
	}
	return standing, true
}
