package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble keeps no log here. A commit is durable once it is in the store's own (package wal),
// and is then applied to Pebble, which moves whole commits to its tables, the oldest first.
// So the position in the tables says which commits Open must apply again, and which
// may be overwritten.

// persist makes the commit at s.position durable, and applies it.
func (s *Store) persist(batch *pebble.Batch) error {
	if s.log == nil {
		// The first commit of a lineage goes to the tables, and all that was replayed
		// with it. The log can then start afresh, with no torn commit of its lineage in it.
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		return s.db.Flush()
	}
	if err := s.appendToLog(batch); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// appendToLog is the part of a commit that waits for the disk.
func (s *Store) appendToLog(batch *pebble.Batch) error {
	if s.tablesGrew.Swap(false) {
		if err := s.releaseLog(); err != nil {
			return err
		}
	}
	return s.log.Append(s.position.Flushes, batch.Repr())
}

// beginLog follows the first commit of a lineage.
func (s *Store) beginLog() error {
	log, err := BeginLog(s.fuse, s.path, s.position.Lineage)
	if err == nil {
		s.log = log
		s.tablesGrew.Store(false)
	}
	return err
}

// releaseLog tells the log how far the tables go.
func (s *Store) releaseLog() error {
	var stored position
	err := s.iterate(&pebble.IterOptions{OnlyReadGuaranteedDurable: true}, func(it *pebble.Iterator) error {
		if !it.SeekPrefixGE(positionKey) {
			return errors.New("its tables hold no position")
		}
		return stored.decode(it.Value())
	})
	if err != nil {
		return err
	}
	return s.log.Release(stored.Flushes)
}

// replay applies the commits that follow the tables' last, and loads the position after them.
// Each was synced before the next was written, so only the last can be torn, and a gap is
// damage. Whether that last one had been confirmed is for the rollback counter to say.
func (s *Store) replay() error {
	if err := s.loadPosition(); err != nil {
		return err
	}
	commits, err := ReadLog(s.dir.fs, s.path, s.position.Lineage)
	if err != nil {
		return err
	}
	commits = slices.DeleteFunc(commits, func(c LogCommit) bool { return c.Number <= s.position.Flushes })
	for i, c := range commits {
		if next := s.position.Flushes + 1 + uint64(i); c.Number != next || c.Lineage != s.position.Lineage {
			return fmt.Errorf("%w: commit %d is in neither its tables nor its logs", ErrDamaged, next)
		}
	}
	for _, c := range commits {
		if err := s.apply(c.Batch); err != nil {
			return err
		}
	}
	return s.loadPosition()
}

func (s *Store) apply(encoded []byte) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := batch.SetRepr(slices.Clone(encoded)); err != nil { // which keeps the memory
		return err
	}
	return batch.Commit(pebble.NoSync)
}
