package failstop

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/vfs"
)

// A group can lose only a minority of its disks, so a store is set aside only on evidence that its data is gone:
// bytes that were read and are wrong, a file that is missing, or a sector that stays unreadable on a working disk.
//
// One failed call is no such evidence. A bad sector and a disk that is briefly out of reach both give EIO. So the
// call ends this opening of the store, and leaves a note that names the file. The next Open tells the two apart.

// suspectFile is a failure after which the next Open must recheck a file.
type suspectFile struct {
	error
	path string
}

func (e suspectFile) Unwrap() error { return e.error }

// Database is the directory of one database, on a file system with no fuse.
type Database struct {
	FS   vfs.FS
	Path string
}

// damageNote is an empty file that records damage which was found while running.
const damageNote = "DAMAGED"

// A note of a suspect file is an empty file, with the suspect's name between these.
const suspectPrefix, suspectSuffix = "RECHECK-", ".note"

// NoteFailure makes sure that the next Open hears of damage, or of a suspect file.
func (d Database) NoteFailure(failure error) error {
	var suspect suspectFile
	if errors.Is(failure, ErrDamaged) {
		return errors.Join(failure, Note(d.FS, d.Path, damageNote))
	} else if errors.As(failure, &suspect) && suspect.path != d.Path {
		return errors.Join(failure, d.NoteSuspect(suspect.path))
	}
	return failure
}

// NoteSuspect has the next Open read a file again, and write it back.
func (d Database) NoteSuspect(path string) error {
	return Note(d.FS, d.Path, suspectPrefix+d.FS.PathBase(path)+suspectSuffix)
}

// ReadNotes acts on the notes that earlier openings left in the database.
func (d Database) ReadNotes() error {
	names, err := d.FS.List(d.Path)
	for _, name := range names {
		if name == damageNote {
			return fmt.Errorf("%w: that was found while it last ran", ErrDamaged)
		} else if err == nil && strings.HasPrefix(name, suspectPrefix) {
			err = d.recheck(name)
		}
	}
	return ExplainUnreadable(err)
}

// rereads is how often one sector must fail again, each time between two probes that show the disk to work. On a disk
// that fails at random, at whatever rate, a probe passes and the next read fails less than one time in four.
const rereads = 16

// ErrBadSector is damage that may yet pass, as when a part of a storage server is out of reach.
var ErrBadSector = fmt.Errorf("%w: one file stays unreadable on a disk that works", ErrDamaged)

// insist reads a sector that has failed.
func (d Database) insist(path string, file vfs.File, sector []byte, offset int64) (err error) {
	for range rereads {
		if err := d.Probe(path); err != nil {
			return err
		}
		DropCached(file) // or the kernel would try all of a large page again
		if _, err = file.ReadAt(sector, offset); !isUnreadable(err) {
			return err
		}
	}
	return cmp.Or(d.Probe(path), fmt.Errorf("%w, at offset %d: %w", ErrBadSector, offset, err))
}

// recheck reads the file that a note names, and writes the same bytes back. The writing is for a file whose sync
// failed: Linux then marks its pages as clean, and still serves them, so another sync alone would falsely succeed.
func (d Database) recheck(note string) error {
	notePath := d.FS.PathJoin(d.Path, note)
	path := d.FS.PathJoin(d.Path, strings.TrimSuffix(strings.TrimPrefix(note, suspectPrefix), suspectSuffix))
	if err := d.Probe(path); err != nil { // the file may come from the cache, and a failing disk is not to be written
		return err
	}
	content, err := readAround(d.FS, path, func(file vfs.File, sector []byte, offset int64) error { return d.insist(path, file, sector, offset) })
	if err == nil && len(content) > 0 {
		err = d.overwrite(path, content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // a missing file is for the start to judge
		return err
	}
	return d.FS.Remove(notePath)
}

const (
	// probeBytes is more than a file system keeps with a file's inode, which stays in memory.
	probeBytes = 16 << 10
	// probeName is a file in the database that holds nothing of use.
	probeName = "PROBE"
	// probedTables is how many tables a probe reads.
	probedTables = 8
)

// Probe fails unless the disk works, apart from a suspect file. The page cache proves nothing, so it reads from the
// device. A device too may cache what was written lately, so one file that can be read proves little. A file that
// it has just written, both logs and the oldest tables must all be.
func (d Database) Probe(suspect string) error {
	fresh := d.FS.PathJoin(d.Path, probeName)
	noise := make([]byte, probeBytes) // zeros may be stored as a hole
	for i := range noise {
		noise[i] = byte(rand.Uint32())
	}
	if err := d.overwrite(fresh, noise); err != nil {
		return err
	}
	if err := errors.Join(d.readUncached(fresh), d.FS.Remove(fresh)); err != nil {
		return err
	}
	names, err := d.FS.List(d.Path)
	slices.Sort(names)
	logs := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !IsLog(name) })
	tables := slices.DeleteFunc(names, func(name string) bool { return !IsTable(name) })
	for _, name := range slices.Concat(logs, tables[:min(len(tables), probedTables)]) {
		if path := d.FS.PathJoin(d.Path, name); path != suspect && err == nil {
			err = d.readUncached(path)
		}
	}
	return err
}

// readUncached reads the first byte of a file from the device or, since that may be in a bad sector, the last.
// A file that is missing or empty passes.
func (d Database) readUncached(path string) error {
	file, err := d.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	DropCached(file)
	for _, offset := range []int64{0, info.Size() - 1} {
		var n int
		if n, err = file.ReadAt(make([]byte, 1), offset); n == 1 {
			return nil
		}
	}
	return err
}

// overwrite durably replaces the start of a file, in place.
func (d Database) overwrite(path string, content []byte) error {
	file, err := d.FS.OpenReadWrite(path)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
