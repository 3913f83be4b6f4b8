package store

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/verdict-project/verdict/internal/store/format4"
	"github.com/verdict-project/verdict/internal/store/inventory"
)

// flushedElsewhere matches the files that are synced or replaced in other ways before Open returns. The live tables
// have a list of their own, wal.Begin syncs the logs, no vote rests on the change log, and the rest are written anew.
var flushedElsewhere = regexp.MustCompile(`\.(sst|log|changes)$|^(MANIFEST|MARKERS|SEAL-)|` + format4.FileName.String())

// flushFoundFiles syncs the database's files, and the directories on the path to them: see package inventory.
func (s *Store) flushFoundFiles(built bool) error {
	found := inventory.Found{Database: s.path, Built: built}
	err := s.use(func() (err error) {
		if found.Known, err = inventory.Decode(s.value(inventoryKey)); err == nil {
			found.Tables, found.Others, err = s.lastingFiles()
		}
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(s.inventory.Adopt(s.dir.Dir, found, s.flushFound), s.fuse.Err())
}

// lastingFiles returns the paths of the files that the new lineage will go on using.
func (s *Store) lastingFiles() (tables, others []string, err error) {
	names, err := s.fuse.List(s.path)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.DeleteFunc(names, flushedElsewhere.MatchString) {
		others = append(others, s.dir.FS.PathJoin(s.path, name))
	}
	return s.tables.Files(), others, nil
}

// flushFound leaves a note of each file whose sync fails, since only writing it again can make it durable.
func (s *Store) flushFound(path string) error {
	return s.use(func() error {
		file, err := s.fuse.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := file.Sync(); err != nil {
			s.fuse.Blow(errors.Join(fmt.Errorf("%s cannot be synced; check the disk, then start the node again: %w", path, err), s.notes().NoteSuspect(path)))
		}
		return nil
	})
}

// takeInventory has the next commit store the inventory. The caller has the turn of checkpoints.
func (s *Store) takeInventory() { s.inventory.Take(s.dir.FS, s.tables.Files()) }
