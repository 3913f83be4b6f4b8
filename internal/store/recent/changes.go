package recent

import (
	"slices"

	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// readChange is for entry i, as the nth change of a block that is to be stored. With n = 0 it always reads the slot.
func (t *Table) readChange(i, n int, c *changelog.Change) {
	e := &t.entries[i]
	c.Seq, c.Mark, c.Decided, c.Step, c.Back = t.base.Seq+uint64(i)+1, e.mark, e.traits&codec.Decided != 0, t.stepAt(i), uint64(e.back)
	if c.Slot = ""; e.traits&blank == 0 && !c.RefersBack(n) {
		c.Slot = t.slotOf(e)
	}
	if c.Hash = (iblt.Digest{}); e.traits&summed != 0 {
		c.Hash = e.hash
	}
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
// They may be kept.
func (t *Table) Block(seq uint64) (base changelog.Point, changes []changelog.Change) {
	first := int(seq-t.base.Seq) / SumStep * SumStep
	changes = make([]changelog.Change, min(SumStep, len(t.entries)-first))
	for i := range changes {
		c := &changes[i]
		if t.readChange(first+i, 0, c); c.Slot != "" {
			c.Slot = codec.TextOf(t.handOut(&t.entries[first+i], codec.BytesOf(c.Slot)))
		}
	}
	return t.pointBefore(first), changes
}

// WriteChanges writes them all, as those of a group.
func (t *Table) WriteChanges(w *changelog.Writer, group uint32) error {
	for first := 0; first < len(t.entries); first += changelog.BlockChanges {
		count := min(changelog.BlockChanges, len(t.entries)-first)
		if err := w.AddBlock(group, t.pointBefore(first), count, func(i int, c *changelog.Change) { t.readChange(first+i, i, c) }); err != nil {
			return err
		}
	}
	return nil
}
