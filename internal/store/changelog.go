package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// A group's change log has an entry for each write. Pebble's cost depends on the number of keys more than on their
// size, so entries are stored in chunks of many. The tail, which is the entries that are not yet in a chunk, is
// kept in memory and made durable by the journal, at the end of this file.

// point is a moment in a group's history. Its digest says which records the
// group held; its seq, the number of writes until then, only says where in the
// change log to look for that digest.
type point struct {
	seq    uint64
	digest iblt.Digest
}

func (p point) append(b []byte) []byte { return p.digest.Append(wire.AppendUint(b, p.seq)) }

func readPoint(r *wire.Reader) point { return point{r.Uint(), iblt.ReadDigest(r)} }

// change is an entry of a change log. The last one is never pruned, and is
// where the group's digest and count are stored.
type change struct {
	point        // after the write
	count uint64 // records held after the write
	slot  string
	hash  iblt.Digest // of the record written
}

func (c *change) append(b []byte) []byte {
	return c.hash.Append(wire.AppendString(wire.AppendUint(c.point.append(b), c.count), c.slot))
}

func readChange(r *wire.Reader) change {
	return change{point: readPoint(r), count: r.Uint(), slot: r.Text(), hash: iblt.ReadDigest(r)}
}

// appendChanges decodes a chunk or a tail.
func appendChanges(to []change, encoded []byte) ([]change, error) {
	r := wire.NewReader(encoded)
	for r.Len() > 0 {
		to = append(to, readChange(&r))
	}
	return to, r.Finish()
}

// changeLog is the part of a group's change log that is kept in memory.
type changeLog struct {
	head    change
	chunked uint64 // the seq at which the last chunk ends
	// tail holds the changes after chunked. It is only appended to or replaced,
	// so a copy of the changeLog stays true.
	tail []byte
}

func (l *changeLog) add(c change) { l.head, l.tail = c, c.append(l.tail) }

// loadChangeLog reads a group's last chunk.
func (s *Store) loadChangeLog(group uint32) (l changeLog, err error) {
	err = s.iterate(groupBounds(logSpace, group), func(it *pebble.Iterator) error {
		if !it.Last() {
			return nil
		}
		changes, err := appendChanges(nil, it.Value())
		for _, c := range changes {
			l.head, l.chunked = c, c.seq
		}
		return err
	})
	return l, err
}

// since returns the change at seq and those after it, about limit in all. It
// returns none if that change is not in the log.
func (l *changeLog) since(s *Store, group uint32, seq uint64, limit int) (changes []change, err error) {
	if seq == 0 || seq > l.head.seq {
		return nil, nil
	}
	if seq <= l.chunked {
		if changes, err = l.chunksSince(s, group, seq, limit); err != nil || len(changes) == 0 {
			return nil, err
		}
	}
	if len(changes) == 0 || changes[len(changes)-1].seq == l.chunked {
		if changes, err = appendChanges(changes, l.tail); err != nil {
			return nil, err
		}
	}
	first := changes[0].seq
	if changes[len(changes)-1].seq != first+uint64(len(changes))-1 {
		return nil, fmt.Errorf("%w: group %d lacks changes after %d", ErrDamaged, group, first)
	}
	if first > seq {
		return nil, nil
	}
	return changes[seq-first:], nil
}

func (l *changeLog) chunksSince(s *Store, group uint32, seq uint64, limit int) (changes []change, err error) {
	// Later chunks may not be synced, and repeat the tail.
	bounds := &pebble.IterOptions{LowerBound: logKey(nil, group, seq), UpperBound: logKey(nil, group, l.chunked+1)}
	err = s.iterate(bounds, func(it *pebble.Iterator) (err error) {
		for ok := it.First(); ok; ok = it.Next() {
			if changes, err = appendChanges(changes, it.Value()); err != nil || seqOf(it.Key())-seq+1 >= uint64(limit) {
				break
			}
		}
		return err
	})
	return changes, err
}

// backwards shows visit the changes from the head back, until it returns false.
func (l *changeLog) backwards(s *Store, group uint32, visit func(change) bool) (err error) {
	var changes []change
	visitAll := func(encoded []byte) bool {
		changes, err = appendChanges(changes[:0], encoded)
		for _, c := range slices.Backward(changes) {
			if err != nil || !visit(c) {
				return false
			}
		}
		return true
	}
	if !visitAll(l.tail) {
		return err
	}
	bounds := &pebble.IterOptions{LowerBound: logKey(nil, group, 0), UpperBound: logKey(nil, group, l.chunked+1)}
	return s.iterate(bounds, func(it *pebble.Iterator) error {
		for ok := it.Last(); ok && visitAll(it.Value()); {
			ok = it.Prev()
		}
		return err
	})
}

