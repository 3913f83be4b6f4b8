package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// proposer is a request that waits for its slot to be decided.
type proposer struct {
	id       RequestID
	proposal paxos.Proposal
	security Security
}

func (p proposer) outcome(decision paxos.Proposal) Outcome {
	return Judge(p.proposal, decision, p.security)
}

// Propose is ProposeUnder for a caller to whom TLS makes no difference, because no proposal has an owner.
func (r *Replica) Propose(id RequestID, slot string, p paxos.Proposal) {
	r.ProposeUnder(WithTLS, id, slot, p)
}

// ProposeUnder asks that the slot decide p. The answer is one that Judge gives, or else Refused, Conflict,
// Sealed or Retired.
func (r *Replica) ProposeUnder(security Security, id RequestID, slot string, p paxos.Proposal) {
	security = r.informed(security)
	record, ok := r.admit(id, slot)
	if !ok {
		return
	}
	request := proposer{id, p, security}
	if record.Decided {
		r.answer(id, request.outcome(record.Proposal), record.Proposal)
		return
	}
	q := r.open(slot, &record)
	q.proposers = append(q.proposers, request)
	switch ballot, isHome := r.homeBallot(slot); {
	case q.round.Phase != paxos.Idle:
	case r.prepareClosed(slot, q, record):
	case isHome && record == paxos.Record{} && r.header.Floor == 0:
		r.begin(slot, q, record, paxos.Skip(ballot, p))
	default:
		r.prepare(slot, q, record)
	}
}

// prepare starts a round above all that this replica has seen.
func (r *Replica) prepare(slot string, q *question, record paxos.Record) {
	if r.prepareClosed(slot, q, record) {
		return
	}
	r.begin(slot, q, record, paxos.Prepare(paxos.Ballot{
		Round: max(record.Promised.Round, q.round.Rival, r.floor().Round) + 1,
		Seat:  r.header.Seat,
		Boot:  r.boot,
	}))
}

// begin enters the ballot in this replica's own record before anything is sent,
// so that it cannot be made again even if the round is cancelled at once.
func (r *Replica) begin(slot string, q *question, record paxos.Record, round paxos.Round) {
	promised, _ := record.Prepare(round.Ballot)
	r.write(slot, &record, &promised)
	q.round = round
	r.effects.Ballots++
	r.solicit(slot, q)
}

// solicit asks every seat to agree to the round's phase.
func (r *Replica) solicit(slot string, q *question) {
	q.inRun = nil
	m := r.message(Prepare, slot)
	m.Ballot = q.round.Ballot
	if q.round.Phase == paxos.Accepting {
		m.Kind, m.Proposal = Accept, q.round.Proposal
	}
	r.broadcast(&m)
}

// promised counts a promise, and with a majority goes on to ask for votes.
func (r *Replica) promised(q *question, m *Message) {
	if !q.round.Promised(m.Seat, m.Ballot, m.Other, m.Proposal, r.size()) {
		return
	}
	if q.round.Ballot.Round > paxos.SealRound {
		q.round.Accept(paxos.Proposal{}) // no client's proposal is new in such a ballot: see sealing.go
		r.solicit(m.Slot, q)
		return
	}
	var own paxos.Proposal
	if len(q.proposers) > 0 {
		own = q.proposers[0].proposal
	} else if !q.round.Bound() {
		// Only reads wait, and they have nothing to propose. This majority reported no vote, so the vote that they
		// met was not chosen, and a new query can now find a majority without votes.
		q.round, q.voteSeen = paxos.Round{}, false
		r.queryAgain(m.Slot, q)
		return
	}
	q.round.Accept(own)
	r.solicit(m.Slot, q)
}

// accepted counts a vote, and with a majority announces the decision.
func (r *Replica) accepted(q *question, m *Message) {
	if q.round.Accepted(m.Seat, m.Ballot, r.size()) {
		r.announce(m.Slot, q)
	}
}
