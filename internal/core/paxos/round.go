package paxos

// Round is a proposer's state for one ballot. The zero Round is idle.
type Round struct {
	Ballot Ballot
	Phase  Phase
	// Acks holds the seats that have agreed to the current phase.
	Acks Seats
	// While preparing, Voted and Proposal are the highest vote reported so far.
	// While accepting, Proposal is the one sent out.
	Voted    Ballot
	Proposal Proposal
	// Rival is the highest round that an acceptor preferred to this ballot, or 0.
	Rival uint64
}

// Phase says which replies a Round is waiting for.
type Phase uint8

// The phases of a Round, in order.
const (
	Idle Phase = iota
	Preparing
	Accepting
)

// Prepare starts phase one of ballot b.
func Prepare(b Ballot) Round { return Round{Ballot: b, Phase: Preparing} }

// Skip starts ballot b in phase two. The caller must already know what phase one
// would show: that no lower ballot has chosen anything, or ever will.
func Skip(b Ballot, p Proposal) Round { return Round{Ballot: b, Phase: Accepting, Proposal: p} }

// Promised counts a promise for ballot b, which reported the given vote. It
// returns true once a majority has promised.
func (r *Round) Promised(from Seat, b, voted Ballot, p Proposal, size int) bool {
	if r.Phase != Preparing || r.Ballot != b {
		return false
	}
	if r.Voted.Less(voted) {
		r.Voted, r.Proposal = voted, p
	}
	r.Acks = r.Acks.With(from)
	return r.Acks.Len() >= Majority(size)
}

// Bound reports whether phase one found a vote. That vote may have been chosen,
// so the round may propose nothing else.
func (r *Round) Bound() bool { return !r.Voted.IsZero() }

// Accept starts phase two, with own as the proposal unless the round is Bound.
func (r *Round) Accept(own Proposal) {
	if !r.Bound() {
		r.Proposal = own
	}
	r.Phase, r.Acks, r.Voted = Accepting, 0, Ballot{}
}

// Accepted counts a vote for ballot b. It returns true once a majority has
// voted, which makes the round's Proposal chosen.
func (r *Round) Accepted(from Seat, b Ballot, size int) bool {
	if r.Phase != Accepting || r.Ballot != b {
		return false
	}
	r.Acks = r.Acks.With(from)
	return r.Acks.Len() >= Majority(size)
}

// Rejected notes that an acceptor refused ballot b, having promised a higher
// one. The round goes on, since the other acceptors may still be a majority.
func (r *Round) Rejected(b, promised Ballot) {
	if r.Phase != Idle && r.Ballot == b {
		r.Rival = max(r.Rival, promised.Round, 1)
	}
}

// Preempted reports whether any acceptor has refused the ballot.
func (r *Round) Preempted() bool { return r.Rival != 0 }
