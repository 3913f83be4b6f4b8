package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Why a disk that cannot catch up shows no claim. A claim puts every other disk of its node behind, for good (fence.go). If
// three machines of five start once without their volumes, and the empty disks' claims get out, five whole disks are left
// without a majority.
//
// So a disk that counts for nothing claims as ever, but withholds the claim until the other seats' pages show enough whole
// disks for a catch-up. Until then its messages name nobody in its own seat. That fences nothing, and equals no incarnation,
// so its pages count nowhere. Nor do the answers to its pulls, since they lack the claim. Both still carry records, and
// say what state a disk is in. Another replica may see more disks than this one does, so its pages can ask for the claim.
//
// No answer rests on when a claim is shown: whatever counts has been exchanged in one epoch, which holds the claim.

// nobody is what a message shows in place of a claim that is withheld.
var nobody = Incarnation{Holder: Others}

// Withheld reports whether the sender has kept its claim to itself.
func (m *Message) Withheld() bool { return m.Epoch[m.Seat] == nobody }

// prospects describes the other seats by their latest pages, whatever epoch those bore.
type prospects struct {
	used, whole, current, unwitnessed, wanting paxos.Seats
}

func (p *prospects) forget(seats paxos.Seats) {
	*p = prospects{p.used &^ seats, p.whole &^ seats, p.current &^ seats, p.unwitnessed &^ seats, p.wanting &^ seats}
}

// hearProspect takes note of a page.
func (r *Replica) hearProspect(m *Message) {
	if !r.reticent || m.Seat == r.header.Seat || m.From != r.Holder(m.Seat) {
		return
	}
	p, standing := &r.prospects, m.Page.worth()
	p.forget(paxos.Seats(0).With(m.Seat))
	note := func(seats *paxos.Seats, holds bool) {
		if holds {
			*seats = seats.With(m.Seat)
		}
	}
	if !r.Voting() {
		note(&p.used, m.Page.Joined || m.Page.Standing == Behind)
		note(&p.whole, standing != Behind)
		note(&p.current, standing == Current)
		note(&p.unwitnessed, m.Page.Unwitnessed)
		note(&p.wanting, m.Page.WantsClaims)
	}
}

// worth returns the best standing in which a catch-up may count a disk.
func worth(joined, inheriting bool, standing Standing, s *Succession) Standing {
	switch {
	case inheriting:
		return s.Standing
	case joined:
		return standing
	}
	return Behind
}

func (p *PullReply) worth() Standing { return worth(p.Joined, p.Inheriting, p.Standing, &p.Succession) }

func (r *Replica) countsForNothing() bool {
	h := &r.header
	return worth(h.Joined, r.Inheriting(), h.Standing, &h.Succession) == Behind
}

// withholds reports whether the replica keeps its claim to itself.
func (r *Replica) withholds() bool {
	if !r.reticent || !r.countsForNothing() || !r.holdsSeat() || r.Permitted() || r.prospects.wanting != 0 {
		return false
	}
	p, majority := &r.prospects, paxos.Majority(r.size())
	if p.unwitnessed != 0 {
		return p.whole.Len() < majority // a vouch for a parked disk may wait for this seat: see parking.go
	}
	return p.current.Len() < majority && p.whole.Len() <= majority
}

// wantsClaims reports whether a replica in doubt sees enough whole disks to end its catch-up, which then waits for every claim.
func (r *Replica) wantsClaims() bool {
	return !r.Voting() && r.holdsSeat() && !r.countsForNothing() && r.prospects.whole.Len() >= paxos.Majority(r.size())
}

// emit hands a message for another replica to the caller.
func (r *Replica) emit(m *Message) {
	sent := &r.effects.Messages
	if !r.withholds() {
		*sent = append(*sent, *m)
	} else if m.To != Others { // whose recipients are read from the epoch
		*sent = append(*sent, *m)
		(*sent)[len(*sent)-1].Epoch[m.Seat] = nobody
	}
}
