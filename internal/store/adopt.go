package store

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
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
	// Guarded by store.writing.
	tables map[string]evidence.FileID // by path
	others []evidence.FileID

	outdated atomic.Bool // the stored inventory must be written again
}

// flushesAtOnce is how many files are synced in parallel, so that the kernel can merge their requests to the
// device.
const flushesAtOnce = 64

// flushedElsewhere matches the files that are synced or replaced in other ways before Open returns. The live
// tables are listed by Pebble, beginWAL syncs the logs, no vote rests on a list of blocks, and the rest are written anew.
var flushedElsewhere = regexp.MustCompile(`\.(sst|log|blocks)$|^(MANIFEST-|OPTIONS-|SEAL-|marker\.manifest\.|LOCK$)`)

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
		id := evidence.Identify(s.dir.fs, path)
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
	for _, path := range failstop.AncestorDirs(slices.Concat(tables, others)) {
		inv.others = append(inv.others, take(path, path == s.path, s.dir.flushAncestor)) // Pebble has flushed its own
	}
	inv.outdated.Store(true)
	return errors.Join(flushes.Wait(), s.fuse.Err())
}

// lastingFiles returns the paths of the files that the new lineage will go on using.
func (s *Store) lastingFiles() (tables, others []string, err error) {
	names, err := s.fuse.List(s.path)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.DeleteFunc(names, flushedElsewhere.MatchString) {
		others = append(others, s.dir.fs.PathJoin(s.path, name))
	}
	tables, err = s.tables()
	return tables, others, err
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

// flushAncestor passes over a directory that is not ours to flush, such as a container's root.
func (d *directory) flushAncestor(path string) error {
	err := failstop.SyncDir(d.fs, path)
	for _, notOurs := range []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
		if errors.Is(err, notOurs) {
			d.log.Info("cannot flush a directory above the data; if that was just moved there, run sync", "dir", path, "cause", err)
			return nil
		}
	}
	return err
}

func (s *Store) loadInventory() (map[evidence.FileID]bool, error) {
	known := map[evidence.FileID]bool{}
	return known, s.get(inventoryKey, func(b []byte) error {
		r := wire.NewReader(b)
		for r.Len() > 0 {
			known[evidence.FileID(r.Word())] = true
		}
		return r.Finish()
	})
}

// stageInventory stores the inventory if the tables have changed. A table that Open did not find was written by
// Pebble since, and is synced: Pebble lists no table before it has synced it.
func (st *stager) stageInventory() {
	s, inv := st.store, &st.store.inventory
	if !inv.outdated.Swap(false) {
		return
	}
	paths, _ := s.tables() // an inventory that lacks tables is safe
	tables, b := make(map[string]evidence.FileID, len(paths)), st.value[:0]
	for _, path := range paths {
		id, seen := inv.tables[path]
		if !seen {
			id = evidence.Identify(s.dir.fs, path)
		}
		tables[path], b = id, wire.AppendWord(b, uint64(id))
	}
	for _, id := range inv.others {
		b = wire.AppendWord(b, uint64(id))
	}
	inv.tables = tables
	set(st.batch, inventoryKey, b)
}
