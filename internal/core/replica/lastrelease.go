package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// A page of release 0.2.0 lacks both things that doubts.go needs: the source's boot id, and the doubts of its pull. The
// caller supplies the first, since its link names the source's process. For the second, pulls to such a source number their
// doubts in the top byte of their boot id, which no id uses and which the page does repeat.

// lastRelease is what a replica keeps for the sources that run release 0.2.0.
type lastRelease struct {
	seats paxos.Seats
	// doubts are those of the latest pull to any of them, and number, from 1 to 255, stands for those.
	doubts Doubts
	number uint64
}

// label numbers the doubts of a pull, if the seat would drop them.
func (l *lastRelease) label(seat paxos.Seat, pull *PullRequest) {
	if !l.seats.Has(seat) {
		return
	}
	if pull.Doubts != l.doubts {
		l.doubts, l.number = pull.Doubts, l.number%255+1
	}
	pull.Boot += l.number * Tied
}

// restore returns a page with its pull as it was before label. Doubts that are no longer the latest stay empty.
func (l *lastRelease) restore(m *Message) *Message {
	l.seats &^= paxos.Seats(0).With(m.Seat)
	if m.Pull.Doubts != "" && m.Pull.Boot < Tied {
		return m
	}
	page := *m
	if page.Pull.Boot %= Tied; m.Pull.Doubts != "" {
		return &page
	}
	switch l.seats = l.seats.With(m.Seat); m.Pull.Boot / Tied {
	case 0:
		page.Pull.Doubts = NoDoubts // it counts only while there is no loss that it would have to follow
	case l.number:
		page.Pull.Doubts = l.doubts
	}
	return &page
}

// NameProcess makes up for the boot id that a page of release 0.2.0 lacks. The id must not be 0, and must stand for the
// process that made the page, or for a later one of its node.
func (m *Message) NameProcess(id uint64) {
	// Any other source votes, or is about to found the group.
	if m.Pull.Doubts == "" && (m.Page.Standing != Current || m.Page.Unpermitted) {
		m.Page.Unclaimed = id
	}
}
