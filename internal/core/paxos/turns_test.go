package paxos_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// allTurns yields all with counts below 4 in the first four seats and below 2 in the fifth, deep or not.
func allTurns(yield func(paxos.Turns) bool) {
	for n := range uint32(1024) {
		if !yield(paxos.Turns{n % 4, n / 4 % 4, n / 16 % 4, n / 64 % 4, n / 256 % 2, n / 512}) {
			return
		}
	}
}

func TestASlotsTurnRisesWithEachChangeOfItsHomeAndOutdatesTheLast(t *testing.T) {
	for _, order := range [][paxos.MaxSeats]paxos.Seat{{3, 0, 2, 1, 4}, {4, 3, 1, 2, 0}, {2, 0, 1}, {1, 2, 0}} {
		for before := range allTurns {
			home, turn := before.Home(&order)
			for other := range allTurns {
				after := before.Merge(other)
				newHome, newTurn := after.Home(&order)
				if rise := newTurn.Compare(turn); rise < 0 || newHome != home && rise == 0 || after.Outdate(turn, home) != (rise > 0) {
					t.Fatalf("%v give seat %d turn %v, and %v seat %d turn %v", before, home, turn, after, newHome, newTurn)
				}
			}
		}
	}
}

func TestEverySeatCanBeTheHomeOnceTheTurnsAreDeep(t *testing.T) {
	order := [paxos.MaxSeats]paxos.Seat{3, 0, 2, 1, 4}
	var deep, shallow paxos.Turns
	for rank, seat := range order {
		if home, _ := deep.Home(&order); home != seat {
			t.Errorf("with %d seats passed over, the home is %d", rank, home)
		}
		if home, _ := shallow.Home(&order); home != order[min(rank, 2)] {
			t.Errorf("with %d seats passed over by an old map, the home is %d", rank, home)
		}
		deep, shallow = deep.Next(seat, true), shallow.Next(seat, false)
	}
}

func TestTurnsAndTheirBallotsSurviveEncoding(t *testing.T) {
	for turns := range allTurns {
		b := paxos.Ballot{Era: 1}
		b.Seat, b.Turn = turns.Home(&[paxos.MaxSeats]paxos.Seat{3, 0, 2, 1, 4})
		if r := wire.NewReader(turns.Append(b.Append(nil))); paxos.ReadBallot(&r) != b || paxos.ReadTurns(&r) != turns || r.Finish() != nil {
			t.Fatalf("%v or %v has changed", turns, b)
		}
	}
}

func TestTurnsThatAreNotDeepAreEncodedAsInRelease040(t *testing.T) {
	turns, b := paxos.Turns{1, 2, 3, 5}, paxos.Ballot{Era: 1, Boot: 7}
	b.Seat, b.Turn = turns.Home(&[paxos.MaxSeats]paxos.Seat{3, 0, 2, 1, 4})
	if got, want := fmt.Sprintf("%x %x", b.Append(nil), turns.Append(nil)), "00122b08070000000000000001 0102030500"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestACountStopsWhereItsSeatKeepsItsSlots(t *testing.T) {
	turns := paxos.Turns{4: 1<<29 - 5}
	for range 10 {
		order := [paxos.MaxSeats]paxos.Seat{4}
		_, before := turns.Home(&order)
		turns = turns.Next(4, false)
		b := paxos.Ballot{Era: 1}
		b.Seat, b.Turn = turns.Home(&order)
		r := wire.NewReader(turns.Append(b.Append(nil)))
		if paxos.ReadBallot(&r) != b || paxos.ReadTurns(&r) != turns || r.Finish() != nil || b.Turn.Compare(before) < 0 {
			t.Fatalf("%v or %v has overflowed", turns, b)
		}
	}
	if turns.PassedOver(4) {
		t.Errorf("the seat is passed over for good, at %v", turns)
	}
}

func TestABallotWhoseTurnNamesNoSeatIsMalformed(t *testing.T) {
	r := wire.NewReader(paxos.Ballot{Turn: paxos.Turn{1<<3 | paxos.MaxSeats}, Era: 1}.Append(nil))
	if b := paxos.ReadBallot(&r); r.Finish() == nil {
		t.Errorf("it is read as %v", b)
	}
}
