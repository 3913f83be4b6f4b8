package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FORMERLY package wal is the store's write-ahead log: two files that are overwritten in turn.
//
// Overwriting a file and syncing its data is the least that a disk can be asked for.
// To make, rename or lengthen a file costs three times that, since it commits the file
// system's journal too. Pebble's own log does so whenever a memtable fills, and starts
// small after every restart. These two keep their names and their length for good.
// journal/the-cheapest-flush.md has the measurements.

var names = [2]string{"a.log", "b.log"}

// keptLogBytes bounds the buffer that is kept from one commit to the next.
const keptLogBytes = 1 << 20

// WAL writes the commits of one lineage. It is not safe for concurrent use, and
// is of no more use after an error.
type WAL struct {
	fs      vfs.FS
	dir     string
	lineage uint64

	file    vfs.File
	current int       // which of names that is
	last    [2]uint64 // the number of the last commit in each file
	buffer  []byte
}

// BeginLog starts the log of a new lineage in dir. It overwrites the commits that are
// there, so they must all be in the tables, and dir must have been synced.
func BeginLog(disk vfs.FS, dir string, lineage uint64) (*WAL, error) {
	l := &WAL{fs: disk, dir: dir, lineage: lineage, current: 1}
	created := slices.ContainsFunc(names[:], func(name string) bool {
		_, err := disk.Stat(disk.PathJoin(dir, name))
		return err != nil
	})
	if err := l.rewind(); err != nil {
		return nil, err
	}
	// Both files are synced. If they were restored in place, a loss of power could
	// otherwise bring back later commits of another lineage, which read as damage.
	err := errors.Join(l.file.SyncData(), l.turn())
	if err != nil {
		return nil, err
	}
	if err = l.file.SyncData(); err == nil && created {
		err = SyncDir(disk, dir) // so that a later turn need not
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// rewind opens the current file at its start, and leaves it its length.
func (l *WAL) rewind() (err error) {
	l.file, err = l.fs.OpenReadWrite(l.fs.PathJoin(l.dir, names[l.current]), vfs.WriteCategoryUnspecified)
	return err
}

// turn goes on in the other file.
func (l *WAL) turn() error {
	if err := l.file.Close(); err != nil {
		return err
	}
	l.current = 1 - l.current
	return l.rewind()
}

// Append makes a commit durable, with one write and one sync. Numbers must rise.
func (l *WAL) Append(number uint64, batch []byte) error {
	frame := LogCommit{l.lineage, number, batch}.append(l.buffer[:0])
	if cap(frame) <= keptLogBytes {
		l.buffer = frame
	}
	l.last[l.current] = number
	if _, err := l.file.Write(frame); err != nil {
		return err
	}
	return l.file.SyncData()
}

// Release says that the commits up to a number are in the tables. If the other file
// holds no later one, the log goes on there; if it does, this one grows, and no commit waits.
func (l *WAL) Release(upTo uint64) error {
	if l.last[1-l.current] > upTo {
		return nil
	}
	return l.turn()
}

// Close writes nothing: a log ends where its last whole commit does.
func (l *WAL) Close() error { return l.file.Close() }
