package host

import "github.com/verdict-project/verdict/internal/service/node/turn"

// A vote's reply waits for its flush, and a higher ballot that comes meanwhile takes its
// place. That undoes a round that was nearly over, for one that needs two phases more, and
// the slower the disks, the more callers ask a second replica. So a new ballot yields to
// the vote until its flush has ended. To the protocol that is a message that was delayed.

// castingVote reports whether the slot has a vote that is not flushed yet.
func (g *group) castingVote(slot string) bool {
	newest, _ := g.replica.Record(slot)
	if !newest.HasVote() {
		return false
	}
	flushed, _ := g.memory.Record(slot)
	return flushed.Voted != newest.Voted
}

// yield puts an event off until a flush has ended. The group must be entered.
func (g *group) yield(t *turn.Turn, event func(*turn.Turn)) {
	g.yielded = append(g.yielded, event)
	t.NeedFlush(g.host.flusher) // a vote that was copied is in no hurry by itself
}

// resume runs the events that have yielded, which may do so again.
func (g *group) resume(t *turn.Turn) {
	events := g.yielded
	g.yielded = nil
	for _, event := range events {
		event(t)
	}
}
