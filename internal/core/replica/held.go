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
	case Prepare, Promise, Reject, Decided, Query, NoVote, HasVote, Pull, Page:
	}
	return m.Kind
}

// hold keeps a copy of m until the stage is flushed.
func (s *stage) hold(m *Message) {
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
