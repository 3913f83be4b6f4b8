package recent

import (
	"time"

	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// SumStep is how many of a group's entries are summed at once in the background. The group is locked meanwhile, for
// some tens of microseconds.
const SumStep = 64

// HasStepToSum reports whether SumStep entries wait for SumDecisions.
func (t *Table) HasStepToSum() bool { return len(t.entries)-t.summedDecisions >= SumStep }

// SumDecisions has s take in the decisions among the next SumStep entries. It tells edited of each.
func (t *Table) SumDecisions(s *sums.Sums, edited func(slot string, was, now iblt.Digest)) {
	t.warmEntries(t.entries[t.summedDecisions:][:SumStep])
	t.sum(s, edited, t.summedDecisions, t.summedDecisions+SumStep, codec.Decided)
	t.summedDecisions += SumStep
}

// SumAll has s take in every record that it has yet to. It tells edited of each.
func (t *Table) SumAll(s *sums.Sums, edited func(slot string, was, now iblt.Digest)) {
	t.sum(s, edited, t.summedAll, len(t.entries), 0)
	t.summedAll, t.summedDecisions = len(t.entries), len(t.entries)
}

// sum takes in those of some entries that have all the given traits.
func (t *Table) sum(s *sums.Sums, edited func(slot string, was, now iblt.Digest), from, to int, only codec.Traits) {
	var small [256]byte
	scratch, now := small[:0], time.Now().Unix()
	s.Ripen(now)
	for i := from; i < to; i++ {
		if e := &t.entries[i]; e.traits&(superseded|summed|only) == only {
			slot, record := t.bytesOf(e)
			if e.skip > 0 {
				scratch = frame.AppendMarked(scratch[:0], record, e.skip)
				record = scratch
			}
			was := e.hash
			e.hash = s.AddRecent(slot, record, e.traits, was, t.pointBefore(i), now)
			edited(slot, was, e.hash)
			e.traits |= summed
		}
	}
}
