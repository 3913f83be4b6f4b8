package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Why the old holder's disk may go once a move has finished. Say that c's seat passes to f, which votes when only a, b
// and c have its claim. If a and b then forget, they are a minority, but only c can tell them of f. And c is no member any
// more, so its disk may have been emptied. They would take c for a holder that has lost its disk, and go on without f's votes.
//
// So a new holder gives notice before it claims: it waits until a majority of the other seats have flushed that the seat
// was granted to it. That fences nobody. Every catch-up copies one of those that has not forgotten, and keeps the notice.
//
// A notice without a claim means either that f has yet to claim, or that all who knew have forgotten. Only f can tell which.
// So a catch-up that has no current majority, and finds the old holder's disk in doubt, waits for a message from f. If that
// bears the catch-up's own epoch, then f had not claimed when the epoch began.
//
// A group of three needs no notice. There, one disk in doubt never goes on beside an empty one, and two that are put back are a majority.

// givesNotice reports whether the replica has been granted a seat, and has yet to claim it.
func (r *Replica) givesNotice() bool {
	return r.reticent && !r.learner && r.incarnation().Term < r.header.Term && r.size() == paxos.MaxSeats
}

// lacksNotice reports whether a page's sender has yet to flush this replica's notice.
func (r *Replica) lacksNotice(m *Message) bool {
	return r.givesNotice() && m.Page.Succession.Granted[r.header.Seat].Term < r.header.Term
}

// keepNotice stores that a seat was granted, unless the replica knows more already.
func (r *Replica) keepNotice(seat paxos.Seat, granted Incarnation) {
	own := granted.Holder == r.self && granted.Term == r.header.Term
	if kept := &r.header.Succession.Granted[seat]; r.header.Epoch[seat].Term < granted.Term && kept.Less(granted) && !own {
		*kept = granted
		r.saveHeader()
	}
}

// hearNotice takes in what a pull says of a new holder.
func (r *Replica) hearNotice(m *Message) {
	r.keepNotice(m.Seat, Incarnation{Term: m.Pull.Granted, Holder: m.From})
	if !r.Voting() && m.Epoch == r.header.Epoch && m.From == r.header.Succession.Granted[m.Seat].Holder {
		r.sources[m.Seat].unclaimedBy = m.From
	}
}

// awaitedNewHolder returns the node that may have voted in a seat without any source's knowing, or 0.
func (r *Replica) awaitedNewHolder(seat paxos.Seat, s *source) NodeID {
	granted := r.header.Succession.Granted[seat]
	if granted.Term <= r.header.Epoch[seat].Term || granted.Lost() || granted.Holder == r.self {
		return 0
	}
	if granted.Holder == s.unclaimedBy || s.copied && s.joined && s.standing == Current {
		return 0
	}
	return granted.Holder
}
