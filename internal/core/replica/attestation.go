package replica

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// How to find every slot that was decided before some moment, as an export must.
// It is a read of all slots at once (reader.go): each has votes on a majority, so
// any majority of disks that are looked at after that moment shows at least one.
// A single disk does not, and none of them may know yet that the slot is decided.

// Attestation is a replica's statement that its disk holds every vote that was cast in its seat.
type Attestation struct {
	Seat  paxos.Seat
	Epoch Epoch
}

// Attest makes that statement, and reports whether it is true, given the header that is now on the disk. Voting is
// not enough: a replica that has just caught up votes while its copy still waits for the flush.
func (r *Replica) Attest(saved Header) (Attestation, bool) {
	flushed := saved.Joined && saved.Unmerged == "" && saved.Standing == Current && saved.Term == r.header.Term
	return Attestation{r.header.Seat, r.header.Epoch}, flushed && r.Voting()
}

// Backed reports whether the attestation may be given out. Answered says which nodes have answered this one since it was asked.
//
// A disk that was put back with its rollback counter or its memory attests in good faith. Only its peers can disprove it (package stamps),
// and whoever gathers the attestations may be none of them. So the replica must first hear from a majority, as for a read.
func (w Attestation) Backed(answered func(NodeID) bool) bool {
	seats := paxos.Seats(0).With(w.Seat)
	for seat := range paxos.Seat(w.Epoch.Size()) {
		if answered(w.Epoch[seat].Holder) {
			seats = seats.With(seat)
		}
	}
	return seats.Len() >= paxos.Majority(w.Epoch.Size())
}

// Append appends the attestation's encoding.
func (w Attestation) Append(b []byte) []byte {
	return w.Epoch.append(wire.AppendUint(b, uint64(w.Seat)))
}

// ReadAttestation decodes what Attestation.Append wrote.
func ReadAttestation(r *wire.Reader) Attestation { return Attestation{paxos.ReadSeat(r), readEpoch(r)} }

// Conclusive reports whether the attestations come from a majority of seats. It does not count one whose
// incarnation is fenced in the epoch of another.
func Conclusive(attestations []Attestation) bool {
	var epoch Epoch
	for i := range attestations {
		epoch.merge(&attestations[i].Epoch)
	}
	var seats paxos.Seats
	for _, w := range attestations {
		if w.Epoch[w.Seat] == epoch[w.Seat] {
			seats = seats.With(w.Seat)
		}
	}
	return seats.Len() >= paxos.Majority(epoch.Size())
}

// Record returns what this replica holds for a slot, flushed or not. It is for
// people to look at, and false if the disk cannot be read. It holds nothing for a retired slot.
func (r *Replica) Record(slot string) (paxos.Record, bool) {
	if r.gone(slot) {
		return paxos.Record{}, true
	}
	return r.record(slot)
}
