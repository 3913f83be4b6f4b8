package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Parking: why a planned reboot need not wait for every seat. After a reboot nothing on a machine tells its disk from an
// old snapshot, so two rebooted replicas wait for a dead third (catchup.go). A replica that knows of the reboot can do
// better. It stops voting, and flushes that it is parked. A parked disk holds all that was said in its incarnation, and
// so does any snapshot of it. The only question left is whether a later incarnation has voted, and the epochs show that.
//
//  1. Only a voting replica parks, and it never votes in that incarnation again, even if there is no reboot.
//  2. Its next claim removes the mark, in the same flush. A snapshot from after the claim is an ordinary one.
//  3. The process that made that claim takes its disk for current once three of the other four seats, the witnesses,
//     have flushed the claim. A witness has joined and is not behind. It may have rebooted, and need not be copied.
//  4. Until the seat has voted again, a vouch for the disk, or for a new holder that has inherited it, takes effect only
//     while at most one seat is awaited.
//
// Say that e parks in Count 4, and a snapshot is taken. After the boot e claims Count 5, has a, b and d as its witnesses,
// and votes. Then the snapshot is restored, and e claims Count 5 again. Any three witnesses include two of a, b and d.
// Even if one of them was rolled back too, the other has the first claim, which outranks the second or ties with it. So
// e learns that it is behind (fence.go). Any other catch-up of a disk that is not current takes three other seats too.
//
// A vouch usually takes only two other seats. If those were c and d, and then d and e were put back while c is away, a, b
// and d would be witnesses that know of no claim. Hence rule 4. A seat that has lost its disk can be nobody's witness
// until it has caught up, so a group with two dead machines goes on once one of them is declared lost.
//
// The replica claims only once three witnesses have shown the parked incarnation. So it keeps the mark for as long as it
// is cut off, however often it reboots.
//
// Witnesses show only that this disk is whole. Two of them may be rolled back, so the home ballot still takes a catch-up.
//
// A replica that may only be restarted, in a group that runs on three votes, can name the other two as its sponsors.
//
//  5. Both sponsors must then be among its witnesses. They are enough by themselves if its own disk and theirs are known
//     to be whole: each is current, or has been kept since it parked, with evidence for it at every start.
//
// So the snapshot of such a disk has to ask both of those who flushed the first claim, and at most one of them was rolled
// back too. They must be whole since any other catch-up in the seat, such as a spare machine's, may have met only one of them.
// A kept disk may instead take any three witnesses, which have two in common with those of its snapshot.
//
// In a group of three the witnesses would have to be both other seats, which is what any reboot needs. There a replica
// only stops voting, and stores nothing.

// Park stops the replica's vote until Resume or the next Start. It reports whether the replica is parked, which is
// durable once it is no longer Gated. A replica that is catching up cannot park.
func (r *Replica) Park() bool { return r.ParkWith(0) }

// ParkWith is Park under rule 5, if the sponsors are two other seats.
func (r *Replica) ParkWith(sponsors paxos.Seats) bool {
	h := &r.header
	if !r.Voting() {
		r.resting = r.resting || h.Parked && h.Standing == Unknown && r.holdsSeat()
		return r.resting
	}
	if r.Pause(); r.size() == paxos.MaxSeats {
		h.Parked, h.Unwitnessed, h.Standing = true, true, Unknown
		if h.Kept = sponsors.Len() == 2 && !sponsors.Has(h.Seat) && sponsors < 1<<paxos.MaxSeats; h.Kept {
			h.Sponsors = sponsors
		}
		r.fresh, r.resuming, r.vouched, r.sources = false, false, r.trusted, [paxos.MaxSeats]source{}
		r.saveHeader()
	}
	return true
}

// Pause is Park without the mark, for a node that has other evidence for its disk after a reboot. To the protocol it is a
// loss of messages, so the replica votes again at once.
func (r *Replica) Pause() {
	if r.Voting() {
		r.refuseAll()
		r.resting = true
	}
}

// Resume lets a parked replica work its way back to a vote, as it would after a restart.
func (r *Replica) Resume() {
	r.resting = false
	r.admitRuns()
}

// Parked reports whether Park or Pause has stopped the replica's vote in this process.
func (r *Replica) Parked() bool { return r.resting }

// SeeksWitnesses reports whether the replica would vote if enough other seats answered a probe.
func (r *Replica) SeeksWitnesses() bool {
	return (r.header.Parked || r.resuming) && r.header.Standing == Unknown && r.holdsSeat() && !r.resting
}

// LacksWitness reports whether the replica seeks witnesses, and has had no page of the present epoch from the seat.
func (r *Replica) LacksWitness(seat paxos.Seat) bool {
	return r.SeeksWitnesses() && r.sources[seat].witness == unheard
}

// witness is what a seat's latest page says to a replica that seeks witnesses.
type witness uint8

const (
	unheard   witness = iota
	forgetful         // it has never joined, or is behind, and may have forgotten a claim
	intact
	whole // and its disk is current, or kept
)

// hearWitness takes note of a page of the present epoch. It reports whether the replica has claimed, which ends that epoch.
func (r *Replica) hearWitness(m *Message) (claimed bool) {
	if !r.SeeksWitnesses() {
		return false
	}
	r.sources[m.Seat].witness = forgetful
	if m.Page.Joined && m.Page.Standing != Behind {
		r.sources[m.Seat].witness = intact
	}
	if r.header.Sponsors.Has(m.Seat) && m.Page.Joined && (m.Page.Standing == Current || m.Page.Kept) {
		r.sources[m.Seat].witness = whole
	}
	switch {
	case !r.hasWitnesses():
	case r.header.Parked:
		r.claim()
		return true
	default:
		r.header.endParking()
		r.resuming = false
		r.saveHeader()
	}
	return false
}

// hasWitnesses applies rules 3 and 5.
func (r *Replica) hasWitnesses() bool {
	witnesses, sponsors := r.witnesses(), r.header.Sponsors
	if witnesses.Len() >= paxos.Majority(r.size()) {
		return r.header.kept() || sponsors&^witnesses == 0
	}
	for seat := range paxos.Seat(r.size()) {
		if sponsors.Has(seat) && r.sources[seat].witness != whole {
			return false
		}
	}
	return r.header.kept()
}

// kept reports whether the disk is known to be whole, though it has parked.
func (h *Header) kept() bool { return h.Kept && h.Standing == Unknown }

// endParking makes the disk current, whether or not it was parked.
func (h *Header) endParking() {
	h.Standing, h.Unwitnessed, h.Sponsors, h.Kept = Current, false, 0, false
}

// witnesses returns the other seats that have flushed the present epoch, and would remember an earlier claim.
func (r *Replica) witnesses() (seats paxos.Seats) {
	for seat := range paxos.Seat(r.size()) {
		s := &r.sources[seat]
		inherited, _ := r.inheritedStanding(seat, s)
		if s.witness >= intact || s.witness != unheard && s.inheriting && inherited != Behind {
			seats = seats.With(seat)
		}
	}
	return seats
}

// exposesSnapshots reports whether enough seats have the present claim to expose any parked snapshot of this seat: rule 4.
func (r *Replica) exposesSnapshots() bool { return !r.header.Unwitnessed || r.awaited().Len() <= 1 }

// spendParking is part of every claim: rule 2.
func (r *Replica) spendParking() { r.resuming, r.header.Parked = r.header.Parked, false }
