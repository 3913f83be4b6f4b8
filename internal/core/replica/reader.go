package replica

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// A read writes nothing if it can help it. Whatever a client was told before
// the read began has votes on a majority, so a majority without votes, asked
// after the read began, shows the slot undecided.
//
// If the read meets a vote, the slot may or may not be decided. Usually the round that cast it is about to end,
// and the read is answered by its Decided message. Failing that, Timeout runs a round to finish it.
//
// Under a seal, even a half-done one, a read runs the round that a proposal would. So it does not call a slot undecided that nobody can win.

// reader is a read that waits, with the seats that have told it "no vote".
type reader struct {
	id      RequestID
	noVotes paxos.Seats
}

// Read asks for the slot's decision. The answer is Chosen, Undecided, Refused, Conflict, Sealed or Retired.
func (r *Replica) Read(id RequestID, slot string) {
	record, ok := r.admit(id, slot)
	if !ok {
		return
	}
	if record.Decided {
		r.answer(id, Chosen, record.Proposal)
		return
	}
	q := r.open(slot, &record)
	q.readers = append(q.readers, reader{id: id})
	if stage := r.markers.Stage(slot); stage == seal.Sealed || stage == seal.Closed && !record.HasVote() {
		if q.voteSeen = true; q.round.Phase == paxos.Idle {
			r.prepare(slot, q, record) // no proposer is about to finish what the marker has begun
		}
		return
	}
	if record.HasVote() {
		q.voteSeen = true // most others will have it too, so asking is no use yet
		return
	}
	r.query(slot, id)
}

func (r *Replica) query(slot string, id RequestID) {
	m := r.message(Query, slot)
	m.Query = QueryID{Boot: r.boot, Request: id}
	r.broadcast(&m)
}

func (r *Replica) queryAgain(slot string, q *question) {
	if q.round.Ballot.Round >= paxos.SealRound {
		return // a sweep needs the round's final answer, and Undecided would end the round
	}
	// This replica's own reply may end a read, and so change q.readers.
	for _, rd := range slices.Clone(q.readers) {
		r.query(slot, rd.id)
	}
}

// queried counts a reply to a query, and with a majority of "no vote" ends the read.
func (r *Replica) queried(q *question, m *Message) {
	i := slices.IndexFunc(q.readers, func(rd reader) bool { return m.Query == QueryID{r.boot, rd.id} })
	if i < 0 {
		return
	}
	if m.Kind == HasVote {
		q.voteSeen = true
		return
	}
	rd := &q.readers[i]
	rd.noVotes = rd.noVotes.With(m.Seat)
	if rd.noVotes.Len() >= paxos.Majority(r.size()) {
		r.answer(rd.id, Undecided, paxos.Proposal{})
		r.Cancel(rd.id, m.Slot)
	}
}
