package history

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// Check judges the record. Safety needs nothing else. The promises about time
// are judged in the spans that reach gives, and not at all if it is empty.
func (h *History) Check(reach map[int]Reach) Findings {
	reach = outermost(reach)
	names := slices.Collect(maps.Keys(h.slots))
	var parts []Findings
	var wg sync.WaitGroup
	for share := range slices.Chunk(names, len(names)/runtime.GOMAXPROCS(0)+1) {
		found := NewFindings()
		parts = append(parts, found)
		wg.Go(func() {
			for _, name := range share {
				s := slotCheck{name, h.slots[name], h.fateOf(name), found}
				s.safety()
				s.finality()
				s.timing(reach)
			}
		})
	}
	wg.Wait()
	all := NewFindings()
	for _, found := range parts {
		all.Add(found)
	}
	return all
}

// slotCheck judges one slot. No promise ties one slot to another.
type slotCheck struct {
	name  string
	ops   []op
	fate  fate
	found Findings
}

// judge counts one test of p. If the promise was not kept, culprit shows it.
func (s slotCheck) judge(p Promise, kept bool, culprit op) bool {
	if kept {
		s.found.Kept(p)
		return true
	}
	s.broke(p, culprit, Breach{})
	return false
}

func (s slotCheck) broke(p Promise, culprit op, b Breach) {
	what := culprit.String()
	if len(s.ops) > 1 {
		what += "\nof these requests:\n" + story(s.ops)
	}
	b.At, b.Slot, b.What = culprit.end, s.name, what
	s.found.Broke(p, b)
}

// never judges that no request of the slot is wrong.
func (s slotCheck) never(p Promise, wrong func(op) bool) bool {
	i := slices.IndexFunc(s.ops, wrong)
	return s.judge(p, i < 0, s.ops[max(i, 0)])
}

// safety goes from the plainest promise to the subtlest, and stops at the first
// that is broken, since each of the earlier ones would break the later ones too.
func (s slotCheck) safety() {
	s.never(WellFormed, func(o op) bool {
		if o.outcome == Undecided {
			// A read must wait as long as it was asked to, give or take the rates of two clocks.
			return o.proposes() || o.end-o.start < o.wait()-o.wait()/100
		}
		return o.outcome == Garbled || !o.proposes() && o.outcome == Won
	})
	first, decided := firstTold(s.ops)
	if !decided {
		return
	}
	if !s.never(OneDecision, func(o op) bool { return o.told() && o.answer != first.answer }) {
		return
	}
	proposed := slices.ContainsFunc(s.ops, func(o op) bool { return o.proposal.value == first.answer })
	if !s.judge(Proposed, proposed, first) {
		return
	}
	winners := possibleWinners(s.ops, first.answer)
	if !s.judge(OneWinner, len(winners) > 0, first) {
		return
	}
	s.judge(Linearizable, linearizable(s.ops, winners), latestUndecided(s.ops, first))
}

// possibleWinners returns each proposal whose victory fits every answer: it
// carries the decided value, it was never told that it lost, and no other was
// told that it won.
func possibleWinners(ops []op, decided digest) map[proposal]bool {
	winners := map[proposal]bool{}
	for _, o := range ops {
		if o.proposal.value == decided {
			winners[o.proposal] = true
		}
	}
	for _, o := range ops {
		switch o.outcome {
		case Decided:
			delete(winners, o.proposal)
		case Won:
			maps.DeleteFunc(winners, func(p proposal, _ bool) bool { return p != o.proposal })
		case NoAnswer, Refused, Shed, Undecided, Garbled, Unsent, Disconnected, Sealed, Retired:
		}
	}
	return winners
}

// latestUndecided picks the request to blame if a slot is not linearizable: a
// read that began after the first answer and yet found nothing, or else that
// answer, which then came before its proposal.
func latestUndecided(ops []op, first op) op {
	culprit, after := first, first.end
	for _, o := range ops {
		if o.outcome == Undecided && o.start > after {
			culprit, after = o, o.start
		}
	}
	return culprit
}

// Decision is one line of an export.
type Decision struct{ Slot, Key, Value string }

// CheckExport judges an export that began at the given time. It must hold, once, every decision
// that was told before then. Slots that the record does not know are left out.
func (h *History) CheckExport(export iter.Seq[Decision], began time.Duration, found Findings) {
	seen := map[string]bool{}
	for d := range export {
		if ops := h.slots[d.Slot]; ops == nil {
			continue
		} else if !seen[d.Slot] && d.agreesWith(ops) {
			found.Kept(Exported)
		} else {
			what := fmt.Sprintf("the export has %.32q under the key %.32q, a second time or against these requests:\n%s", d.Value, d.Key, story(ops))
			found.Broke(Exported, Breach{At: began, Slot: d.Slot, What: what})
		}
		seen[d.Slot] = true
	}
	for slot, ops := range h.slots {
		if first, told := firstTold(ops); told && first.end < began && !seen[slot] {
			found.Broke(Exported, Breach{At: began, Slot: slot, What: "the export lacks the decision of " + first.String()})
		}
	}
}

func (d Decision) agreesWith(ops []op) bool {
	value := digestOf([]byte(d.Value))
	if first, told := firstTold(ops); told && first.answer != value || slices.ContainsFunc(ops, func(o op) bool { return o.outcome == Sealed }) {
		return false
	}
	_, bare, _ := strings.Cut(d.Key, ":") // with TLS, a node puts the caller's identity before the key
	for winner := range possibleWinners(ops, value) {
		if keyless := winner.key%2 == 0; keyless || winner.key == digestOf([]byte(d.Key)) || winner.key == digestOf([]byte(bare)) {
			return true
		}
	}
	return false
}

// searchPatience bounds Porcupine's search of one slot. Only a history that is
// not linearizable can take long, so running out counts as a breach.
const searchPatience = 10 * time.Second

// register is the specification of a slot.
type register struct {
	winner proposal // zero until the decision
	// undecidedLeft counts the reads that said "undecided" and are not yet placed in the order. All of them
	// must come before the decision. Requiring that up front rejects no valid history, and saves Porcupine
	// from trying every subset of up to forty racing proposals.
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
// A proposal without an answer may take effect at any later time, and one that was told "retired" may have won. Unless
// it is among winners it is left out,
// since it could always be placed last. Leaving one out only removes possible orders, so a mistake there could
// not hide a breach.
func linearizable(ops []op, winners map[proposal]bool) bool {
	var start register
	calls := make([]porcupine.Operation, 0, len(ops))
	for _, o := range ops {
		call := porcupine.Operation{Input: o, Call: int64(o.start), Return: int64(o.end)}
		if !o.answered() || o.gone() {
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
