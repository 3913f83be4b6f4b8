package store

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/format4"
)

// A replica's votes rest on every file in its directory, even on files that were put there by cp, rsync or tar,
// none of which calls fsync. So Open syncs the files that it finds.
//
// Syncing a clean file still costs a disk operation, and a large store has hundreds. So commits store an inventory
// of the files that are known to be synced, by their [evidence.FileID], and Open skips those. An inventory that is
// out of date, or was copied from elsewhere, is safe: fewer files match it. journal/flushing-what-was-found.md has
// the measurements.

// inventory is the files and directories that the store rests on, all of them flushed.
type inventory struct {
	// Guarded by the turn of checkpoints.
	tables map[string]evidence.FileID // by path
	others []evidence.FileID

	unrecorded atomic.Pointer[[]byte] // what the next commit is to store
}

// flushesAtOnce is how many files are synced in parallel, so that the kernel can merge their requests to the
// device.
const flushesAtOnce = 64

// flushedElsewhere matches the files that are synced or replaced in other ways before Open returns. The live tables
// have a list of their own, wal.Begin syncs the logs, no vote rests on the change log, and the rest are written anew.
var flushedElsewhere = regexp.MustCompile(`\.(sst|log|changes)$|^(MANIFEST|MARKERS|SEAL-)|` + format4.FileName.String())

// flushFoundFiles syncs the database's files, and the directories on the path to them. A database that Open has
// just built is synced already, so only those directories are left.
func (s *Store) flushFoundFiles(built bool) error {
	var tables, others []string
	var known map[evidence.FileID]bool
	err := s.use(func() (err error) {
		if known, err = s.loadInventory(); err == nil {
			tables, others, err = s.lastingFiles()
		}
		return err
	})
	if err != nil {
		return err
	}

	var flushes errgroup.Group
	flushes.SetLimit(flushesAtOnce)
	take := func(path string, flushed bool, flush func(string) error) evidence.FileID {
		id := evidence.Identify(s.dir.FS, path)
		if !flushed && (id == evidence.Unidentified || !known[id]) {
			flushes.Go(func() error { return flush(path) })
		}
		return id
	}
	inv := &s.inventory
	inv.tables = map[string]evidence.FileID{}
	for _, path := range tables {
		inv.tables[path] = take(path, built, s.flushFound)
	}
	for _, path := range others {
		inv.others = append(inv.others, take(path, built, s.flushFound))
	}
	for _, path := range failstop.AncestorDirs(slices.Concat(tables, others, []string{s.dir.FS.PathJoin(s.path, datadir.ManifestName)})) {
		inv.others = append(inv.others, take(path, path == s.path, s.dir.FlushAncestor)) // the first checkpoint flushes that one
	}
	s.takeInventory()
	return errors.Join(flushes.Wait(), s.fuse.Err())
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

func (s *Store) loadInventory() (map[evidence.FileID]bool, error) {
	known := map[evidence.FileID]bool{}
	r := wire.NewReader(s.value(inventoryKey))
	for r.Len() > 0 {
		known[evidence.FileID(r.Word())] = true
	}
	return known, r.Finish()
}

// takeInventory has the next commit store the inventory. A table that Open did not find was written since, and no
// table is listed before it is synced.
func (s *Store) takeInventory() {
	inv, paths := &s.inventory, s.tables.Files()
	tables := make(map[string]evidence.FileID, len(paths))
	var b []byte
	for _, path := range paths {
		id, seen := inv.tables[path]
		if !seen {
			id = evidence.Identify(s.dir.FS, path)
		}
		tables[path], b = id, wire.AppendWord(b, uint64(id))
	}
	for _, id := range inv.others {
		b = wire.AppendWord(b, uint64(id))
	}
	inv.tables = tables
	inv.unrecorded.Store(&b)
}
