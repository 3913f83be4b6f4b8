package judge

import (
	"slices"

	"github.com/verdict-project/verdict/audit/record"
)

// slot is all that clients saw of one slot.
type slot struct {
	entries   []*record.Entry
	proposals []*record.Entry
	told      *record.Entry // the first to be told the decision
	winner    *record.Entry // the first to be told that it won
	opened    *record.Entry // the first proposal to be sent
}

func (s *slot) with(e *record.Entry) *slot {
	if s == nil {
		s = new(slot)
	}
	s.entries = append(s.entries, e)
	if e.Op == record.Propose {
		s.proposals = append(s.proposals, e)
		if s.opened == nil || e.Start < s.opened.Start {
			s.opened = e
		}
	}
	if e.Status.Tells() && (s.told == nil || e.End < s.told.End) {
		s.told = e
	}
	if e.Status == record.Won && (s.winner == nil || e.End < s.winner.End) {
		s.winner = e
	}
	return s
}

// same says whether two requests are one proposal. A request without a key is one of its own.
func same(a, b *record.Entry) bool {
	return a == b || a.Key != "" && a.Key == b.Key && a.Value == b.Value
}

// judgeSlot applies the rules of safety. For a register that is written once, they amount to linearizability:
// its one write can be placed after every "undecided" began and its proposal was sent, and before anyone was told.
func (r *Report) judgeSlot(s *slot) {
	for _, e := range s.entries {
		if e.Status == record.Undecided {
			r.expect(Fresh, e, s.told == nil || e.Start <= s.told.End)
		}
		if e.Status.Tells() {
			r.expect(Agreement, e, e.Body == s.told.Body)
		}
		if e.Status.Tells() && e.Op == record.Propose && s.winner != nil {
			won := e.Status == record.Won
			r.expect(OneWinner, e, won == same(e, s.winner) && (!won || e.Body == e.Value))
		}
	}
	if s.told == nil {
		return
	}
	valid := slices.ContainsFunc(s.proposals, s.explains)
	r.expect(Validity, s.told, valid)
	if valid {
		r.expect(OneWinner, s.told, slices.ContainsFunc(s.proposals, s.mayHaveWon))
	}
	for _, node := range r.nodes {
		if r.faults.Steady(node, r.end) {
			r.expect(Kept, s.told, slices.ContainsFunc(s.entries, func(e *record.Entry) bool {
				return e.Door == record.ReadBack && e.Op == record.Read && e.Node == node && e.Status.Tells() && e.Body == s.told.Body
			}))
		}
	}
}

// explains says whether the proposal has the decided value, and was sent in time.
func (s *slot) explains(p *record.Entry) bool { return p.Value == s.told.Body && p.Start <= s.told.End }

// mayHaveWon says whether the proposal explains the decision, and no try of it was told that it lost.
func (s *slot) mayHaveWon(p *record.Entry) bool {
	return s.explains(p) && (s.winner == nil || same(p, s.winner)) &&
		!slices.ContainsFunc(s.proposals, func(try *record.Entry) bool { return same(try, p) && try.Status == record.Decided })
}
