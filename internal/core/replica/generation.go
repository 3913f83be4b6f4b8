package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// A floor under the ballots of a group whose stored epoch has a generation. Such a group once went on under the same
// cluster id after a majority of its disks was lost, and so forgot promises. A vote from before that loss may survive
// on some disk, and must not outrank a later winner. So acceptors reject every ballot below the floor, which includes
// the home ballot. Paxos is safe with any choice of rounds and with any rejection, so the floor can do no harm.
//
// Nothing begins a generation any more. It is the upper part of an incarnation's Count, and spreads with the epoch.

const (
	// firstGeneration is above what any number of ordinary claims can count up to.
	firstGeneration     = 1 << 21
	countsPerGeneration = 1 << 3
	roundsPerGeneration = 1 << 24
)

// generation returns the greatest that this replica knows of, or 0. A claim in a new term may not have heard of it.
func (r *Replica) generation() uint32 {
	var count uint32
	for seat := range r.header.Epoch {
		count = max(count, r.header.Epoch[seat].Count, r.header.Succession.Former[seat].Count)
	}
	if count < firstGeneration*countsPerGeneration {
		return 0
	}
	return count / countsPerGeneration
}

// floor returns a ballot above those of all earlier generations, and below those of the present one.
func (r *Replica) floor() paxos.Ballot {
	return paxos.Ballot{Round: uint64(r.generation()) * roundsPerGeneration}
}
