package paxos_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// allTurns yields all with counts below 4 in the first four seats.
func allTurns(yield func(paxos.Turns) bool) {
	for n := range uint32(256) {
		if !yield(paxos.Turns{n % 4, n / 4 % 4, n / 16 % 4, n / 64}) {
			return
		}
	}
}

func TestASlotsTurnRisesWithEachChangeOfItsHomeAndOutdatesTheLast(t *testing.T) {
	order := [paxos.MaxSeats]paxos.Seat{3, 0, 2, 1, 4}
	for before := range allTurns {
		home, turn := before.Home(&order)
		for other := range allTurns {
			after := before.Merge(other)
			newHome, newTurn := after.Home(&order)
			if newTurn < turn || newHome != home && newTurn == turn || after.Outdate(turn, home) != (newTurn > turn) {
				t.Fatalf("%v give seat %d turn %x, and %v seat %d turn %x", before, home, turn, after, newHome, newTurn)
			}
		}
	}
}

func TestACountStopsWhereItsSeatKeepsItsSlots(t *testing.T) {
	turns := paxos.Turns{4: 1<<29 - 5}
	for range 10 {
		order := [paxos.MaxSeats]paxos.Seat{4}
		_, before := turns.Home(&order)
		turns = turns.Next(4)
		b := paxos.Ballot{Era: 1}
		b.Seat, b.Turn = turns.Home(&order)
		r := wire.NewReader(turns.Append(b.Append(nil)))
		if paxos.ReadBallot(&r) != b || paxos.ReadTurns(&r) != turns || r.Finish() != nil || b.Turn < before {
			t.Fatalf("%v or %v has overflowed", turns, b)
		}
	}
	if turns.PassedOver(4) {
		t.Errorf("the seat is passed over for good, at %v", turns)
	}
}

func TestABallotWhoseTurnNamesNoSeatIsMalformed(t *testing.T) {
	r := wire.NewReader(paxos.Ballot{Turn: (1<<3 | paxos.MaxSeats) << 32, Era: 1}.Append(nil))
	if b := paxos.ReadBallot(&r); r.Finish() == nil {
		t.Errorf("it is read as %v", b)
	}
}
