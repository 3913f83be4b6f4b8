package replica

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Why pages from different moments may be counted together. A seat has forgotten from the loss of its disk's writes until
// it votes again, and at most a minority has forgotten at any one moment. But a catch-up may last long enough to meet each
// member of a quorum at its worst. Say that a, b and e decide a slot. Then a is put back and b is emptied, and a hears that
// b is empty. Next b catches up from e, and only then is e put back. If a still believed b's page, it would end its
// catch-up without the decision, which b holds.
//
// So a page counts only if it was made after every loss that any of the counted pages may reflect. Take the moment of the
// last of those losses. Some member of each quorum had not forgotten at that moment, and its page shows what it held then.
// That goes for the pages of voting replicas too: if a seat had gone to another machine by then, only they may show its claim.
//
// A disk forgets only between two processes. If the second has claimed its seat, nothing more is needed: all pages that
// count are of one epoch, which holds that claim. Nor for a holder that is declared lost, which changes the epoch too. But
// rule 2 of fence.go forbids some processes to claim at once. That leaves two doubts, which no epoch shows:
//
//   - a process that has not claimed, on a disk that is not known to be current. Its pages bear its boot id;
//   - a new holder that has inherited a disk that is not known to be current, or whose former holder nobody waits for.
//
// Each pull names the doubts that its sender knows of, and the page repeats them. A page counts only if they are still the
// same, and when they change, every seat is asked again. The cursors stay, so that brings only what is new.
//
// A source older than release 0.3.0 gives no boot id and repeats no doubts, so its pages never count.

// Doubts stands for the doubts that a replica knows of. Others only repeat it. It is empty only if a source has dropped it.
type Doubts string

// NoDoubts is the Doubts of a replica that knows of none.
const NoDoubts Doubts = "-"

func (r *Replica) doubts() Doubts {
	b, sources := []byte(NoDoubts), r.seats()
	for seat := range paxos.Seat(r.size()) {
		s := &sources[seat]
		var inheritance []byte
		if s.inheriting && r.inheritedInDoubt(seat, s) {
			inheritance = r.header.Succession.Former[seat].append(s.inherited.append(nil))
		}
		if s.unclaimed != 0 || inheritance != nil {
			b = wire.AppendString(wire.AppendWord(append(b, byte(seat)), s.unclaimed), string(inheritance))
		}
	}
	return Doubts(b)
}

// inheritedInDoubt reports whether a new holder stands for its seat, and may lack what was said there.
func (r *Replica) inheritedInDoubt(seat paxos.Seat, s *source) bool {
	standing, _ := r.inheritedStanding(seat, s)
	return standing != Current && !r.awaitsFormer(seat, s)
}

// unclaimedBoot returns this process's boot id if its disk may have forgotten and the epoch does not show that, or else 0.
func (r *Replica) unclaimedBoot() uint64 {
	if r.claimed() || r.header.Joined && r.header.Standing == Current {
		return 0
	}
	return r.boot
}

// askAgain reports whether the doubts are no longer the given ones. If so, no page that has come so far counts.
func (r *Replica) askAgain(was Doubts) bool {
	if r.doubts() == was {
		return false
	}
	for seat := range r.sources {
		s := &r.sources[seat]
		s.copied, s.joined, s.standing, s.lost, s.witness, s.unmet = false, false, Current, false, unheard, 0
	}
	return true
}
