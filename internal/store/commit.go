package store

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Update is one group's share of a commit.
type Update struct {
	Group *Group
	Batch replica.Batch
}

// Commit makes all the updates durable with one sync, or none of them. After
// ErrFull it may be called again. After any other error it is unknown whether
// they were written, and the store has failed for good.
func (s *Store) Commit(updates []Update) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.awaitCompactions()
	if err := s.checkRoom(reserveBytes, sizeOf(updates)); err != nil {
		return err
	}
	checkpoint := s.journal.written >= s.limits.journalEntries || s.pending.size() >= pendingBytes
	err := s.write(func(st *stager) {
		for _, u := range updates {
			st.stage(u.Group, u.Batch)
		}
		if checkpoint {
			st.emptyJournal(updates)
		} else {
			st.journalTails(updates)
		}
	})
	if err == nil && checkpoint {
		s.pending.dropJournal()
		err = s.use(s.applyPending)
	}
	if err != nil {
		return err
	}
	cacheSize := s.cacheSize()
	for _, u := range updates {
		u.Group.remember(u.Batch.Writes, cacheSize)
	}
	for _, u := range updates {
		u.Group.publish()
	}
	return nil
}

// write is the only way to the disk: it syncs what fill adds, together with the
// next position, and then moves the rollback counter. The caller holds s.writing.
func (s *Store) write(fill func(*stager)) error {
	return s.use(func() error {
		token := rand.Uint64()
		s.position.Flushes++
		s.position.tally += token

		st := &s.stager
		st.store, st.batch = s, s.db.NewBatch()
		defer func() { _ = st.batch.Close() }()
		fill(st)
		st.stageInventory()
		if record := s.identity.TakeRecord(); record != nil {
			set(st.batch, metaKey(identityKey), record)
		}
		set(st.batch, positionKey, s.position.append(st.value[:0]))
		_ = st.batch.Merge(tallyKey, wire.AppendWord(st.value[:0], token), nil) // as for set
		s.committed.Add(int64(st.batch.Len()))
		if err := s.persist(st.batch); err != nil {
			return err
		}
		if s.counters != nil && s.fuse.Err() == nil {
			s.fuse.Blow(s.counters.Advance(s.position.Stamp))
			s.identity.NoteProgress(s.position.Flushes, time.Now())
		}
		return nil
	})
}

// stager turns updates into Pebble's writes.
type stager struct {
	store      *Store
	batch      *pebble.Batch
	key, value []byte // scratch
}

func (st *stager) stage(g *Group, batch replica.Batch) {
	if batch.Header != nil {
		st.stageHeader(g, *batch.Header)
	}
	// Only a writer moves the head, so it needs no lock to read it.
	if head := g.synced.log.head.point; head.seq-g.sketched >= st.store.limits.logChanges {
		st.storeSlotList(g, g.sketched, head.seq)
		g.mu.Lock()
		st.storeSketch(g, head, g.sketch)
		g.mu.Unlock()
	}
	log := &g.staged.log
	for i := range batch.Writes {
		if w := &batch.Writes[i]; w.Was != w.Now {
			log.add(st.stageRecord(g, w, log.head))
			g.staged.flush = st.store.position.Flushes
			st.stageConflict(g, w)
			if log.head.seq-log.chunked >= st.store.limits.chunkChanges {
				st.chunk(g)
			}
		}
	}
	g.lastStaged.Store(log.head.seq)
}

func (st *stager) stageHeader(g *Group, header replica.Header) {
	g.staged.saved = &savedHeader{header, st.store.position.Flushes}
	if counters := st.store.counters; counters != nil {
		st.store.fuse.Blow(counters.BeforeHeader(header)) // after which the commit does not reach the disk
	}
	set(st.batch, groupKey(st.key[:0], headerSpace, g.id), g.staged.saved.append(st.value[:0]))
}

// stageRecord writes a record, and returns the change that follows c.
func (st *stager) stageRecord(g *Group, w *replica.Write, c change) change {
	var e iblt.Edit
	if w.Was == (paxos.Record{}) {
		c.count++
		g.noteNewSlot(w.Slot)
	} else {
		st.value = w.Was.Append(st.value[:0])
		e.Was = iblt.Hash(w.Slot, st.value)
	}
	st.key, st.value = recordKey(st.key[:0], g.id, w.Slot), w.Now.Append(st.value[:0])
	set(st.batch, st.key, st.value)
	e.Now = iblt.Hash(w.Slot, st.value)
	g.edits = append(g.edits, e)
	c.seq, c.slot, c.hash, c.digest = c.seq+1, w.Slot, e.Now, c.digest.Minus(e.Was).Plus(e.Now)
	return c
}

// chunk moves a group's tail into a chunk, and prunes old ones.
func (st *stager) chunk(g *Group) {
	log := &g.staged.log
	if len(log.tail) == 0 {
		return
	}
	st.key = logKey(st.key[:0], g.id, log.head.seq)
	set(st.batch, st.key, log.tail)
	log.chunked, log.tail, g.journaled = log.head.seq, make([]byte, 0, len(log.tail)), 0
	// Open needs the changes since the stored sketch.
	seq := min(st.store.limits.pruneBefore(log.head, g.pruned), g.sketched)
	if seq > g.pruned {
		g.mu.Lock()
		seq = g.readers.spare(seq, log.head, time.Now())
		g.mu.Unlock()
	}
	if seq > g.pruned {
		_ = st.batch.DeleteRange(logKey(nil, g.id, 0), logKey(nil, g.id, seq), nil) // as for set
		g.pruned = seq
	}
}

// Free space that is reserved for Pebble's flushes and compactions. On a small disk both reserves are scaled down,
// so that reserveBytes is at most a quarter of the disk.
const (
	reserveBytes     = 256 << 20 // new logs, flushes and the compactions in progress
	openReserveBytes = 32 << 20  // the table that the logs become
)

// checkRoom refuses a write of about size bytes before the disk would. The few writes by which a node comes to free
// space, those of its map and of Discard, leave only the smaller reserve.
func (s *Store) checkRoom(reserve uint64, size int) error {
	if err := s.usable(); err != nil {
		return err
	}
	if s.fuse.IsWaiting() {
		return fmt.Errorf("%w: make room for %s", ErrFull, s.dir.path)
	}
	return s.dir.checkRoom(reserve, 2*uint64(size)) // a write goes to the log, and later to a table
}

func (d *directory) checkRoom(reserve, size uint64) error {
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil {
		return nil // not every file system can tell, and the fuse is still there
	}
	if need := min(reserve, usage.TotalBytes/(4*reserveBytes/reserve)) + size; usage.AvailBytes < need {
		return fmt.Errorf("%w: %s has %d MiB free and needs %d MiB; make room, and writing resumes",
			ErrFull, d.path, usage.AvailBytes>>20, need>>20+1)
	}
	return nil
}

func sizeOf(updates []Update) (size int) {
	for _, u := range updates {
		for i := range u.Batch.Writes {
			size += sizeOfRecord(u.Batch.Writes[i].Slot, u.Batch.Writes[i].Now)
		}
	}
	return size
}

// sizeOfRecord is a little more than a record takes with its slot, ballots included.
func sizeOfRecord(slot string, r paxos.Record) int {
	return len(slot) + len(r.Proposal.Owner) + len(r.Proposal.Key) + len(r.Proposal.Value) + len(r.Dispute) + 48
}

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
