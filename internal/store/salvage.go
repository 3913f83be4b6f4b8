package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// salvageBatchBytes is how much Salvage hands over at once.
const salvageBatchBytes = 256 << 10

// Salvage hands over the records that can still be read from the files that were
// set aside. It is for when other replicas have been damaged too: it takes longer
// than a copy from sound ones. A slot may come more than once. It stops at take's
// first error.
//
// It needs no manifest: Record.Merge gives the same result in any order, so it
// reads every table and log there is. Each record that passes its checksum was
// once held here, and may be merged like any copy. Headers are left, since their
// cursors vouch for records that may be lost.
func (s *Store) Salvage(take func(group uint32, entries []replica.Entry) error) error {
	found, err := s.dir.survey()
	for n := found.lastDamaged; n > 0 && err == nil; n-- {
		if err = s.salvage(s.dir.damaged(n), take); errors.Is(err, fs.ErrNotExist) {
			err = nil // an operator has removed it
		}
	}
	return err
}

// HasDamagedFiles reports whether Salvage may find anything.
func (s *Store) HasDamagedFiles() bool {
	found, err := s.dir.survey()
	return err != nil || found.lastDamaged > 0
}

type salvager struct {
	take    func(uint32, []replica.Entry) error
	unsound map[uint32]bool // groups whose records were wrong despite their checksums
	// lineages are those that the tables name. A log whose first bytes are spoilt does not tell its own.
	lineages []uint64
	pending  map[uint32][]replica.Entry
	bytes    int
	err      error // of take; errors of the damaged files only end that file
}

func (s *Store) salvage(from string, take func(uint32, []replica.Entry) error) error {
	names, err := s.dir.fs.List(from)
	if err != nil {
		return err
	}
	disk := s.dir.fs
	sv := salvager{take: take, unsound: unsoundGroups(names), pending: map[uint32][]replica.Entry{}}
	atOnce := func(int) bool { return true }
	for _, name := range names {
		if isTable(name) && sv.err == nil {
			if err := readAgainOnError(func() error { return s.readTable(disk, disk.PathJoin(from, name), atOnce, sv.readTable) }); err != nil {
				s.dir.log.Warn("could not salvage all of a table", "file", name, "cause", err)
			}
		}
	}
	var commits []walEntry
	if err := readAgainOnError(func() (err error) { commits, err = readWAL(disk, from, sv.lineages...); return err }); err != nil {
		s.dir.log.Warn("could not salvage all of the logs", "cause", err)
	}
	for _, commit := range commits {
		sv.readCommit(commit.batch)
	}
	sv.handOver()
	return sv.err
}

// readAgainOnError keeps one failed call from costing what may be the last copy of a vote.
func readAgainOnError(read func() error) error {
	err := read()
	for i := 0; i < rereads && errors.As(err, new(syscall.Errno)); i++ {
		err = read()
	}
	return err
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
			sv.noteLineage(kv.K.UserKey, value)
		}
	}
	return it.Close()
}

func (sv *salvager) noteLineage(key, value []byte) {
	if !bytes.Equal(key, positionKey) {
		return
	}
	if p := new(position); p.decode(value) == nil {
		sv.lineages = append(sv.lineages, p.lineage)
	}
}

func (sv *salvager) readCommit(batch []byte) {
	for writes := batchrepr.Read(batch); ; {
		_, key, value, ok, _ := writes.Next() // it has passed its checksum
		if !ok {
			return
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
	id := groupOf(key)
	sv.pending[id] = append(sv.pending[id], replica.Entry{Slot: slotOf(key), Record: found})
	if sv.bytes += len(key) + len(value); sv.bytes >= salvageBatchBytes {
		sv.handOver()
	}
}

func (sv *salvager) handOver() {
	for id, entries := range sv.pending {
		if sv.err == nil {
			sv.err = sv.take(id, entries)
		}
	}
	clear(sv.pending)
	sv.bytes = 0
}
