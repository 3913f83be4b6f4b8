package recent

import (
	"slices"

	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
)

func (t *Table) change(i int) changelog.Change {
	e := &t.entries[i]
	c := changelog.Change{Point: t.pointBefore(i + 1), Decided: e.traits&codec.Decided != 0, Step: t.stepAt(i), Back: uint64(e.back)}
	if e.traits&blank == 0 {
		c.Slot = t.slotOf(e)
	}
	if e.traits&summed != 0 {
		c.Hash = e.hash
	}
	return c
}

// step says that all of a group's changes before one entry were written by commits before some other.
type step struct {
	entry  int
	before uint64
}

// stepAt returns the step.before of an entry, or 0 if it has no step.
func (t *Table) stepAt(entry int) uint64 {
	if len(t.steps) == 0 || t.steps[len(t.steps)-1].entry < entry {
		return 0
	}
	if i, found := slices.BinarySearchFunc(t.steps, entry, func(s step, entry int) int { return s.entry - entry }); found {
		return t.steps[i].before
	}
	return 0
}

// AddStep gives the next entry a step.
func (t *Table) AddStep(before uint64) { t.steps = append(t.steps, step{len(t.entries), before}) }

// Block returns a few changes around the one that follows seq, which must be here, and the point before the first of them.
func (t *Table) Block(seq uint64) (base changelog.Point, changes []changelog.Change) {
	first := int(seq-t.base.Seq) / SumStep * SumStep
	changes = make([]changelog.Change, min(SumStep, len(t.entries)-first))
	for i := range changes {
		changes[i] = t.change(first + i)
	}
	return t.pointBefore(first), changes
}

// WriteChanges writes them all, as those of a group.
func (t *Table) WriteChanges(w *changelog.Writer, group uint32) error {
	for first := 0; first < len(t.entries); first += changelog.BlockChanges {
		count := min(changelog.BlockChanges, len(t.entries)-first)
		if err := w.AddBlock(group, t.pointBefore(first), count, func(i int) changelog.Change { return t.change(first + i) }); err != nil {
			return err
		}
	}
	return nil
}
