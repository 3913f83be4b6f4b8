package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// How the slots of a slow or absent seat get other homes, with no new map. The seat is passed over (paxos.Turns), and each of its
// slots goes to the next seat in the slot's order, which stands in. Later the seat takes them back. Each change is a turn.
//
// Any replica may begin a turn at any time, and several may at once. The three rules of home.go keep that safe, slot by slot:
//
//   - A home ballot bears the slot's paxos.Turn, which only one seat is the home of. It is above every ballot of a lesser Turn.
//   - Header.Turns is a promise: the replica rejects a home ballot whose Turn they outdate.
//   - A replica uses only the turns that it has earned, by copying from a majority that has flushed them.
//
// Say that a slot ranks the seats a, b, c, and that b passes a over. Whatever a gets chosen has a vote from the majority that b
// copies, made before the promise, so b has a record of the slot and runs both phases. The same holds for a when it takes the slot back.
//
// A turn changes the Turn of no slot that has another home before and after it. Those slots keep their ballots throughout. A replica
// that restarts has earned nothing, and the catch-up of its new incarnation brings any promise that its disk has lost.

// Seat returns that of the Header.
func (r *Replica) Seat() paxos.Seat { return r.header.Seat }

// Turns returns those of the Header.
func (r *Replica) Turns() *paxos.Turns { return &r.header.Turns }

// Order ranks the seats for a slot, by the homes that Rehome gave the replica.
func (r *Replica) Order(slot string) [paxos.MaxSeats]paxos.Seat {
	order, _ := r.homes.Order(slot, r.size())
	return order
}

// NextTurn passes a seat over, or gives it its slots back. The others hear of that when this replica copies from them.
// No replica of release 0.3.0 can read what follows.
func (r *Replica) NextTurn(seat paxos.Seat) {
	if r.Voting() {
		r.promiseTurns(r.header.Turns.Next(seat))
	}
}

// promiseTurns promises to reject the home ballots that the turns outdate.
func (r *Replica) promiseTurns(turns paxos.Turns) {
	if turns = turns.Merge(r.header.Turns); turns != r.header.Turns {
		r.header.Turns, r.sources = turns, [paxos.MaxSeats]source{}
		r.saveHeader()
	}
}

// hasTurnsToEarn reports whether the promised turns give this seat any slots that the earned ones do not. They do if it has
// taken its own back, or if another seat has been passed over.
func (r *Replica) hasTurnsToEarn() bool {
	h := &r.header
	for seat := range paxos.Seat(paxos.MaxSeats) {
		if h.Turns[seat] != r.earned[seat] && h.Turns.PassedOver(seat) != (seat == h.Seat) {
			return true
		}
	}
	return false
}
