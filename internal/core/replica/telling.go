package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// When a replica that has just started may tell the decisions on its disk. Data of disk format 4 may have a decision
// that an operator withdrew (paxos/conflict.go), and this disk may have missed that because another machine had taken
// its seat. A decision was withdrawn only once that machine's claim was on a majority of the seats. So the epochs of any
// majority of voters include the claim, and end this replica's vote. A catch-up that has ended has seen such a majority.
//
// Nothing withdraws a decision any more, so the checker has no run in which this rule matters. Its state is kept
// apart from Replica, where it would multiply the states of every search.

// VotersMet holds the seats whose holders have shown one replica their epochs, as voters, since it started.
type VotersMet struct{ seats paxos.Seats }

// Meet notes a message that r has just received.
func (v *VotersMet) Meet(r *Replica, m *Message) {
	// A node that has lost its seat knows nothing of later claims, so two such nodes must not count for each other.
	if !v.seats.Has(m.Seat) && int(m.Seat) < r.size() && !r.fenced(m) && sentByVoter(m) {
		v.seats = v.seats.With(m.Seat)
	}
}

// MayTell reports whether r may tell the decisions that it knows.
func (v *VotersMet) MayTell(r *Replica) bool {
	return r.fresh || !r.CatchingUp() || v.seats.With(r.header.Seat).Len() >= paxos.Majority(r.size())
}

// sentByVoter reports whether a message shows that its sender took itself for a voter.
func sentByVoter(m *Message) bool {
	switch m.Kind {
	case Page:
		return m.Page.Joined && m.Page.Standing == Current
	case Prepare, Accept, Promise, Accepted:
		return true
	case Reject, Decided, Query, NoVote, HasVote, Pull, Mark, Lack, Void, Gone:
	}
	return false
}
