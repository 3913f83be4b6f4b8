// Package paxos is single-decree Paxos for one slot: the acceptor's Record and
// the proposer's Round. It has no clock, chance, goroutine or I/O, and does not
// know when a record is durable; package replica adds that.
package paxos

import (
	"cmp"
	"fmt"
	"math/bits"
)

// MaxSeats is the size of the largest group.
const MaxSeats = 5

// Seat is a position in a group, from 0. Seats are the acceptors of Paxos;
// machines and disks only hold them for a time.
type Seat uint8

// Seats is a set of seats.
type Seats uint8

// Has reports whether seat is in the set.
func (s Seats) Has(seat Seat) bool { return s&(1<<seat) != 0 }

// With returns the set with seat added.
func (s Seats) With(seat Seat) Seats { return s | 1<<seat }

// Len returns the number of seats in the set.
func (s Seats) Len() int { return bits.OnesCount8(uint8(s)) }

// Majority returns the size of a quorum in a group of the given size.
func Majority(size int) int { return size/2 + 1 }

// Ballot names one attempt to decide a slot. The zero Ballot is below all
// others and means "none".
type Ballot struct {
	// Round is 0 for a home ballot, and from 1 for the others.
	Round uint64
	// Homes is the assignment that made Seat the slot's home. It is 0 for the others.
	Homes HomesID
	// Turn is the slot's under those Homes. It is 0 for the others.
	Turn Turn
	Seat Seat
	// Era orders the home ballots of a seat's successive incarnations. It is 0 for the others.
	Era uint64
	// Boot is the random id of the process that made the ballot. A process
	// that lost its memory, or its disk too, cannot make the same one again.
	Boot uint64
}

// Less reports whether b is ordered before other.
func (b Ballot) Less(other Ballot) bool {
	return cmp.Or(
		cmp.Compare(b.Round, other.Round),
		cmp.Compare(b.Homes, other.Homes),
		b.Turn.Compare(other.Turn),
		cmp.Compare(b.Seat, other.Seat),
		cmp.Compare(b.Era, other.Era),
		cmp.Compare(b.Boot, other.Boot),
	) < 0
}

// IsZero reports whether b means "none".
func (b Ballot) IsZero() bool { return b == Ballot{} }

// IsHome reports whether b is a home ballot.
func (b Ballot) IsHome() bool { return b.Round == 0 && !b.IsZero() }

func (b Ballot) String() string {
	if b.IsZero() {
		return "none"
	}
	if b == Void().Promised {
		return "void"
	}
	if b == SealBallot() {
		return "seal"
	}
	if b.Round > SealRound {
		return fmt.Sprintf("seal+%d.%d.%x", b.Round-SealRound, b.Seat, b.Boot)
	}
	if turn := b.Turn; !turn.IsZero() {
		b.Turn = Turn{}
		return b.String() + "/" + turn.String()
	}
	if b.Homes != 0 {
		return fmt.Sprintf("home.%x.%x@%d", b.Era, b.Boot, b.Homes.Version())
	}
	if b.IsHome() {
		return fmt.Sprintf("home.%x.%x", b.Era, b.Boot)
	}
	return fmt.Sprintf("%d.%d.%x", b.Round, b.Seat, b.Boot)
}
