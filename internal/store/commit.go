package store

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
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
	s.awaitCheckpoint()
	s.writing.Lock()
	defer s.writing.Unlock()
	size := sizeOf(updates)
	if err := s.checkRoom(s.commitReserve(), size); err != nil {
		return err
	}
	return s.write(func(f *frame) {
		f.bytes = slices.Grow(f.bytes, size)
		for i, warmed := 0, 0; i < len(updates); i++ {
			if i == warmed {
				warmed += f.warm(updates[i:])
			}
			u := &updates[i]
			if f.group(u.Group); u.Batch.Header != nil {
				s.fuse.Blow(s.counters.BeforeHeader(*u.Batch.Header)) // after which the commit does not reach the disk
				f.header(u.Batch.Header)
			}
			f.writes(u.Group, u.Batch.Writes)
			if u.Batch.Markers != nil {
				f.markers(u.Group, u.Batch.Markers)
			}
		}
	})
}

// write is the only way to change the store: it syncs what fill adds, together with the next position, then moves the
// rollback counter, and only then shows the commit to readers. The caller holds s.writing.
func (s *Store) write(fill func(*frame)) error {
	return s.use(func() error {
		frame := s.encode(fill)
		if err := cmp.Or(s.log.append(s.position.Flushes, frame), s.fuse.Err()); err != nil {
			return err
		}
		s.fuse.Blow(s.counters.Advance(s.position.Stamp))
		s.identity.NoteProgress(s.position.Flushes, time.Now())
		if err := s.fuse.Err(); err != nil {
			return err
		}
		if err := s.apply(frame); err != nil {
			return err
		}
		s.checkpointIfDue()
		return nil
	})
}

// encode moves on to the next position, and returns its frame, which is valid until the next call.
func (s *Store) encode(fill func(*frame)) []byte {
	s.position.Flushes++
	s.position.token = rand.Uint64()
	f := &s.frame
	if cap(f.bytes) > keptLogBytes {
		*f = frame{}
	}
	f.begin(&s.position)
	if record := s.inventory.unrecorded.Swap(nil); record != nil {
		f.value(inventoryKey, *record)
	}
	if record := s.identity.TakeRecord(); record != nil {
		f.value(metaKey(identityKey), record)
	}
	fill(f)
	return f.bytes
}

// apply shows a durable commit to readers.
func (s *Store) apply(frame []byte) (err error) {
	var f frameReader
	f.begin(frame)
	s.bookmarks.Lock()
	defer s.bookmarks.Unlock()
	s.bookmarks.shown = f.position.Flushes
	var g *Group // locked
	encoded := s.frame.groups
	weight, targets := len(frame), s.frame.targets[min(warmAhead, len(s.frame.targets)):]
	for err == nil && f.next() {
		weight += entryBytes
		switch f.kind {
		case opValue:
			s.mu.Lock()
			s.values[string(f.key)] = bytes.Clone(f.value)
			s.mu.Unlock()
		case opTables:
			s.noteTables(f.tables)
		case opGroup:
			g.leaveCommit()
			if len(encoded) > 0 && encoded[0].id == f.group { // which spares a look-up, except in a replay
				g, encoded = encoded[0], encoded[1:]
			} else {
				g = s.Group(f.group)
			}
			g.mu.Lock()
			if g.head.seq != f.seq {
				err = fmt.Errorf("a commit follows change %d of group %d, which is at %d", f.seq, g.id, g.head.seq)
			}
		case opHeader:
			g.saved.flush = f.position.Flushes
			g.saved.Header, err = replica.DecodeHeader(f.value)
		case opMarkers:
			g.applyMarkers(f.added)
		case opRestate:
			g.applyRestatement(&f)
		case opNew, opReplace, opRewrite, opMark:
			if len(targets) > 0 {
				targets[0].warm()
				targets = targets[1:]
			}
			err = g.applyWrite(&f)
		}
	}
	g.leaveCommit()
	s.checkpoints.weight.Add(int64(weight))
	return cmp.Or(err, f.Finish())
}

func (g *Group) applyWrite(f *frameReader) error {
	t, slot := g.young, textOf(f.key)
	e := entry{hash: f.was, mark: f.position.mark(), traits: f.traits}
	if f.kind == opNew {
		g.count++
	}
	if f.kind != opMark {
		e.chunk, e.offset = t.keep(f.both)
	} else {
		if f.back-1 >= uint64(len(t.entries)) {
			return fmt.Errorf("a decision of group %d has no vote", g.id)
		}
		vote := &t.entries[len(t.entries)-int(f.back)]
		slot, e.chunk, e.offset, e.skip = t.slotOf(vote), vote.chunk, vote.offset, f.skip
	}
	g.noteStep()
	t.add(slot, e)
	if e.traits&conflicted != 0 || len(g.conflicts) > 0 {
		g.conflicts.set(slot, e.traits&conflicted != 0)
	}
	g.head, g.flush = point{f.seq, e.mark}, f.position.Flushes
	return nil
}

// leaveCommit unlocks a group, if there is one, whose part of a commit has been applied.
func (g *Group) leaveCommit() {
	if g == nil {
		return
	}
	due := !g.queued && g.young.hasStepToSum()
	g.queued = g.queued || due
	if g.mu.Unlock(); due {
		g.store.toSum.add(g)
	}
}

// Free space that is reserved for checkpoints and merges. On a small disk both reserves are scaled down,
// so that reserveBytes is at most a quarter of the disk.
const (
	reserveBytes     = 256 << 20 // longer logs, checkpoints and the merge in progress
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
			w := &u.Batch.Writes[i]
			size += len(w.Slot) + len(w.Now.Proposal.Value) + len(w.Now.Dispute) + 128 // for a usual key and ballots
		}
	}
	return size
}

// sizeOfRecord is a little more than a record takes with its slot, ballots included.
func sizeOfRecord(slot string, r paxos.Record) int {
	return len(slot) + len(r.Proposal.Owner) + len(r.Proposal.Key) + len(r.Proposal.Value) + len(r.Dispute) + 48
}
