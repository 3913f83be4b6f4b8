package replica

import (
	"math"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// A machine that is lost for good. Rebooted replicas wait for every seat (catchup.go), so after a loss of power one dead
// machine stops its groups. An empty machine under the dead one's name ends that wait: it fences the old disk with a
// claim, and says that it has nothing to copy. An operator can say both without a machine.
//
// A replica that is told so puts a last incarnation into the seat, which outranks every claim of that term and which nobody
// holds. It spreads and is stored like any other. So the lost disk's replies and pages count at no replica that has
// heard, and if the disk does return, it retires as soon as it hears. The seat votes again when it has a new holder.
//
// No quorum is lowered. The lost disk is one of the minority that may forget: say that a is lost, and b to e have
// rebooted. They need all four of their disks, and any decision is on two of those, so one may still have been rolled back.
// If b is lost too, the other three refuse.

// lostCount is the Count of that last incarnation.
const lostCount = math.MaxUint32

// Lost reports whether an operator has said that the holder's disk will never return.
func (l Incarnation) Lost() bool { return l.Count == lostCount }

// last returns the incarnation that ends l's term.
func (l Incarnation) last() Incarnation {
	return Incarnation{Term: l.Term, Holder: l.Holder, Count: lostCount}
}

// Lose takes an operator's command that a node's disk never count again. It acts only on the claims that the replica
// knows of, so the caller repeats it when the epoch has changed.
func (r *Replica) Lose(node NodeID) {
	h, ended := &r.header, r.header.Epoch
	if r.Recovering() {
		return
	}
	for seat := range paxos.Seat(r.size()) {
		if ended[seat].Holder == node {
			ended[seat] = ended[seat].last()
		}
		if granted := h.Succession.Granted[seat]; granted.Holder == node {
			r.keepNotice(seat, granted.last())
		}
	}
	r.adopt(&ended)
	// A new holder keeps what it has inherited from the node. If it has nothing yet, its pages now say that it never will.
	former := &h.Succession.Former[h.Seat]
	if r.Inheriting() && r.holdsSeat() && former.Holder == node && !former.Lost() && !h.Succession.Inherited.sharesTerm(*former) {
		doubts := r.doubts()
		*former = former.last()
		r.doubtInheritance(Behind)
		r.saveHeader()
		r.askAgain(doubts)
	}
}
