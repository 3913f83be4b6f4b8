package paxos

// Proposal is what a slot decides. The key is part of it, so that two clients
// who propose the same value do not both win.
type Proposal struct {
	// Owner is the identity that chose Key. It is empty for a proposal that was made without TLS.
	Owner string
	Key   string
	Value string
	// At is when a node first saw the proposal, in Unix milliseconds by that
	// node's clock. It is carried along for people to read; no rule looks at it.
	At      uint64
	Format4 Format4
}

// Same reports whether p and other are one proposal, perhaps made at two times.
func (p Proposal) Same(other Proposal) bool {
	return p.Owner == other.Owner && p.Key == other.Key && p.Value == other.Value
}

// Record is an acceptor's whole state for one slot. The zero Record is a slot
// that it has never heard of.
//
// Records only grow: the promise and the vote's ballot rise, until the decided
// record replaces both. Decided records are equal on every replica, unless
// safety has failed: see conflict.go.
type Record struct {
	Promised Ballot
	Voted    Ballot
	Proposal Proposal // the vote, or the decision
	Decided  bool
	Dispute  Dispute
}

// Decision returns the record of a slot that decided p.
func Decision(p Proposal) Record { return Record{Proposal: p, Decided: true} }

// HasVote reports whether the undecided record r holds a vote.
func (r Record) HasVote() bool { return !r.Voted.IsZero() }

// Prepare is phase one at the undecided record r. It returns the record that
// must be durable before the promise is sent, or false for a rejection.
func (r Record) Prepare(b Ballot) (Record, bool) {
	if b.Less(r.Promised) {
		return r, false
	}
	r.Promised = b
	return r, true
}

// Accept is phase two at the undecided record r, with results as for Prepare.
func (r Record) Accept(b Ballot, p Proposal) (Record, bool) {
	if b.Less(r.Promised) {
		return r, false
	}
	return Record{Promised: b, Voted: b, Proposal: p}, true
}

// Merge returns the least record that holds all that r and other hold.
//
// Taking over another acceptor's vote is safe because a vote on record only
// ever constrains phase one: nothing is chosen by counting records, only by
// counting replies to an accept.
func (r Record) Merge(other Record) Record {
	switch {
	case r.Decided && other.Decided && r != other:
		return recordOf(append(r.disputed(), other.disputed()...))
	case r.Decided:
		return r
	case other.Decided:
		return other
	case r.IsVoid() || other.IsVoid():
		return Void()
	}
	if r.Promised.Less(other.Promised) {
		r.Promised = other.Promised
	}
	if r.Voted.Less(other.Voted) {
		r.Voted, r.Proposal = other.Voted, other.Proposal
	}
	return r
}
