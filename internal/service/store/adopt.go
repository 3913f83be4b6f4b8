package store

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/service/store/files"
)

// A node that votes has promised all that is in its directory, whoever put it there, and cp,
// rsync and tar flush nothing. So whatever the evidence, Open flushes what it finds.

// flushesAtOnce lets the kernel merge them into a few requests to the device.
const flushesAtOnce = 64

// seenTo matches what is flushed or replaced in other ways before Open returns. The live tables are
// listed by Pebble, package wal flushes its logs, and Pebble writes the rest anew.
var seenTo = regexp.MustCompile(`\.(sst|log)$|^(MANIFEST-|OPTIONS-|marker\.manifest\.|LOCK$)`)

// adopt makes the database durable, and the way to it. If it was just built, only the way is left.
func (s *Store) adopt(built bool) error {
	var tables, others []string
	err := s.use(func() (err error) {
		tables, others, err = s.lastingFiles()
		return err
	})
	if err != nil {
		return err
	}
	var flushes errgroup.Group
	flushes.SetLimit(flushesAtOnce)
	paths := slices.Concat(tables, others)
	for _, path := range paths {
		if !built {
			flushes.Go(func() error { return s.flushFound(path) })
		}
	}
	for _, path := range files.Holders(paths) {
		flushes.Go(func() error { return s.dir.flushHolder(path) })
	}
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
	err := files.SyncDir(d.fs, path)
	for _, notOurs := range []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
		if errors.Is(err, notOurs) {
			d.log.Info("cannot flush a directory above the data; if that was just moved there, run sync", "dir", path, "cause", err)
			return nil
		}
	}
	return err
}
