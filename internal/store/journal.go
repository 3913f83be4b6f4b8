package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// journal makes the tails of all change logs durable with one key a commit.
// Its keys form a ring. Before an entry is overwritten, each tail that began in
// it becomes a chunk, so every change is in a chunk or in the ring.
type journal struct {
	written uint64              // entries, since Open
	began   map[uint32][]*Group // by place in the ring
}

// journalTails writes an entry with what this commit added to the tails of groups.
func (st *stager) journalTails(updates []Update) {
	j := &st.store.journal
	place := uint32(j.written % uint64(st.store.limits.journalEntries))
	for _, g := range j.began[place] {
		if g.journaled > 0 && g.tailBegan+uint64(st.store.limits.journalEntries) == j.written {
			st.chunk(g)
		}
	}
	began, entry := j.began[place][:0], st.value[:0]
	for _, u := range updates {
		g := u.Group
		if added := g.staged.log.tail[g.journaled:]; len(added) > 0 {
			if g.journaled == 0 {
				began, g.tailBegan = append(began, g), j.written
			}
			entry = append(wire.AppendUint(wire.AppendUint(entry, uint64(g.id)), uint64(len(added))), added...)
			g.journaled += len(added)
		}
	}
	st.value, j.began[place] = entry, began
	if len(entry) > 0 {
		set(st.batch, journalKey(place), entry)
		j.written++
	}
}

// readJournal returns each group's changes in the ring, in order.
func (s *Store) readJournal() (changes map[uint32][]change, err error) {
	changes = map[uint32][]change{}
	err = s.iterate(spaceBounds(journalSpace), func(it *pebble.Iterator) (err error) {
		for ok := it.First(); ok; ok = it.Next() {
			r := wire.NewReader(it.Value())
			for r.Len() > 0 && err == nil {
				id := r.Uint32()
				changes[id], err = appendChanges(changes[id], []byte(r.Text()))
			}
			if err = cmp.Or(err, r.Finish()); err != nil {
				break
			}
		}
		return err
	})
	for _, group := range changes {
		slices.SortFunc(group, func(a, b change) int { return cmp.Compare(a.seq, b.seq) })
	}
	return changes, err
}

// recoverTail adds the journal's changes that are not in a chunk.
func (l *changeLog) recoverTail(journaled []change) error {
	for _, c := range journaled {
		if c.seq > l.head.seq+1 {
			return fmt.Errorf("%w: the journal lacks change %d", ErrDamaged, l.head.seq+1)
		}
		if c.seq > l.head.seq {
			l.add(c)
		}
	}
	return nil
}
