package replica

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// serve answers a Prepare, an Accept, a Query or a Lack.
func (r *Replica) serve(m *Message) {
	if !r.Voting() {
		return
	}
	stage := r.markers.Stage(m.Slot)
	if stage == seal.Retired {
		gone := r.message(Gone, m.Slot)
		gone.To = m.From
		r.send(&gone)
		return
	}
	was, ok := r.record(m.Slot)
	if !ok {
		return
	}
	reply := r.message(Decided, m.Slot)
	reply.To = m.From
	switch {
	case was.Decided:
		reply.Proposal, reply.Dispute = was.Proposal, was.Dispute
	case was.IsVoid():
		reply.Kind = Void
	case m.Kind == Lack:
		return // a crash has lost the decision since the Mark was sent
	case m.Kind == Query:
		reply.Kind, reply.Query = NoVote, m.Query
		if was.HasVote() || stage == seal.Sealed {
			reply.Kind = HasVote
		}
	case r.superseded(m.Ballot):
		reply.Kind, reply.Ballot, reply.Other = Reject, m.Ballot, was.Promised
	case m.Ballot.Less(r.floor()):
		reply.Kind, reply.Ballot, reply.Other = Reject, m.Ballot, r.floor()
	case stage != seal.Open && m.Ballot.Round < paxos.SealRound:
		reply.Kind, reply.Ballot, reply.Other = Reject, m.Ballot, paxos.SealBallot()
	case m.Ballot.Round == paxos.SealRound && votedVoid(&was, stage):
		reply.Kind, reply.Ballot = Accepted, m.Ballot
	default:
		now := vote(&was, m, &reply)
		r.write(m.Slot, &was, &now)
		if stage == seal.Sealed && reply.Kind == Promise && reply.Other.Round < paxos.SealRound {
			reply.Other, reply.Proposal = paxos.SealBallot(), paxos.Proposal{} // the marker is the later vote
		}
	}
	r.send(&reply)
}

// vote fills in the reply to a Prepare or an Accept, and returns the record
// that the reply rests on.
func vote(was *paxos.Record, m, reply *Message) paxos.Record {
	var now paxos.Record
	var agreed bool
	if m.Kind == Prepare {
		now, agreed = was.Prepare(m.Ballot)
	} else {
		now, agreed = was.Accept(m.Ballot, m.Proposal)
	}
	reply.Ballot = m.Ballot
	switch {
	case !agreed:
		reply.Kind, reply.Other = Reject, was.Promised
	case m.Kind == Prepare:
		reply.Kind, reply.Other, reply.Proposal = Promise, was.Voted, was.Proposal
	default:
		reply.Kind = Accepted
	}
	return now
}

// merge adds what another replica holds for a slot, or a decision. Nothing
// waits for that write: if it is lost, it can be learned again.
func (r *Replica) merge(slot string, other paxos.Record) bool {
	if r.gone(slot) {
		return true
	}
	was, ok := r.record(slot)
	if !ok {
		return false
	}
	now := was.Merge(other)
	r.replace(slot, &was, &now)
	return true
}

// replace writes a record that may hold a decision, and acts on that.
func (r *Replica) replace(slot string, was, now *paxos.Record) {
	r.write(slot, was, now)
	if now.Dispute != was.Dispute {
		r.announceDispute(slot, *now)
	}
	if now.Decided && !was.Decided && !now.Conflicted() {
		r.effects.Learned = append(r.effects.Learned, Entry{slot, *now})
		r.close(slot, Chosen, now.Proposal)
	} else if now.IsVoid() {
		r.close(slot, r.voidOutcome(slot), paxos.Proposal{})
	}
}
