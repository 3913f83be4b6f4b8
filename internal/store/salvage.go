package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/verdict-project/verdict/internal/paxos"
	"github.com/verdict-project/verdict/internal/replica"
)

// salvageBatchBytes is how much salvage commits at once.
const salvageBatchBytes = 1 << 20

// salvager copies the records that can still be read from a damaged database,
// in case other replicas have been damaged too.
//
// It needs no manifest: Record.Merge gives the same result in any order, so it
// reads every table and log there is. Each record that passes its checksum was
// once held here, which is all that a replica that is Behind asks of its disk.
// Headers are left, since their cursors vouch for records that may be lost.
type salvager struct {
	store   *Store
	unsound map[uint32]bool // groups whose records were wrong despite their checksums
	pending map[uint32]map[string]paxos.Record
	bytes   int
	err     error // of store; errors of the damaged files only end that file
}

// salvage fills s, which is being built, from the directory from.
func (s *Store) salvage(from string) error {
	names, err := s.dir.fs.List(from)
	if err != nil {
		return err
	}
	sv := salvager{store: s, unsound: unsoundGroups(names), pending: map[uint32]map[string]paxos.Record{}}
	for _, name := range names {
		if isTable(name) && sv.err == nil {
			if err := s.readTable(s.dir.fs.PathJoin(from, name), sv.readTable); err != nil {
				s.dir.log.Warn("could not salvage all of a table", "file", name, "cause", err)
			}
		}
	}
	logs, err := wal.Scan(wal.Dir{FS: s.dir.fs, Dirname: from})
	if err != nil {
		s.dir.log.Warn("could not salvage the logs", "cause", err)
	}
	for _, log := range logs {
		sv.readLog(log.OpenForRead())
	}
	sv.commit()
	if errors.Is(sv.err, ErrFull) {
		s.dir.log.Warn("no room to salvage more", "cause", sv.err)
		return nil
	}
	return sv.err
}

// unsoundNote names the file that keeps a group from being salvaged.
const unsoundNote = "UNSOUND-GROUP-%d"

func unsoundGroups(names []string) map[uint32]bool {
	groups := map[uint32]bool{}
	for _, name := range names {
		var id uint32
		if _, err := fmt.Sscanf(name, unsoundNote, &id); err == nil {
			groups[id] = true
		}
	}
	return groups
}

// readTable reads up to a bad block from the front, and then from the back.
func (sv *salvager) readTable(table *sstable.Reader) error {
	if err := sv.readTableFromOneEnd(table, false); err != nil {
		_ = sv.readTableFromOneEnd(table, true) // ends at a bad block too
		return err
	}
	return nil
}

func (sv *salvager) readTableFromOneEnd(table *sstable.Reader, backwards bool) error {
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	first, next := it.First, it.Next
	if backwards {
		first, next = it.Last, it.Prev
	}
	for kv := first(); kv != nil; kv = next() {
		if value, _, err := kv.Value(nil); err == nil {
			sv.add(kv.K.UserKey, value)
		}
	}
	return it.Close()
}

// readLog reads up to the first error, which is also how a sound log ends.
func (sv *salvager) readLog(log wal.Reader) {
	defer log.Close()
	for {
		commit, _, err := log.NextRecord()
		if err != nil || sv.readCommit(commit) != nil {
			return
		}
	}
}

func (sv *salvager) readCommit(commit io.Reader) error {
	b, err := io.ReadAll(commit)
	if err != nil {
		return err
	}
	for writes := batchrepr.Read(b); ; {
		_, key, value, ok, err := writes.Next()
		if !ok {
			return err
		}
		sv.add(key, value)
	}
}

func (sv *salvager) add(key, value []byte) {
	if sv.err != nil || len(key) < groupKeyLen || key[0] != recordSpace || sv.unsound[groupOf(key)] {
		return
	}
	found, err := decodeRecord(value)
	if err != nil {
		return
	}
	id, slot := groupOf(key), slotOf(key)
	if sv.pending[id] == nil {
		sv.pending[id] = map[string]paxos.Record{}
	}
	sv.pending[id][slot] = sv.pending[id][slot].Merge(found)
	if sv.bytes += len(key) + len(value); sv.bytes >= salvageBatchBytes {
		sv.commit()
	}
}

func (sv *salvager) commit() {
	if sv.err != nil {
		return
	}
	var updates []Update
	for id, records := range sv.pending {
		update, err := sv.store.merging(id, records)
		if err != nil {
			sv.err = err
			return
		}
		updates = append(updates, update)
	}
	clear(sv.pending)
	sv.bytes, sv.err = 0, sv.store.Commit(updates)
}

// merging returns the update that merges records into a group.
func (s *Store) merging(id uint32, records map[string]paxos.Record) (Update, error) {
	u := Update{Group: s.Group(id)}
	for _, slot := range slices.Sorted(maps.Keys(records)) {
		was, err := u.Group.Record(slot)
		if err != nil {
			return u, err
		}
		u.Batch.Writes = append(u.Batch.Writes, replica.Write{Slot: slot, Was: was, Now: was.Merge(records[slot])})
	}
	return u, nil
}
