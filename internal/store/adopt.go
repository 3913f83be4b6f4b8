package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// A replica's votes rest on every file in its directory, even on files that were put there by cp, rsync or tar,
// none of which calls fsync. So Open syncs the files that it finds.
//
// Syncing a clean file still costs a disk operation, and a large store has hundreds. So commits store an inventory
// of the files that are known to be synced, by their [fileIdentity], and Open skips those. An inventory that is
// out of date, or was copied from elsewhere, is safe: fewer files match it. journal/flushing-what-was-found.md has
// the measurements.

// inventory is the files and directories that the store rests on, all of them flushed.
type inventory struct {
	// Guarded by store.writing.
	tables map[string]fileIdentity // by path
	others []fileIdentity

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
	var known map[fileIdentity]bool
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
	take := func(path string, flushed bool, flush func(string) error) fileIdentity {
		id := identify(s.dir.fs, path)
		if !flushed && (id == unidentified || !known[id]) {
			flushes.Go(func() error { return flush(path) })
		}
		return id
	}
	inv := &s.inventory
	inv.tables = map[string]fileIdentity{}
	for _, path := range tables {
		inv.tables[path] = take(path, built, s.flushFound)
	}
	for _, path := range others {
		inv.others = append(inv.others, take(path, built, s.flushFound))
	}
	for _, path := range ancestorDirs(slices.Concat(tables, others)) {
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
			s.fuse.blow(errors.Join(fmt.Errorf("%s cannot be synced; check the disk, then start the node again: %w", path, err), s.noteSuspect(path)))
		}
		return nil
	})
}

// flushAncestor passes over a directory that is not ours to flush, such as a container's root.
func (d *directory) flushAncestor(path string) error {
	err := syncDir(d.fs, path)
	for _, notOurs := range []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
		if errors.Is(err, notOurs) {
			d.log.Info("cannot flush a directory above the data; if that was just moved there, run sync", "dir", path, "cause", err)
			return nil
		}
	}
	return err
}

func (s *Store) loadInventory() (map[fileIdentity]bool, error) {
	known := map[fileIdentity]bool{}
	return known, s.get(inventoryKey, func(b []byte) error {
		r := wire.NewReader(b)
		for r.Len() > 0 {
			known[fileIdentity(r.Word())] = true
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
	tables, b := make(map[string]fileIdentity, len(paths)), st.value[:0]
	for _, path := range paths {
		id, seen := inv.tables[path]
		if !seen {
			id = identify(s.dir.fs, path)
		}
		tables[path], b = id, wire.AppendWord(b, uint64(id))
	}
	for _, id := range inv.others {
		b = wire.AppendWord(b, uint64(id))
	}
	inv.tables = tables
	set(st.batch, inventoryKey, b)
}

// fileIdentity tells a file from its copies, and from itself before it was last changed.
// It is made of the inode's number and time of change, which no tool can set. It is
// only ever compared for equality, so the clock may be wrong, or jump.
type fileIdentity uint64

// unidentified is for a file system that cannot tell. It must not be taken to equal itself.
const unidentified fileIdentity = 0

// identify returns the identity of the file or directory at path.
func identify(fs vfs.FS, path string) fileIdentity {
	info, err := fs.Stat(path)
	if err != nil {
		return unidentified
	}
	return identityOf(info)
}

// ancestorDirs returns the directories that hold the names by which paths are reached:
// those above each, and those above the target of each symbolic link on the way.
func ancestorDirs(paths []string) (dirs []string) {
	seen := map[string]bool{}
	for pending := slices.Clone(paths); len(pending) > 0; pending = pending[1:] {
		path, err := filepath.Abs(pending[0])
		dir := filepath.Dir(path)
		if err != nil || seen[path] || dir == path {
			continue
		}
		seen[path], dirs, pending = true, append(dirs, dir), append(pending, dir)
		if target, err := os.Readlink(path); err == nil {
			if real, err := filepath.EvalSymlinks(dir); err == nil && !filepath.IsAbs(target) {
				target = filepath.Join(real, target)
			}
			pending = append(pending, target)
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}
