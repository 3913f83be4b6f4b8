package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// One flush instead of two. Round 0 of a slot belongs to its home seat, and each
// incarnation of that seat has one ballot in it, above those of its earlier incarnations.
//
// Catching up is phase one of that ballot, for all slots at once. The fence keeps
// the earlier incarnations from choosing anything more, and the copy from a majority
// brings here a vote for whatever they did choose. So where this replica holds
// nothing, no lower ballot has chosen or will, and any proposal may go out.
//
// The home ballot is used at most once for a slot, because using it leaves a record. That record need not be
// flushed, nor need the home's own vote be part of the quorum: a crash that loses them also ends the incarnation's
// right to the ballot. A home whose disk is slow therefore decides as fast as any other.
//
// Which seat is a slot's home can change, and replicas hear of that at different
// times, so two may each believe that they are the home. Three rules keep that safe:
//
//   - A home ballot bears the id of the paxos.Homes that gave it to its seat, and is
//     above every home ballot of a lesser id.
//   - Header.Homes, the greatest id that a replica has heard of, is a promise for all
//     slots: the replica rejects home ballots of lesser ids.
//   - A replica uses an id only after it has copied from a majority that has flushed
//     that promise. Pulls and pages carry it for that purpose.
//
// So a change of homes is one more phase one for all slots. Whatever the old home
// gets chosen has a vote from that majority, made before the promise, and so in the copy.

// homeBallot returns this incarnation's one ballot of round 0 for a slot, if it may use that where it holds no record.
func (r *Replica) homeBallot(slot string) (b paxos.Ballot, ok bool) {
	h := &r.header
	if !r.fresh || r.homes.ID() != h.Homes { // it may have promised a newer assignment than the one that Rehome gave it
		return b, false
	}
	order, _ := r.homes.Order(slot, r.size())
	home, turn := r.earned.Home(&order)
	if home != h.Seat || h.Turns.Outdate(turn, home) {
		return b, false
	}
	b = h.Epoch.homeBallot(home, h.Homes)
	b.Turn = turn
	return b, true
}

func (e *Epoch) homeBallot(seat paxos.Seat, homes paxos.HomesID) paxos.Ballot {
	incarnation := &e[seat]
	return paxos.Ballot{Homes: homes, Seat: seat, Era: uint64(incarnation.Term)<<32 | uint64(incarnation.Count), Boot: incarnation.Boot}
}

// Rehome tells the replica of a new assignment of homes. It goes on voting, but
// runs both phases for every slot until it has caught up again.
func (r *Replica) Rehome(homes paxos.Homes) {
	if homes.ID() > r.homes.ID() {
		r.homes = homes
		r.promiseHomes(homes.ID())
	}
}

// promiseHomes promises to reject the home ballots of ids below the given one.
func (r *Replica) promiseHomes(id paxos.HomesID) {
	if id > r.header.Homes {
		r.header.Homes = id
		r.fresh, r.sources = false, [paxos.MaxSeats]source{}
		r.saveHeader()
	}
}

// superseded reports whether that promise, or that of the turns (standin.go), forbids a vote for b.
func (r *Replica) superseded(b paxos.Ballot) bool {
	return b.IsHome() && (b.Homes < r.header.Homes || r.header.Turns.Outdate(b.Turn, b.Seat))
}
