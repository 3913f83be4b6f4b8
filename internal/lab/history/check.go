package history

import (
	"maps"
	"runtime"
	"slices"
	"sync"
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
				s := slotCheck{name, h.slots[name], found}
				s.safety()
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
	found Findings
}

// judge counts one test of p. If the promise was not kept, culprit shows it.
func (s slotCheck) judge(p Promise, kept bool, culprit op) bool {
	if kept {
		s.found.Kept(p)
		return true
	}
	what := culprit.String()
	if len(s.ops) > 1 {
		what += "\nof these requests:\n" + story(s.ops)
	}
	s.found.Broke(p, Breach{At: culprit.end, Slot: s.name, What: what})
	return false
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
		return o.outcome == Garbled || o.proposes() && o.outcome == Undecided || !o.proposes() && o.outcome == Won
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
