package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// While a seat changes hands. A new holder's claim ends the old holder's vote before the new holder can vote, and in between
// the seat's votes are on the old disk alone. A catch-up cannot simply do without that disk: it may hold the last
// copy of a decision, and with one reboot, or with several new holders at once, too few other seats are left.
//
// So the new holder copies the old holder too, once that has flushed the claim and can vote no more. It has then inherited
// the old holder's last incarnation, and every catch-up counts its disk as it would have counted the old one.
// The old holder must first have met a majority, which may hold proof that its disk was put back: see introductions.go.
//
// That is sound only if nothing has voted in the seat since that incarnation. Three things might have:
//
//   - another new holder, to which an earlier map gave the seat;
//   - the old holder, if its disk was rolled back after the copy, and forgot the claim;
//   - the new holder itself, if it has voted on another machine, or its disk has forgotten.
//
// Each of the first two votes only in an incarnation that a majority flushed before it heard of this new holder (fence.go).
// Every replica therefore remembers which incarnation the seat's present term replaced, and a catch-up takes the
// greatest that its sources remember. Enough sources for a catch-up include one of that majority, so if the greatest
// is the one inherited, no other has voted. For the third, the new holder's disk has a standing of its own from the claim on.
// Two machines of one new holder cannot both count the same inheritance: their claims meet at the old holder (fence.go).
//
// The last holder may itself have lost the seat before it voted. Nothing is inherited from such a holder, since the
// seat's votes may be on the disk of the holder before it. A catch-up then needs a current majority of the other seats.
//
// No majority need have flushed the claim that an old holder makes after a reboot. So a vouch for its disk, or
// Config.Trusted there, takes effect only at the new holder, once a majority has flushed the new holder's claim.

// Succession is what a replica knows of the seats that have changed hands.
type Succession struct {
	// Former has, for each seat, the greatest incarnation known of a term before the present one. It is zero
	// if there is no telling, as when a source of the last catch-up did not know. Nothing is then inherited.
	Former [paxos.MaxSeats]Incarnation
	// Granted has the Term and Holder of each new holder that has given notice, until its claim is known: see notice.go.
	Granted [paxos.MaxSeats]Incarnation
	// Inherited is the incarnation whose disk a new holder has copied to its end. Standing is the worse of that
	// disk's and the new holder's own. Trusted is set if that disk was current, by evidence or by Config.Trusted there.
	// These are cleared when the new holder joins.
	Inherited Incarnation
	Standing  Standing
	Trusted   bool
}

// holders returns what is known of other holders, without any inheritance.
func (s *Succession) holders() Succession { return Succession{Former: s.Former, Granted: s.Granted} }

// Predecessor returns the node whose disk a new holder, whose Succession this is, has to copy after its claim, or 0.
func (s *Succession) Predecessor(seat paxos.Seat) NodeID { return s.Former[seat].Holder }

// Inheriting reports whether the replica is taking its seat over, and has yet to vote.
func (r *Replica) Inheriting() bool { return r.inheriting && !r.header.Joined }

// Holder returns the node from which a seat is copied. That is its present holder, except in a
// new holder's own seat after the claim: there it is the former one. A replica has nothing to copy from itself.
func (r *Replica) Holder(seat paxos.Seat) NodeID {
	if former := r.header.Succession.Predecessor(seat); seat == r.header.Seat && r.Inheriting() && r.holdsSeat() && former != 0 {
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
		if h.Succession.Granted[seat].Term <= h.Epoch[seat].Term {
			h.Succession.Granted[seat] = Incarnation{}
		}
	}
	if own := r.incarnation(); changed.Has(h.Seat) && own.Holder == r.self && own.Term >= h.Term && (own.Term > 0 || own.Count > 0) {
		// This node has held the seat without this disk, and may have voted: rule 3 of fence.go.
		h.Standing = Behind
		r.doubtInheritance(Behind)
	}
	return changed
}

// doubtInheritance lowers the standing of a new holder's disk.
func (r *Replica) doubtInheritance(standing Standing) {
	if h := &r.header; h.Term > 0 && !h.Joined {
		h.Succession.Standing = max(h.Succession.Standing, standing)
	}
}

// Learned reports whether a learner has copied a majority of current disks, none of them in the seat that it is to take.
func (r *Replica) Learned() bool {
	return r.learner && !r.holdsSeat() && r.tally().current.Len() >= paxos.Majority(r.size())
}

// Grant tells a learner that the seat is its own for good. It claims the seat as soon as it has Learned, and given any notice.
func (r *Replica) Grant() {
	if r.reticent && r.learner && !r.holdsSeat() {
		r.sources = [paxos.MaxSeats]source{} // none has had the notice
	}
	learned := r.Learned()
	if r.learner = false; learned {
		r.claim()
	}
}

