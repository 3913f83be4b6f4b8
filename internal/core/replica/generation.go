package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// Ballots after an accepted loss. A loss forgets promises as well as votes. A later proposal could therefore win in a
// lesser ballot than one from before, which lives on at a node that the loss did without, or on a disk that turns up
// again. That one's vote would outrank the winner's, and its Accept would be taken.
//
// So each loss begins a new generation before it takes effect. Each generation has a range of rounds above those of
// the last, and an acceptor rejects any ballot below its own generation's range. The loss copies from a majority that
// has flushed the generation, so whatever is chosen afterwards outranks every ballot from before.
//
// Paxos is safe with any choice of rounds, and with any rejection, so none of this can do harm. The price is the
// home ballot, which lies below every round: from the first generation on, each decision takes both phases.
//
// A generation is the upper part of an incarnation's Count. It therefore spreads and is flushed with the epoch, also
// by release 0.1.0, whose proposers learn of the range from a rejection.

const (
	// firstGeneration is above what any number of ordinary claims can count up to.
	firstGeneration = 1 << 21
	// lastDated, in 2059, leaves room for further generations, whatever a clock says.
	lastDated = 1<<29 - 1<<20
	// firstDated is the Unix time of firstGeneration, the start of 2026.
	firstDated = 1_767_225_600

	secondsPerGeneration = 2
	countsPerGeneration  = 1 << 3
	roundsPerGeneration  = 1 << 24
)

// DateLoss gives the present time, in Unix seconds, while an accepted loss waits. That puts its generation after an
// earlier one which every disk in reach has forgotten. Nothing else depends on the clock.
func (r *Replica) DateLoss(time uint32) {
	r.loss.dated = min(firstGeneration+(max(time, firstDated)-firstDated)/secondsPerGeneration, lastDated)
}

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

// beginGeneration claims an incarnation of a new generation. The copy then has to be made once more.
func (r *Replica) beginGeneration() {
	r.loss.raised = true
	r.claimFrom(max(r.generation()+1, firstGeneration, r.loss.dated) * countsPerGeneration)
}
