package recent

import (
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// SumStep is how many of a group's entries are summed at once in the background. The group is locked meanwhile, for
// some tens of microseconds.
const SumStep = 128

// HasStepToSum reports whether SumStep entries wait for SumDecisions.
func (t *Table) HasStepToSum() bool { return len(t.entries)-t.summedDecisions >= SumStep }

// SumDecisions has s take in the decisions among the next SumStep entries. It tells edited of each.
func (t *Table) SumDecisions(s *sums.Sums, clocks *sums.Clocks, edited func(slot string, was, now iblt.Digest)) {
	t.sum(s, clocks, edited, t.summedDecisions, t.summedDecisions+SumStep, codec.Decided)
	t.summedDecisions += SumStep
}

// SumAll has s take in every record that it has yet to. It tells edited of each.
func (t *Table) SumAll(s *sums.Sums, clocks *sums.Clocks, edited func(slot string, was, now iblt.Digest)) {
	t.sum(s, clocks, edited, t.summedAll, len(t.entries), 0)
	t.summedAll, t.summedDecisions = len(t.entries), len(t.entries)
}

// summing is some entries that are hashed together.
type summing struct {
	batch   *iblt.Batch
	entries []picked
	hashes  []iblt.Digest
}

type picked struct {
	index  int
	slot   string
	record []byte
}

// spareSumming is for whoever sums next. Two seldom do at once.
var spareSumming atomic.Pointer[summing]

// sum takes in those of some entries that have all the given traits.
func (t *Table) sum(s *sums.Sums, clocks *sums.Clocks, edited func(slot string, was, now iblt.Digest), from, to int, only codec.Traits) {
	present, w := clocks.Present(time.Now()), spareSumming.Swap(nil)
	if w == nil {
		w = &summing{iblt.NewBatch(), make([]picked, 0, SumStep), make([]iblt.Digest, 0, SumStep)}
	}
	defer spareSumming.Store(w)
	s.Ripen(&present)
	for warmed := from; from < to; {
		if from == warmed {
			warmed = min(from+SumStep, to)
			t.warmEntries(t.entries[from:warmed])
		}
		for w.entries = w.entries[:0]; from < warmed && w.batch.Bytes() < iblt.BatchBytes; from++ {
			if e := &t.entries[from]; e.traits&(superseded|summed|only) == only {
				slot, stored := t.bytesOf(e)
				head := []byte{codec.DecidedByte}[:min(e.skip, 1)] // as frame.AppendMarked has it
				w.entries = append(w.entries, picked{from, slot, w.batch.Add(slot, head, stored[e.skip:])})
			}
		}
		w.hashes = w.batch.Hashes(w.hashes[:0])
		for i := range w.entries {
			p, now := &w.entries[i], w.hashes[i]
			e := &t.entries[p.index]
			s.AddRecent(p.slot, p.record, e.traits, e.hash, now, t.pointBefore(p.index), &present)
			edited(p.slot, e.hash, now)
			e.hash, e.traits = now, e.traits|summed
		}
		clear(w.entries)
	}
}
