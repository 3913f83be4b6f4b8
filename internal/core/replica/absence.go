package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Why a catch-up may leave out a seat that has long been absent. Rebooted replicas wait for every seat (catchup.go), since any of
// them may hold the last copy of a decision. While the group still votes, it can make sure that a dead one does not. Each seat has a
// Presence, which is part of the epoch and only ever moves on:
//
//  1. Leaving. Any voter may begin this. The seat stops voting when it hears, and its replies are struck out wherever the epoch has
//     been, as after a claim (fence.go). Each voter then copies a majority of voters, itself included, and flushes the copy.
//  2. Absent, once a majority of voters have done so in one epoch. Whatever a quorum has said or may yet count is then on a majority
//     of disks without this seat's. A catch-up leaves the seat out.
//  3. Returning, which its holder begins when it is back. A catch-up waits for the seat again.
//  4. Present, once a majority of the seats have flushed that it returns. Those witnesses must be present themselves, or be all other seats.
//
// Say that a, b and c mark d and e absent, and all three reboot. Each decision is on all three disks, so one of them still has it if
// two were put back. Could d have voted since? Then a, b and c were its witnesses, and the one that was not put back says so. A catch-up
// hears that before it ends, and waits for d. It would not hear it if e could be a witness, since it leaves e out.
//
// A disk that is put back to before the mark knows of no absence, and waits for every seat or hears of the mark. If it is the absent seat's own,
// it may believe that it votes. But every quorum has a voter that has flushed the mark, or has caught up from one that had.
//
// A seat that is not present is no part of any majority, not even of one that has only flushed a claim or a notice. So what the other rules
// put on a majority is on disks that a catch-up copies. The Presence is the seat's, and binds a spare machine and a new holder too.
//
// A seat whose disk was declared lost counts as a witness, since it is one of the minority that may forget (lost.go). The emptied disk of
// a former holder is not, though it may have been the one honest witness. So beside an empty disk no seat is left out: see DisksNeeded.
//
// The price is step 4. A seat that returns while its witnesses are too few does not vote, even where it would complete a majority.

// Presence counts the steps that a seat has taken through the four stages. It is 0 for a seat that has never left.
type Presence uint32

// The stages of a Presence.
const (
	Present Presence = iota
	Leaving
	Absent
	Returning
	stages
)

// Stage returns one of the four.
func (p Presence) Stage() Presence { return p % stages }

func (p Presence) String() string {
	return [...]string{"present", "leaving", "absent", "returning"}[p.Stage()]
}

// next returns the first Presence after p that is at the stage.
func (p Presence) next(stage Presence) Presence { return p + 1 + (stage - p - 1).Stage() }

// At returns the seats that are at a stage.
func (e *Epoch) At(stage Presence) (seats paxos.Seats) {
	for seat := range paxos.Seat(e.Size()) {
		if e[seat].Presence.Stage() == stage {
			seats = seats.With(seat)
		}
	}
	return seats
}

// Away returns the seats that are not present.
func (e *Epoch) Away() paxos.Seats { return (1<<e.Size() - 1) &^ e.At(Present) }

func (e *Epoch) present(seat paxos.Seat) bool { return e[seat].Presence.Stage() == Present }

// attendance is what pages of the present epoch have shown, while some seat is leaving or this one is away.
type attendance struct {
	// copied are the other voters that this one has copied to their end, and sufficed the voters that have flushed a copy of a majority.
	copied, sufficed paxos.Seats
	// witnesses are the other seats that have sent any page.
	witnesses paxos.Seats
}

// MayMarkAbsent reports whether the seat is another's and is not marked, and a majority would be present without it.
func (r *Replica) MayMarkAbsent(seat paxos.Seat) bool {
	epoch := &r.header.Epoch
	marked := (epoch.At(Leaving) | epoch.At(Absent)).Has(seat)
	return r.Voting() && seat != r.header.Seat && !marked && r.size()-epoch.Away().With(seat).Len() >= paxos.Majority(r.size())
}

// MarkAbsent begins step 1, if it may. That is safe at any time. No replica of release 0.3.0 can read what follows.
func (r *Replica) MarkAbsent(seat paxos.Seat) {
	if r.MayMarkAbsent(seat) {
		r.advance(paxos.Seats(0).With(seat), Leaving)
	}
}

// advance moves seats on to a stage.
func (r *Replica) advance(seats paxos.Seats, stage Presence) {
	epoch := r.header.Epoch
	for seat := range paxos.Seat(r.size()) {
		if seats.Has(seat) {
			epoch[seat].Presence = epoch[seat].Presence.next(stage)
		}
	}
	r.adopt(&epoch)
}

// marks reports whether the replica has a part in step 1.
func (r *Replica) marks() bool { return r.Voting() && r.header.Epoch.At(Leaving) != 0 }

// returns reports whether the replica is to take steps 3 and 4. A disk that counts for nothing catches up first, since the
// others would only have to wait for it.
func (r *Replica) returns() bool {
	h := &r.header
	if h.Epoch.present(h.Seat) || !r.holdsSeat() || r.resting {
		return false
	}
	inherited, _ := h.Succession.Inheritance(h.Seat)
	return !r.countsForNothing() && (!r.Inheriting() || inherited != Behind)
}

// unattended returns the seats from which those steps need a page.
func (r *Replica) unattended() paxos.Seats {
	a, others := &r.attendance, (paxos.Seats(1)<<r.size()-1)&^paxos.Seats(0).With(r.header.Seat)
	switch {
	case r.returns():
		return others &^ a.witnesses
	case !r.marks():
		return 0
	case a.sufficed.Has(r.header.Seat):
		return others &^ a.sufficed
	}
	return others &^ a.copied
}

// attend takes note of a page whose records have been merged.
func (r *Replica) attend(m *Message) {
	if m.Epoch != r.header.Epoch || m.Seat == r.header.Seat || r.fenced(m) {
		return
	}
	if r.returns() {
		r.hearReturnWitness(m.Seat)
	} else if r.marks() && sentByVoter(m) {
		r.hearMarker(m)
	}
}

func (r *Replica) hearMarker(m *Message) {
	a, own, majority := &r.attendance, r.header.Seat, paxos.Majority(r.size())
	if m.Page.End {
		a.copied = a.copied.With(m.Seat)
	}
	if m.Page.Sufficed {
		a.sufficed = a.sufficed.With(m.Seat)
	}
	if !a.sufficed.Has(own) && a.copied.With(own).Len() >= majority {
		a.sufficed = a.sufficed.With(own)
		r.saveHeader() // no message may say so before the copy is durable
	}
	if a.sufficed.Len() >= majority {
		r.advance(r.header.Epoch.At(Leaving), Absent)
	}
}

// hearReturnWitness takes step 3, too, only with enough witnesses in reach. A return that cannot end would just undo the mark.
func (r *Replica) hearReturnWitness(seat paxos.Seat) {
	epoch, own := &r.header.Epoch, r.header.Seat
	r.attendance.witnesses = r.attendance.witnesses.With(seat)
	witnesses := r.attendance.witnesses
	for other := range paxos.Seat(r.size()) {
		if epoch[other].Lost() {
			witnesses = witnesses.With(other)
		}
	}
	if (witnesses&^epoch.Away()).Len() < paxos.Majority(r.size()) && witnesses.Len() < r.size()-1 {
		return
	}
	stage := Returning
	if epoch[own].Presence.Stage() == Returning {
		stage = Present
	}
	r.advance(paxos.Seats(0).With(own), stage)
}
