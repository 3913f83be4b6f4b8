package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Why the sources of a catch-up must have heard from each other. Only the node that holds a stamp can disprove a disk with it
// (package stamps), and it does so before any of its messages reaches a replica there. Say that a, b and c are put back, and d and e hold proof
// against all three. Node a meets d, and is behind. If a now counted b, c, d and e as four disks that may be current, it would end its
// catch-up, and vote with d and e, before b and c had heard from either.
//
// So a replica notes the seats that it has met: those from which it has had a message of its present epoch. Its pages name the others.
// That epoch holds the claim of the replica that copies, so not even a snapshot of memory from before the claim can have met anybody in it.
//
//   - A majority of current disks ends a catch-up only if each of them has met the others.
//   - TryEndCatchUp counts only the disks that have met every seat that was copied.
//
// A source that has not is asked again, and told whom to meet. It sends those seats a pull whose page it drops.
//
// A former holder needs a rule of its own. Its disk goes on counting under the new holder's name (succession.go), which no stamp disproves,
// and the new holder may have no stamp of it. So it is inherited only once it has met a majority of the seats, its own included, in an
// epoch that holds the new holder's claim. Those could have made a quorum with it, had it kept the seat. It counts only the ones whose
// pages show a whole disk, since an emptied one has lost its proof. No catch-up waits in vain for that, since each needs as many whole disks.
// The inheritance is stored, so the meeting need not be repeated when the epoch changes, or the former holder has gone.

// meet takes note of a message whose epoch has been adopted.
func (r *Replica) meet(m *Message) {
	if r.Retired() && (m.Kind != Page || m.Page.worth() == Behind) {
		return
	}
	if r.stamped && !r.met.Has(m.Seat) && m.Epoch == r.header.Epoch && m.From == m.Epoch[m.Seat].Holder && !r.countsForNothing() {
		r.met = r.met.With(m.Seat)
	}
}

// unmet returns the other seats that could still disprove this replica's disk, if that counts for anything.
func (r *Replica) unmet() paxos.Seats {
	if !r.stamped || r.countsForNothing() {
		return 0
	}
	return (1<<r.size() - 1) &^ r.met.With(r.header.Seat)
}

// leavesMajority reports whether a replica that has yet to meet these seats has met a majority.
func (r *Replica) leavesMajority(unmet paxos.Seats) bool {
	return r.size()-unmet.Len() >= paxos.Majority(r.size())
}

// introduce asks for a message from the seats that a pull's sender needs this replica to meet.
func (r *Replica) introduce(pull *Message) {
	seats := pull.Pull.Meet
	if r.Retired() {
		if pull.Seat != r.header.Seat || r.leavesMajority(r.unmet()) {
			return
		}
		seats = r.unmet()
	}
	for seat := range paxos.Seat(r.size()) {
		if (seats & r.unmet()).Has(seat) {
			m := r.message(Pull, "")
			m.To, m.Pull = r.Holder(seat), PullRequest{Probe: true, Doubts: NoDoubts, Markers: r.markers.Digest()}
			r.send(&m)
		}
	}
}

// Introduces reports whether a page answers such a pull, and so says nothing but that its sender is there.
func (m *Message) Introduces() bool { return m.Pull.Boot == 0 }

// toMeet returns the copied seats that a source has yet to meet, if this copy is to earn the replica its vote. Nobody waits for a disk
// that is empty, or was declared lost.
func (r *Replica) toMeet(source paxos.Seat) (seats paxos.Seats) {
	s := &r.sources[source]
	if s.unmet == 0 || !s.copied || source == r.header.Seat || r.Voting() || !r.claimed() {
		return 0
	}
	if standing, joined := r.standingOf(source, s); !joined || standing == Behind {
		return 0 // it counts for nothing anyway
	}
	for seat := range paxos.Seat(r.size()) {
		if other := &r.sources[seat]; seat != r.header.Seat && other.copied && !other.lost && !r.header.Epoch[seat].Lost() {
			seats = seats.With(seat)
		}
	}
	return seats & s.unmet
}

// strangers returns the sources that have yet to meet another.
func (r *Replica) strangers() (strangers paxos.Seats) {
	for seat := range paxos.Seat(r.size()) {
		if r.toMeet(seat) != 0 {
			strangers = strangers.With(seat)
		}
	}
	return strangers
}

// haveMet reports whether some majority among the given sources have all met each other.
func (r *Replica) haveMet(among paxos.Seats) bool {
	for some := among; some != 0; some = (some - 1) & among {
		met := some.Len() >= paxos.Majority(r.size())
		for seat := range paxos.Seat(r.size()) {
			met = met && (!some.Has(seat) || r.toMeet(seat)&some == 0)
		}
		if met {
			return true
		}
	}
	return false
}