// compareFormer takes in what a source of the present epoch remembers.
func (r *Replica) compareFormer(theirs *Succession) {
	s, was := &r.header.Succession, r.header.Succession
	for seat := range s.Former {
		s.Former[seat] = lastHolder(was.Former[seat], theirs.Former[seat])
	}
	if own := r.header.Seat; s.Predecessor(own) != was.Predecessor(own) {
		r.sources[own] = source{} // it was the wrong node's copy
	}
	r.waiting.header = r.waiting.header || *s != was
}

// lastHolder merges what two replicas remember of a seat's former holder.
func lastHolder(former, other Incarnation) Incarnation {
	if former.Holder == 0 || other.Holder == 0 {
		return Incarnation{}
	}
	if former.Less(other) {
		former, other = other, former
	}
	return former.over(other)
}

// inherit notes that the seat's former holder has been copied to its end.
func (r *Replica) inherit(m *Message) {
	last := m.Page.Succession.Former[m.Seat]
	if m.Page.Inheriting || last.Holder != m.From {
		return // it was not the last to hold the seat, or never came to vote in it
	}
	if last == r.header.Succession.Inherited {
		return // what has become of that disk since the first copy does not matter
	}
	r.header.Succession.Inherited, r.header.Succession.Trusted = last, m.Page.Standing == Current || m.Page.Trusted
	r.header.Unwitnessed = m.Page.Unwitnessed
	if r.doubtInheritance(m.Page.Standing); !m.Page.Joined {
		r.doubtInheritance(Behind)
	}
}

// outlasts reports whether a page is from a former holder that has lost its disk since this new holder inherited it. The
// claims of the disk that it has now would only spoil the inheritance. If it has voted in one, a majority has that claim too.
func (r *Replica) outlasts(m *Message) bool {
	standing, _ := r.header.Succession.Inheritance(r.header.Seat)
	return m.Seat == r.header.Seat && standing != Behind && (!m.Page.Joined || m.Page.Standing == Behind)
}

// inheritOwnDisk is inherit for a node that was itself the seat's last holder, as far as it knows. The seat has moved on
// to it from a node whose claim, if any, it has not heard. This start has ended its old vote, so it claims at once, unless
// it is a learner (see Grant). A disk that is not the one that voted claims too, or it would speak in the other disk's incarnation.
func (r *Replica) inheritOwnDisk(saved *Header, evidence Standing) {
	last, s := r.incarnation(), &r.header.Succession
	if !saved.Joined || saved.Seat != r.header.Seat || saved.Term != last.Term || saved.Epoch[saved.Seat] != last {
		r.doubtInheritance(Behind)
	} else {
		s.Inherited, s.Trusted = last, true // one vouch covers both, since they are one disk
		r.doubtInheritance(max(saved.Standing, evidence))
	}
	if !r.learner {
		r.claim()
	}
}

// vouchForInheritance takes an operator's vouch for both disks, the new holder's and the former holder's. Unlike other
// words it cannot wait to take effect: until a majority has flushed the claim, the former holder may yet vote again.
func (r *Replica) vouchForInheritance() bool {
	s := &r.header.Succession
	if standing, _ := s.Inheritance(r.header.Seat); standing != Unknown || r.tally().known < paxos.Majority(r.size()) {
		return false
	}
	if !r.exposesSnapshots() {
		return false
	}
	s.Standing = Current
	r.saveHeader()
	return true
}

// heedTrust vouches for an inheritance if the operator trusts every disk that it rests on.
func (r *Replica) heedTrust() {
	if s := &r.header.Succession; r.trusted && s.Trusted && r.Inheriting() && r.holdsSeat() {
		r.vouchForInheritance()
	}
}

// Inheritance returns the standing in which a new holder, whose Succession this is, counts for its
// seat. It returns Behind and false while what was said there is on the former holder's disk alone.
func (s *Succession) Inheritance(seat paxos.Seat) (Standing, bool) {
	return s.inheritance(seat, s.Inherited, s.Standing)
}

// inheritedStanding is Inheritance for a source, by all that this replica has heard of the seat's former holders.
func (r *Replica) inheritedStanding(seat paxos.Seat, s *source) (Standing, bool) {
	return r.header.Succession.inheritance(seat, s.inherited, s.inheritedStanding)
}

func (s *Succession) inheritance(seat paxos.Seat, inherited Incarnation, standing Standing) (Standing, bool) {
	switch former := s.Former[seat]; {
	case standing == Behind:
		return Behind, true
	case !inherited.sharesTerm(former):
		return Behind, false
	case inherited != former:
		return Behind, true // a former holder has forgotten one of its own claims
	}
	return standing, true
}
