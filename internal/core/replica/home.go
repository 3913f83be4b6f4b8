package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// One flush instead of two. Round 0 of a slot belongs to its home seat, and each
// life of that seat has one ballot in it, above those of its earlier lives.
//
// Catching up is phase one of that ballot, for all slots at once. The fence keeps
// the earlier lives from choosing anything more, and the copy from a majority
// brings here a vote for whatever they did choose. So where this replica holds
// nothing, no lower ballot has chosen or will, and any proposal may go out.
//
// The ballot is used once for a slot, because using it leaves a record. That need
// not be flushed, nor the home's vote be part of the quorum: a crash that loses
// them also ends the right to the ballot. A home whose disk is slow therefore
// decides as fast as any.

func (r *Replica) maySkipPrepare(slot string, record paxos.Record) bool {
	return r.fresh && record == paxos.Record{} && paxos.Order(slot, r.size())[0] == r.header.Seat
}

// homeBallot is this life's one ballot of round 0. Ballots are ordered as their lives are.
func (r *Replica) homeBallot() paxos.Ballot {
	life := r.life()
	return paxos.Ballot{Seat: r.header.Seat, Era: uint64(life.Term)<<32 | uint64(life.Count), Boot: life.Boot}
}
