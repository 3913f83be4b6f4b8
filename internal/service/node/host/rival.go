package host

import (
	"maps"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// A read that meets a vote, or a round that is rejected, waits for that other round to finish.
// Over slow links that takes half of a call's time, and is in vain if the round was abandoned,
// as an outage leaves many. But a proposer asks every seat, and asks again until it is done.
// So a round that has not lately asked this replica is not at work, and gets only one more round trip.

// maxHastyTries get past an abandoned vote and an abandoned promise. Any more would be
// a duel with a proposer that cannot reach this replica.
const maxHastyTries = 2

// rivals are the other replicas' rounds that have lately asked this one: the highest for each undecided slot.
type rivals struct {
	rounds map[string]rival
	swept  time.Time
}

type rival struct {
	ballot paxos.Ballot
	node   uint32
	heard  time.Time
}

// lapsed reports whether the round has been silent for longer than a proposer waits to ask again.
func (r rival) lapsed(now time.Time) bool { return now.Sub(r.heard) > pace.Deadline }

func (rs *rivals) hear(m *replica.Message, now time.Time) {
	if now.Sub(rs.swept) > pace.Deadline {
		rs.swept = now
		maps.DeleteFunc(rs.rounds, func(_ string, r rival) bool { return r.lapsed(now) })
	}
	if !m.Ballot.Less(rs.rounds[m.Slot].ballot) {
		rs.rounds[m.Slot] = rival{m.Ballot, m.From, now}
	}
}

// noteRival takes in what a message shows of other replicas' rounds.
func (g *group) noteRival(m *replica.Message) {
	switch s := g.open[m.Slot]; m.Kind {
	case replica.Prepare, replica.Accept:
		g.rivals.hear(m, time.Now())
		if s != nil && s.hasty && g.rivalAtWork(m.Slot, s) {
			g.arm(m.Slot)
		}
	case replica.Decided:
		delete(g.rivals.rounds, m.Slot)
	case replica.HasVote:
		if s != nil && !g.hasVote(m.Slot) { // or else it is no news, and may answer an earlier read
			g.hastenIfAbandoned(m.Slot, s)
		}
	case replica.Reject:
		if s != nil && !m.Other.Less(s.rejectedFor) {
			s.rejectedFor = m.Other
			g.hastenIfAbandoned(m.Slot, s)
		}
	}
}

// rivalAtWork reports whether another replica's round is likely to decide the slot.
// One below the ballot for which this replica was rejected is as stuck as its own.
func (g *group) rivalAtWork(slot string, s *openSlot) bool {
	r, heard := g.rivals.rounds[slot]
	return heard && !r.lapsed(time.Now()) && g.node.Up(r.node) && !r.ballot.Less(s.rejectedFor)
}

// hastenIfAbandoned cuts short the wait for a round that nobody works on.
func (g *group) hastenIfAbandoned(slot string, s *openSlot) {
	if !s.hasty && s.tries < maxHastyTries && !g.rivalAtWork(slot, s) {
		s.hasty = true
		s.timer.Reset(s.wait.AsLongAgain(time.Now()))
	}
}

func (g *group) hasVote(slot string) bool {
	record, _ := g.replica.Record(slot)
	return record.HasVote()
}
