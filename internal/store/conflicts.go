package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// A slot with conflicting decisions also has a key in an index, written in the same
// commit as its record, so that such slots are counted and listed without a scan.

// stageConflict keeps the index in step with a write.
func (st *stager) stageConflict(g *Group, w *replica.Write) {
	switch was, now := w.Was.Conflicted(), w.Now.Conflicted(); {
	case now && !was:
		set(st.batch, conflictKey(g.id, w.Slot), nil)
		g.staged.conflicts++
	case was && !now:
		_ = st.batch.Delete(conflictKey(g.id, w.Slot), nil) // as for set
		g.staged.conflicts--
	}
}

func (s *Store) countConflicts(group uint32) (count int, err error) {
	err = s.iterate(groupBounds(conflictSpace, group), func(it *pebble.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			count++
		}
		return nil
	})
	return count, err
}

// Conflicts returns the number of slots that have conflicting decisions.
func (g *Group) Conflicts() int { return g.state().conflicts }

// ScanConflicts is Scan for those slots alone.
func (g *Group) ScanConflicts(after string, visit func(replica.Entry) bool) error {
	return g.store.use(func() error {
		return g.store.iterate(groupBounds(conflictSpace, g.id), func(it *pebble.Iterator) error {
			for ok := it.SeekGE(conflictKey(g.id, after+"\x00")); ok; ok = it.Next() {
				slot := slotOf(it.Key())
				record, err := g.lookUp(slot)
				if err != nil || !visit(replica.Entry{Slot: slot, Record: record}) {
					return err
				}
			}
			return nil
		})
	})
}