// limits bounds a change log and the pages that are made from it.
type limits struct {
	logChanges   uint64 // kept even in a small group, and between stored sketches
	chunkChanges uint64
	// journalEntries is also how many commits go to Pebble at once. On one core, requests wait while they do.
	journalEntries uint32
	// A page ends once it reaches either of these.
	pageEntries, pageBytes int
	// searchChanges and siftRecords bound how many log entries and records one page may read without sending them,
	// so that making a page takes a millisecond or two.
	searchChanges uint64
	siftRecords   int
}

var defaultLimits = limits{
	logChanges: 1024, chunkChanges: 32, journalEntries: 24,
	pageEntries: 256, pageBytes: 256 << 10, searchChanges: 8192, siftRecords: 2048,
}

// A change log's length is proportional to its group's size. A replica whose cursor has been pruned from the log
// must scan the whole group, but by then it has missed so many writes that the scan reads only recordsPerChange
// records for each of them. Beyond longLog entries the log grows more slowly, to limit the disk space that it adds
// to each record.
const (
	recordsPerChange     = 4
	longLog              = 8192
	recordsPerLongChange = 12
)

// pruneBefore returns the seq below which to prune a log that was last pruned below pruned, or 0 for not yet. Each
// pruning leaves a range tombstone in Pebble, so it waits until the log is half as long again as it need be.
func (l *limits) pruneBefore(head change, pruned uint64) uint64 {
	keep := max(l.logChanges, min(head.count/recordsPerChange, longLog), head.count/recordsPerLongChange)
	if head.seq-pruned < keep+keep/2 {
		return 0
	}
	return head.seq - keep
}

// readers remembers how far back in a log the copies in progress are. A scan whose starting point is pruned must begin
// again, so without this, one that takes longer than the log lasts would never end.
type readers struct {
	began        time.Time // when the present period did
	now, earlier uint64    // the least seq that a page began at, in this period and the one before. 0 if none did
}

// readerPeriod is how long, at least, a copy may pause between pages and keep its place.
const readerPeriod = 30 * time.Second

func (r *readers) note(seq uint64, now time.Time) {
	r.age(now)
	r.now = min(cmp.Or(r.now, seq), seq)
}

func (r *readers) age(now time.Time) {
	switch since := now.Sub(r.began); {
	case since >= 2*readerPeriod:
		*r = readers{began: now}
	case since >= readerPeriod:
		*r = readers{began: now, earlier: r.now}
	}
}

// spare lowers a seq below which to prune to what the readers need. It gives up on one that is more changes behind than
// the group has records, since a new scan then costs no more. That bounds the log.
func (r *readers) spare(seq uint64, head change, now time.Time) uint64 {
	r.age(now)
	for _, needed := range [...]uint64{r.now, r.earlier} {
		if needed != 0 && head.seq-needed <= head.count {
			seq = min(seq, needed)
		}
	}
	return seq
}

// journal makes the tails of all change logs durable with one key for each commit, however many groups the commit
// touches. When it is full, one commit stores every tail as a chunk, and its keys are used again from the first.
// So every change is in a chunk or in the journal.
type journal struct {
	written uint32   // entries, since it was last emptied
	groups  []*Group // those with changes in them
}

// journalTails writes an entry with what this commit added to the tails of groups.
func (st *stager) journalTails(updates []Update) {
	j, entry := &st.store.journal, st.value[:0]
	for _, u := range updates {
		g := u.Group
		if added := g.staged.log.tail[g.journaled:]; len(added) > 0 {
			if g.journaled == 0 {
				j.groups = append(j.groups, g)
			}
			entry = append(wire.AppendUint(wire.AppendUint(entry, uint64(g.id)), uint64(len(added))), added...)
			g.journaled += len(added)
		}
	}
	if st.value = entry; len(entry) > 0 {
		set(st.batch, journalKey(j.written), entry)
		j.written++
	}
}

// emptyJournal stands in for journalTails, and stores every tail as a chunk.
func (st *stager) emptyJournal(updates []Update) {
	j := &st.store.journal
	for _, u := range updates {
		st.chunk(u.Group)
	}
	for _, g := range j.groups {
		st.chunk(g)
	}
	*j = journal{groups: j.groups[:0]}
}

// readJournal returns each group's changes in the journal, in order.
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
