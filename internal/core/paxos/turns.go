package paxos

import "math"

// Turns counts, for each seat of a group, how often its slots have passed to other seats and back. A seat with an odd count is
// passed over: each of its slots has the next seat in the slot's Order for its home.
//
// Any replica may add one to any count, and all keep the greatest that they have heard of. So Turns need no agreement.
type Turns [MaxSeats]uint32

// A Turn is the part of some Turns that gives one slot its home. That is the count of the slot's first seat, and if that is passed
// over the count of its second. If both are, the third is the home whatever its count, since no group decides without three seats.
//
// The first count is in the upper half, so a slot's Turn rises whenever its home changes, and never falls. Below an odd count is
// the seat that it is of. An acceptor can therefore judge a ballot without the slot's Order, which depends on the map.
type Turn uint64

const (
	seatBits = 3
	// lastTurn is the greatest count that fits. It is even, so a seat that reaches it keeps its slots.
	lastTurn = math.MaxUint32>>seatBits - 1
)

// PassedOver reports whether other seats stand in for a seat.
func (t *Turns) PassedOver(seat Seat) bool { return t[seat]%2 == 1 }

// Next returns the turns after a seat's slots have passed on, or back.
func (t Turns) Next(seat Seat) Turns {
	t[seat] = min(t[seat]+1, lastTurn)
	return t
}

// Merge returns the greater count of each seat.
func (t Turns) Merge(other Turns) Turns {
	for seat := range t {
		t[seat] = max(t[seat], other[seat])
	}
	return t
}

// Home returns the home and the Turn of a slot that ranks the seats in the given order.
func (t *Turns) Home(order *[MaxSeats]Seat) (Seat, Turn) {
	var turn Turn
	for rank, seat := range order[:2] {
		half := t[seat] << seatBits
		if !t.PassedOver(seat) {
			return seat, turn | Turn(half)<<(32-32*rank)
		}
		turn |= Turn(half|uint32(seat)) << (32 - 32*rank)
	}
	return order[2], turn
}

// Counts yields the one or two seats of a Turn with their counts, given the home that it made.
func (turn Turn) Counts(home Seat, yield func(Seat, uint32)) {
	for _, half := range [...]uint32{uint32(turn >> 32), uint32(turn)} {
		count := half >> seatBits
		if count%2 == 0 {
			yield(home, count)
			return
		}
		yield(Seat(half%(1<<seatBits)), count)
	}
}

// Outdate reports whether a seat has had a turn since the one that made a slot's home.
func (t *Turns) Outdate(turn Turn, home Seat) (outdated bool) {
	turn.Counts(home, func(seat Seat, count uint32) { outdated = outdated || count < t[seat] })
	return outdated
}
