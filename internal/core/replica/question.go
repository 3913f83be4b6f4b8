package replica

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// RequestID names a proposal or a read. The caller never uses one twice in a boot.
type RequestID uint64

// Outcome is how a request ended.
type Outcome uint8

const (
	// Won: the slot decided this very proposal.
	Won Outcome = iota + 1
	// Lost: the slot decided another proposal.
	Lost
	// Chosen: the slot that was read is decided.
	Chosen
	// Undecided: nobody had been told a decision when the read began.
	Undecided
	// Refused: this replica does not vote, so ask another. A proposal that it
	// had taken on before may still win.
	Refused
	// Conflict: the slot was decided more than once, and waits for an operator.
	Conflict
	// Unclear: the slot decided this value, but nothing shows whether it decided this proposal: see winner.go.
	Unclear
	// Sealed: the slot was never decided, and never will be.
	Sealed
	// Retired: it is no longer known whether the slot was decided, or how.
	Retired
)

func (o Outcome) String() string {
	return [...]string{"invalid", "won", "lost", "chosen", "undecided", "refused", "conflict", "unclear", "sealed", "retired"}[o]
}

// Answer ends a request.
type Answer struct {
	Request  RequestID
	Outcome  Outcome
	Decision paxos.Proposal // for Won, Lost and Chosen
}

// question holds the requests that wait at this replica for one slot. They share one round, so competing proposals
// that reach the same replica do not preempt each other.
type question struct {
	proposers []proposer
	readers   []reader
	// voteSeen is set once a reader has met a vote that may have been chosen.
	voteSeen bool
	round    paxos.Round
	// inRun is set while the round is that of a run, and has asked nobody by a single message.
	inRun *RunSlot
	// record is the slot's newest, so that no reply and no timeout depends on a read of the disk.
	record paxos.Record
}

// Open reports whether any request waits for the slot.
func (r *Replica) Open(slot string) bool {
	return r.questions.Get(slot) != nil || r.asksInRun(slot) >= 0
}

// Knows reports whether the replica would answer for the slot at once.
func (r *Replica) Knows(slot string) bool {
	if !r.Voting() {
		return false
	}
	if r.gone(slot) {
		return true
	}
	record, _ := r.record(slot)
	return record.Decided || record.IsVoid()
}

// Cancel forgets a request without answering it. A proposal may still win.
func (r *Replica) Cancel(id RequestID, slot string) {
	q := r.question(slot)
	if q == nil {
		return
	}
	q.proposers = slices.DeleteFunc(q.proposers, func(p proposer) bool { return p.id == id })
	q.readers = slices.DeleteFunc(q.readers, func(rd reader) bool { return rd.id == id })
	if len(q.proposers)+len(q.readers) == 0 {
		r.questions.Delete(slot)
	}
}

// NeedsBallot reports whether Timeout would begin a new ballot for the slot.
func (r *Replica) NeedsBallot(slot string) bool {
	q := r.questions.Get(slot)
	return q != nil && (q.round.Phase == paxos.Idle || q.round.Preempted()) && (len(q.proposers) > 0 || q.voteSeen)
}

// Timeout tells the replica that a slot has stayed open for too long. It asks again, or else tries a higher ballot.
// It also asks those who have replied, since only they may know of a seat's new holder or of the decision.
func (r *Replica) Timeout(slot string) {
	q := r.question(slot)
	if q == nil {
		return
	}
	r.effects.Timers = append(r.effects.Timers, slot)
	switch {
	case q.round.Phase != paxos.Idle && !q.round.Preempted():
		r.solicit(slot, q)
	case len(q.proposers) > 0 || q.voteSeen:
		if record, ok := r.record(slot); ok {
			r.prepare(slot, q, record)
		}
	}
	r.queryAgain(slot, q)
}

// admit returns the slot's record if this replica may answer from its own state,
// and otherwise ends the request with Refused, Conflict, Sealed or Retired.
func (r *Replica) admit(id RequestID, slot string) (record paxos.Record, ok bool) {
	if r.gone(slot) {
		r.answer(id, Retired, paxos.Proposal{})
		return record, false
	}
	if r.Voting() {
		record, ok = r.record(slot)
	}
	if !ok {
		r.answer(id, Refused, paxos.Proposal{})
	} else if record.Conflicted() {
		r.answer(id, Conflict, paxos.Proposal{})
		return record, false
	} else if record.IsVoid() {
		r.answer(id, r.voidOutcome(slot), paxos.Proposal{})
		return record, false
	}
	return record, ok
}

func (r *Replica) open(slot string, record *paxos.Record) *question {
	r.LeaveRun(slot)
	if q := r.questions.Get(slot); q != nil {
		return q
	}
	return r.newQuestion(slot, record)
}

func (r *Replica) newQuestion(slot string, record *paxos.Record) *question {
	both := new(struct { // so that the usual question is one allocation, and one piece of memory
		question
		first [1]proposer
	})
	q := &both.question
	q.proposers, q.readers, q.record = both.first[:0], []reader{}, *record
	r.questions.Add(slot, q)
	r.effects.Timers = append(r.effects.Timers, slot)
	return q
}

// close answers all who wait for the slot, with Chosen, Refused, Conflict, Sealed or Retired.
func (r *Replica) close(slot string, outcome Outcome, decision paxos.Proposal) {
	q := r.question(slot)
	if q == nil {
		return
	}
	r.questions.Delete(slot)
	for _, p := range q.proposers {
		if outcome == Chosen {
			r.answer(p.id, p.outcome(decision), decision)
		} else {
			r.answer(p.id, outcome, decision)
		}
	}
	for _, rd := range q.readers {
		r.answer(rd.id, outcome, decision)
	}
}

func (r *Replica) answer(id RequestID, outcome Outcome, decision paxos.Proposal) {
	r.effects.Answers = append(r.effects.Answers, Answer{id, outcome, decision})
}

// count hands an acceptor's reply to the round or the read that asked for it.
func (r *Replica) count(m *Message) {
	if r.countsInRun(m) {
		return
	}
	q := r.question(m.Slot)
	if q == nil || r.fenced(m) {
		return
	}
	switch m.Kind {
	case Promise:
		r.promised(q, m)
	case Accepted:
		r.accepted(q, m)
	case Reject:
		q.round.Rejected(m.Ballot, m.Other)
	case NoVote, HasVote:
		r.queried(q, m)
	case Prepare, Accept, Decided, Query, Pull, Page, Mark, Lack, Void, Gone:
	}
}
