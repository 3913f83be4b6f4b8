package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// A decision's value crosses each link once. When a home ballot has a majority, nearly every replica has its vote, or
// is about to get it. So the home sends a Mark, which says only that the ballot has chosen. A ballot has one proposal,
// and so a replica whose vote is of that very ballot knows the decision.
//
// A vote of another ballot shows nothing. Say that the home proposed x, lost its disk, and had y chosen in its next
// incarnation: a replica that missed the second request still has a vote for x. Such a replica, or one with no vote,
// answers the Mark with a Lack, and is sent the whole decision. If the home has died by then, repair brings the
// decision, or a read does.
//
// A ballot with a phase one is a sign of rivals or faults, so its decision goes out whole at once.

// announce tells every seat what a round has chosen. That includes this replica, which then answers those who wait (merge).
func (r *Replica) announce(slot string, q *question) {
	if q.round.Ballot.Round >= paxos.SealRound && q.round.Proposal == (paxos.Proposal{}) {
		r.announceVoid(slot, q)
		return
	}
	decided := r.message(Decided, slot)
	decided.Proposal = q.round.Proposal
	if !q.round.Ballot.IsHome() {
		r.broadcast(&decided)
		return
	}
	if !r.marksInRun(q) {
		mark := r.message(Mark, slot)
		mark.Ballot = q.round.Ballot
		r.sendToOthers(&mark)
	}
	decided.To = r.self
	r.send(&decided)
}

// takeMark turns this replica's vote into the decision, or else asks for the decision.
func (r *Replica) takeMark(m *Message) {
	if r.gone(m.Slot) {
		return
	}
	was, ok := r.record(m.Slot)
	switch {
	case !ok || was.Decided:
	case was.HasVote() && was.Voted == m.Ballot:
		now := paxos.Decision(was.Proposal)
		r.replace(m.Slot, &was, &now)
	default:
		lack := r.message(Lack, m.Slot)
		lack.To = m.From
		r.send(&lack)
	}
}
