package history

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchPatience bounds Porcupine's search of one slot. Only a history that is
// not linearizable can take long, so running out counts as a breach.
const searchPatience = 10 * time.Second

// register is the specification of a slot.
type register struct {
	winner proposal // zero until the decision
	// undecidedLeft counts the reads that said "undecided" and have no place in
	// the order yet. None can follow the decision, so saying that it waits for
	// them rejects nothing, and spares the search every subset of forty racers.
	undecidedLeft int
}

func (r register) step(o op) (bool, register) {
	if o.outcome == Undecided {
		r.undecidedLeft--
		return r.winner == proposal{}, r
	}
	if r.winner == (proposal{}) {
		if !o.proposes() || r.undecidedLeft > 0 {
			return false, r
		}
		r.winner = o.proposal
	}
	if !o.told() {
		return true, r
	}
	return o.answer == r.winner.value && (o.outcome == Won) == (o.proposal == r.winner), r
}

// linearizable reports whether the requests of a decided slot could have
// happened one at a time, each at some moment between its start and its end.
//
// A proposal without an answer never ends. Unless it is among winners it is
// left out, as it can always go last. Leaving out can only make a history
// harder to explain, so a mistake there could not hide a breach.
func linearizable(ops []op, winners map[proposal]bool) bool {
	var start register
	calls := make([]porcupine.Operation, 0, len(ops))
	for _, o := range ops {
		call := porcupine.Operation{Input: o, Call: int64(o.start), Return: int64(o.end)}
		if !o.answered() {
			if !winners[o.proposal] {
				continue
			}
			call.Return = math.MaxInt64
		}
		if o.outcome == Undecided {
			start.undecidedLeft++
		}
		calls = append(calls, call)
	}
	model := porcupine.Model{
		Init: func() any { return start },
		Step: func(state, input, _ any) (bool, any) { return state.(register).step(input.(op)) },
	}
	return porcupine.CheckOperationsTimeout(model, calls, searchPatience) == porcupine.Ok
}
