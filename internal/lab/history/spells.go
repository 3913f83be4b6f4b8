package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Spell is a number of requests that broke a promise about time in the same way,
// at the same node, and with no second's pause between their starts.
type Spell struct {
	Span    // of their starts
	Promise Promise
	Node    int
	Outcome Outcome
	Count   int
	Longest time.Duration
}

func (s Spell) String() string {
	return fmt.Sprintf("%s: %d begun from %.2fs to %.2fs, %s: %s after at most %.2fs",
		s.Promise, s.Count, s.From.Seconds(), s.To.Seconds(), asked(s.Node), s.Outcome, s.Longest.Seconds())
}

// suspect reports whether a request may have broken a promise about time.
func (o op) suspect() bool { return !o.answered() || o.end > o.start+o.wait()+Patience }

// Missed judges the deadlines of the requests that ended before a time, and that no
// earlier call has judged. It may be called while requests are being added, so that a
// long run can tell of trouble at once. Check finds all of it again.
func (h *History) Missed(reach map[int]Reach, before time.Duration) (spells []Spell) {
	reach = outermost(reach)
	s := slotCheck{found: NewFindings()}
	for _, o := range h.takeSuspects(before) {
		r := reach[int(o.node)]
		if !s.progress(o, meeting(r.Served, o)) {
			spells = extend(spells, Progress, o)
		}
		if !s.promptness(o, meeting(r.Awake, o)) {
			spells = extend(spells, Prompt, o)
		}
	}
	return spells
}

// takeSuspects returns them in the order of their starts.
func (h *History) takeSuspects(before time.Duration) []op {
	h.mu.Lock()
	count := slices.IndexFunc(h.suspects, func(o op) bool { return o.end >= before })
	if count < 0 {
		count = len(h.suspects)
	}
	taken := h.suspects[:count]
	h.suspects = slices.Clone(h.suspects[count:])
	h.mu.Unlock()
	slices.SortFunc(taken, func(a, b op) int { return cmp.Compare(a.start, b.start) })
	return taken
}

func extend(spells []Spell, p Promise, o op) []Spell {
	i := slices.IndexFunc(spells, func(s Spell) bool {
		return s.Promise == p && s.Node == int(o.node) && s.Outcome == o.outcome && o.start < s.To+time.Second
	})
	if i < 0 {
		i, spells = len(spells), append(spells, Spell{Span: Span{From: o.start}, Promise: p, Node: int(o.node), Outcome: o.outcome})
	}
	s := &spells[i]
	s.To, s.Count, s.Longest = o.start, s.Count+1, max(s.Longest, o.end-o.start)
	return spells
}
