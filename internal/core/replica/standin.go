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
//
// A turn only saves time, so nothing else waits for it. Messages show the turns that are flushed, and leave while later ones are not. A
// disk that hangs or is full thus goes on serving its records. A catch-up ends whatever turns its sources show, and may then earn none.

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
// No replica of release 0.3.0 can read what follows, nor one of 0.4.0 if the turn is deep.
func (r *Replica) NextTurn(seat paxos.Seat, deep bool) {
	if r.Voting() {
		r.promiseTurns(r.header.Turns.Next(seat, deep))
	}
}

// promiseTurns promises to reject the home ballots that the turns outdate. It reports whether that is news.
func (r *Replica) promiseTurns(turns paxos.Turns) bool {
	if turns = turns.Merge(r.header.Turns); turns == r.header.Turns {
		return false
	}
	r.header.Turns, r.waiting.turns, r.waiting.header = turns, turns, true
	r.LeaveRuns()
	return true
}

// endFlushOfTurns lets messages show the turns of the batch. The disk then has every vote from before that promise.
func (r *Replica) endFlushOfTurns() {
	if r.flushing.turns == (paxos.Turns{}) {
		return
	}
	if r.flushedTurns, r.flushing.turns = r.flushing.turns, (paxos.Turns{}); r.fresh {
		r.sources = [paxos.MaxSeats]source{} // they were only for the last turn
	}
}

// earnTurns ends a catch-up.
func (r *Replica) earnTurns() {
	r.earned = r.flushedTurns
	for _, s := range r.sources {
		if s.copied && s.turns != r.flushedTurns {
			r.earned = paxos.Turns{}
		}
	}
}

// hasTurnsToEarn reports whether the flushed turns give this seat any slots that the earned ones do not. They do if it has
// taken its own back, if another seat has been passed over, or if they have become deep. A seat that is passed over itself needs none.
func (r *Replica) hasTurnsToEarn() bool {
	turns, own := &r.flushedTurns, r.header.Seat
	for seat := range paxos.Seat(paxos.MaxSeats) {
		if turns[seat] != r.earned[seat] && (seat == own || turns.PassedOver(seat)) {
			return !turns.PassedOver(own)
		}
	}
	return turns.IsDeep() != r.earned.IsDeep() && !turns.PassedOver(own)
}
