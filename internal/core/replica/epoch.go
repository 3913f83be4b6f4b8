package replica

import (
	"cmp"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// NodeID names a machine for ever. Zero is no machine.
type NodeID = uint32

// Incarnation is a period in which a seat's holder forgets nothing. A node that may have forgotten something, or
// that takes a seat over, claims a greater incarnation. That fences the earlier ones, whose replies stop counting.
type Incarnation struct {
	// Term is the version of the cluster map that gave the seat to Holder, so
	// one term has one holder. It is 0 for the founders. It is compared first:
	// however often a replaced machine restarts, it cannot win its seat back.
	Term   uint32
	Holder NodeID
	// Count rises with each claim in a term.
	Count uint32
	// Boot is the process that made the claim. It keeps apart two claims of
	// one Count, from different disks. Each renewal adds one to it.
	Boot uint64
}

const (
	// Tied is the Boot of an incarnation that nobody holds: it stands for two claims of one Count, and fences both.
	// Every claim has a lesser Boot. Stored data may hold greater ones, which outrank a tie.
	Tied = 1 << 56
	// mostRenewals tells the renewals of one claim, whose Boots are close together, from two claims, whose Boots are random.
	mostRenewals = 1 << 20
)

// Less reports whether other fences l.
func (l Incarnation) Less(other Incarnation) bool {
	return cmp.Or(
		cmp.Compare(l.Term, other.Term),
		cmp.Compare(l.Count, other.Count),
		cmp.Compare(l.Boot, other.Boot),
	) < 0
}

// sharesTerm reports whether both are incarnations of one holder in one term.
func (l Incarnation) sharesTerm(other Incarnation) bool {
	return l.Holder != 0 && l.Holder == other.Holder && l.Term == other.Term
}

// over returns what a replica keeps when it knows of l and of a lesser or equal incarnation: l, unless the two tie.
func (l Incarnation) over(lesser Incarnation) Incarnation {
	if l.Term == lesser.Term && l.Count == lesser.Count && l.Boot-lesser.Boot > mostRenewals {
		l.Boot = max(l.Boot, Tied)
	}
	return l
}

// Epoch is the greatest incarnation known in each seat. Every message carries its
// sender's epoch, and the receiver keeps the greater incarnation of each seat. Epochs
// therefore need no agreement, and a group never pauses to change one.
type Epoch [paxos.MaxSeats]Incarnation

// Size returns the number of seats in the group.
func (e *Epoch) Size() int {
	n := 0
	for n < len(e) && e[n].Holder != 0 {
		n++
	}
	return n
}

// changedHands reports whether any seat has had more than one holder.
func (e *Epoch) changedHands() bool {
	return slices.ContainsFunc(e[:], func(l Incarnation) bool { return l.Term > 0 })
}

// merge keeps the greater incarnation of each seat, and returns the seats that changed. A lesser claim that
// arrives second makes no tie: it cannot be confirmed here, and it erases nothing.
func (e *Epoch) merge(other *Epoch) (changed paxos.Seats) {
	if *e == *other {
		return 0
	}
	for seat := range paxos.Seat(other.Size()) {
		if e[seat].Holder == 0 || e[seat].Less(other[seat]) {
			e[seat] = other[seat].over(e[seat])
			changed = changed.With(seat)
		}
	}
	return changed
}
