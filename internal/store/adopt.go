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
)

// A node that votes has promised all that is in its directory, whoever put it there, and cp,
// rsync and tar flush nothing. So whatever the evidence, Open flushes what it finds.
//
// But to flush a clean file costs the disk an operation too, and a large store has hundreds. So commits
// carry an inventory of the files that are known to be flushed, by their [Identity], and Open
// passes over those. An inventory that is old, or was copied from elsewhere, only spares fewer.
// journal/flushing-what-was-found.md has the measurements.

// inventory is the files and directories that the store rests on, all of them flushed.
type inventory struct {
	// Guarded by store.writing.
	tables map[string]Identity // by path
	others []Identity

	outdated atomic.Bool // the stored one is
}

// flushesAtOnce lets the kernel merge them into a few requests to the device.
const flushesAtOnce = 64

// seenTo matches what is flushed or replaced in other ways before Open returns. The live tables are
// listed by Pebble, package wal flushes its logs, and Pebble writes the rest anew.
var seenTo = regexp.MustCompile(`\.(sst|log)$|^(MANIFEST-|OPTIONS-|marker\.manifest\.|LOCK$)`)

// adopt makes the database durable, and the way to it. If it was just built, only the way is left.
func (s *Store) adopt(built bool) error {
	var tables, others []string
	var known map[Identity]bool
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
	take := func(path string, flushed bool, flush func(string) error) Identity {
		id := Identify(s.dir.fs, path)
		if !flushed && (id == Unidentified || !known[id]) {
			flushes.Go(func() error { return flush(path) })
		}
		return id
	}
	inv := &s.inventory
	inv.tables = map[string]Identity{}
	for _, path := range tables {
		inv.tables[path] = take(path, built, s.flushFound)
	}
	for _, path := range others {
		inv.others = append(inv.others, take(path, built, s.flushFound))
	}
	for _, path := range LockHolders(slices.Concat(tables, others)) {
		inv.others = append(inv.others, take(path, path == s.path, s.dir.flushHolder)) // Pebble has flushed its own
	}
	inv.outdated.Store(true)
	return errors.Join(flushes.Wait(), s.fuse.Err())
}

// lastingFiles returns the paths of the files that the new lineage will go on using.
func (s *Store) lastingFiles() (tables, others []string, err error) {
	names, err := s.dir.fs.List(s.path)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.DeleteFunc(names, seenTo.MatchString) {
		others = append(others, s.dir.fs.PathJoin(s.path, name))
	}
	tables, err = s.tables()
	return tables, others, err
}

// flushFound takes a failed flush for damage. The system has then dropped what it could not write but
// still shows it, and the next start's flush would succeed.
func (s *Store) flushFound(path string) error {
	return s.use(func() error {
		file, err := s.dir.fs.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := file.Sync(); err != nil {
			return fmt.Errorf("%w: %s cannot be flushed: %w", ErrDamaged, path, err)
		}
		return nil
	})
}

// flushHolder passes over a directory that is not ours to flush, such as a container's root.
func (d *directory) flushHolder(path string) error {
	err := SyncDir(d.fs, path)
	for _, notOurs := range []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
		if errors.Is(err, notOurs) {
			d.log.Info("cannot flush a directory above the data; if that was just moved there, run sync", "dir", path, "cause", err)
			return nil
		}
	}
	return err
}

func (s *Store) loadInventory() (map[Identity]bool, error) {
	known := map[Identity]bool{}
	return known, s.get(inventoryKey, func(b []byte) error {
		r := wire.NewReader(b)
		for r.Len() > 0 {
			known[Identity(r.Word())] = true
		}
		return r.Finish()
	})
}

// stageInventory stores the inventory if the tables have changed. One that adopt
// did not see is Pebble's work, which lists no table before it has flushed it.
func (st *stager) stageInventory() {
	s, inv := st.store, &st.store.inventory
	if !inv.outdated.Swap(false) {
		return
	}
	paths, _ := s.tables() // to list fewer is safe
	tables, b := make(map[string]Identity, len(paths)), st.value[:0]
	for _, path := range paths {
		id, seen := inv.tables[path]
		if !seen {
			id = Identify(s.dir.fs, path)
		}
		tables[path], b = id, wire.AppendWord(b, uint64(id))
	}
	for _, id := range inv.others {
		b = wire.AppendWord(b, uint64(id))
	}
	inv.tables = tables
	set(st.batch, inventoryKey, b)
}
