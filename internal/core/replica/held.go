package replica

import (
	"cmp"
	"slices"
	"strings"
)

// Of the messages that wait for a flush, a stage holds only the latest on each topic (see compareTopics), sorted
// by topic. Dropping the others is safe because any message may be lost. So retransmissions and duelling proposers
// cannot pile up messages behind a slow disk. And what a replica holds does not depend on the order of arrival,
// which spares the model checker most of its local states.
//
// Nearly all that wait are votes, and the write that a vote waits for says all that its message would. So only the
// vote's receiver is noted beside that write, and the messages of a whole batch are made when its flush ends.

// compareTopics returns 0 if the later of two messages makes the other pointless.
// A slot's promises and votes are one topic, whomever they are for: the ballot of
// an earlier one has been overtaken, and its proposer will hear the decision.
func compareTopics(a, b *Message) int {
	order := cmp.Or(strings.Compare(a.Slot, b.Slot), cmp.Compare(a.topic(), b.topic()))
	if order != 0 || a.topic() == Promise {
		return order
	}
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Query.Request, b.Query.Request))
}

// topic treats the messages of phase two as those of phase one.
func (m *Message) topic() Kind {
	switch m.Kind {
	case Accept:
		return Prepare
	case Accepted:
		return Promise
	case Prepare, Promise, Reject, Decided, Query, NoVote, HasVote, Pull, Page, Mark, Lack, Void, Gone:
	}
	return m.Kind
}

// hold keeps m back until the stage is flushed.
func (s *stage) hold(m *Message) {
	if i := s.writes.voteFor.Find(m.Slot); i >= 0 && m.topic() == Promise && s.writes.list[i].Now.Voted == m.Ballot {
		if m.Kind == Accepted {
			s.dropMessage(m.Slot)
			s.writes.tellVote(i, m.To)
		}
		if *s.writes.voteFor.At(i) != 0 {
			return
		}
	}
	s.holdMessage(m)
}

func (s *stage) holdMessage(m *Message) {
	kept := *m // m itself must not escape, or every message would be on the heap
	i, found := slices.BinarySearchFunc(s.held, &kept, compareTopics)
	if !found {
		s.held = slices.Insert(s.held, i, &kept)
	} else if old := s.held[i]; old.Kind != Accepted || m.Kind != Promise || old.Ballot != m.Ballot {
		s.held[i] = &kept // unless m, a promise for a late Prepare, would replace the same ballot's vote
	}
}

// dropReply forgets the promise or vote for a slot that is now decided.
func (s *stage) dropReply(slot string) {
	if s.dropMessage(slot); s.writes.votes == 0 {
		return
	}
	if i := s.writes.voteFor.Find(slot); i >= 0 {
		s.writes.tellVote(i, 0)
	}
}

func (s *stage) dropMessage(slot string) {
	if len(s.held) == 0 {
		return
	}
	i, found := slices.BinarySearchFunc(s.held, slot, func(m *Message, slot string) int {
		return cmp.Or(strings.Compare(m.Slot, slot), cmp.Compare(m.topic(), Promise))
	})
	if found {
		s.held = slices.Delete(s.held, i, i+1)
	}
	if len(s.held) == 0 {
		s.held = nil // as in a new stage
	}
}

// takeVote fills in the vote that waits for a write, which then waits no more. It reports whether there was one.
func (w *writes) takeVote(i int, vote *Message) bool {
	if vote.To = *w.voteFor.At(i); vote.To == 0 {
		return false
	}
	vote.Slot, vote.Ballot = w.list[i].Slot, w.list[i].Now.Voted
	w.tellVote(i, 0)
	return true
}

// releaseVotes sends the votes of the batch whose flush has ended.
func (r *Replica) releaseVotes() {
	batch := &r.flushing.writes
	if batch.votes == 0 {
		return
	}
	vote := r.message(Accepted, "")
	for i := 0; batch.votes > 0; i++ {
		if batch.takeVote(i, &vote) {
			r.release(&vote)
		}
	}
}

// spellOutVotes makes messages of the votes that wait, when the epoch has changed. Each must bear the epoch in which it
// was cast, or the vote of an incarnation that has been fenced would pass for that of the next.
func (r *Replica) spellOutVotes() {
	vote := r.message(Accepted, "")
	vote.Epoch, r.votedIn = r.votedIn, r.header.Epoch
	for _, s := range [...]*stage{&r.flushing, &r.waiting} {
		for i := range s.writes.list {
			if s.writes.takeVote(i, &vote) {
				s.holdMessage(&vote)
			}
		}
	}
}
