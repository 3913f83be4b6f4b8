package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A group can lose only a minority of its disks, so a store is set aside only on evidence that its data is gone:
// bytes that were read and are wrong, a file that is missing, or a file that stays unreadable on a working disk.
//
// One failed call is no such evidence. A bad sector and a disk that is briefly out of reach both give EIO. So the
// call ends this opening of the store, and leaves a note that names the file. The next Open tells the two apart.

// classify wraps an error in ErrDamaged if it is about what the files hold, and not about a call that failed.
//
// Pebble often reports a failed read as corruption, or without its cause. That never counts, because the fuse has
// seen the failed read first, and keeps only the first failure.
func classify(err error) error {
	var errno syscall.Errno
	if errors.Is(err, ErrDamaged) || errors.As(err, &errno) && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// explainUnreadable adds ErrUnreadable to the error of a read, if it is one that a bad sector or a file system's
// own checksum can cause.
func explainUnreadable(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// suspectFile is a failure after which the next Open must recheck a file.
type suspectFile struct {
	error
	path string
}

func (e suspectFile) Unwrap() error { return e.error }

// A note of a suspect file is an empty file, with the suspect's name between these.
const suspectPrefix, suspectSuffix = "RECHECK-", ".note"

// noteFailure makes sure that the next Open hears of damage, or of a suspect file.
func (s *Store) noteFailure(failure error) error {
	var suspect suspectFile
	if errors.Is(failure, ErrDamaged) {
		return errors.Join(failure, s.dir.note(s.path, damageNote))
	} else if errors.As(failure, &suspect) && suspect.path != s.path {
		return errors.Join(failure, s.noteSuspect(suspect.path))
	}
	return failure
}

func (s *Store) noteSuspect(path string) error {
	return s.dir.note(s.path, suspectPrefix+s.dir.fs.PathBase(path)+suspectSuffix)
}

// readNotes acts on the notes that earlier openings left in the live database.
func (d *directory) readNotes() error {
	names, err := d.fs.List(d.live())
	for _, name := range names {
		if name == damageNote {
			return fmt.Errorf("%w: that was found while it last ran", ErrDamaged)
		} else if err == nil && strings.HasPrefix(name, suspectPrefix) {
			err = d.recheck(name)
		}
	}
	return explainUnreadable(err)
}

// rereads is how often a suspect file must fail again, each time between two probes that show the disk to work.
const rereads = 2

// recheck reads the file that a note names, and writes the same bytes back. The writing is for a file whose sync
// failed: Linux then marks its pages as clean, and still serves them, so another sync alone would falsely succeed.
func (d *directory) recheck(note string) (err error) {
	notePath := d.fs.PathJoin(d.live(), note)
	path := d.fs.PathJoin(d.live(), strings.TrimSuffix(strings.TrimPrefix(note, suspectPrefix), suspectSuffix))
	var content []byte
	for range rereads {
		if err := d.probe(path); err != nil {
			return err
		}
		if content, err = readFile(d.fs, path); !errors.Is(explainUnreadable(err), ErrUnreadable) {
			break
		}
	}
	if errors.Is(explainUnreadable(err), ErrUnreadable) {
		return cmp.Or(d.probe(path), fmt.Errorf("%w: one file stays unreadable on a disk that works: %w", ErrDamaged, err))
	}
	if err == nil && len(content) > 0 {
		err = d.overwrite(path, content)
	}
	if err != nil {
		return err
	}
	return d.fs.Remove(notePath)
}

const (
	// sectorBytes is the least that a disk loses at once.
	sectorBytes = 512
	// probeBytes is more than a file system keeps with a file's inode, which stays in memory.
	probeBytes = 16 << 10
	// probeName is a file in the live database that holds nothing of use.
	probeName = "PROBE"
	// probedTables is how many tables a probe reads.
	probedTables = 8
)

// probe fails unless the disk works, apart from a suspect file. The page cache proves nothing, so it reads from the
// device. A device too may cache what was written lately, so one file that can be read proves little. A file that
// it has just written, both logs and the oldest tables must all be.
func (d *directory) probe(suspect string) error {
	fresh := d.fs.PathJoin(d.live(), probeName)
	noise := make([]byte, probeBytes) // zeros may be stored as a hole
	for i := range noise {
		noise[i] = byte(rand.Uint32())
	}
	if err := d.overwrite(fresh, noise); err != nil {
		return err
	}
	if err := errors.Join(d.readUncached(fresh), d.fs.Remove(fresh)); err != nil {
		return err
	}
	names, err := d.fs.List(d.live())
	tables := slices.Sorted(slices.Values(slices.DeleteFunc(names, func(name string) bool { return !isTable(name) })))
	for _, name := range slices.Concat(walNames[:], tables[:min(len(tables), probedTables)]) {
		if path := d.fs.PathJoin(d.live(), name); path != suspect && err == nil {
			err = d.readUncached(path)
		}
	}
	return err
}

// readUncached reads the first byte of a file from the device or, since that may be in a bad sector, the last.
// A file that is missing or empty passes.
func (d *directory) readUncached(path string) error {
	file, err := d.fs.Open(path)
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
	dropCached(file)
	for _, offset := range []int64{0, info.Size() - 1} {
		var n int
		if n, err = file.ReadAt(make([]byte, 1), offset); n == 1 {
			return nil
		}
	}
	return err
}

// readSectors reads a file around its bad sectors. It returns their offsets, and zeros in their place.
func readSectors(disk vfs.FS, path string) (content []byte, bad []int64, err error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	content = make([]byte, info.Size())
	var read func(from, to int64)
	read = func(from, to int64) {
		switch n, failure := file.ReadAt(content[from:to], from); {
		case int64(n) == to-from:
		case !errors.Is(explainUnreadable(failure), ErrUnreadable):
			err = cmp.Or(err, failure)
		case to-from <= sectorBytes:
			clear(content[from:to])
			bad = append(bad, from)
		default:
			middle := from + max(1, (to-from)/sectorBytes/2)*sectorBytes
			read(from, middle)
			read(middle, to)
		}
	}
	read(0, info.Size())
	return content, bad, err
}

// overwrite durably replaces the start of a file, in place.
func (d *directory) overwrite(path string, content []byte) error {
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// The fuse's reads. A failed one blows the fuse, and is returned to Pebble too.

// checkRead returns err. The end of a file and a missing file are answers, which the caller judges.
func (f *fuse) checkRead(path string, err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if failure := explainUnreadable(err); errors.Is(failure, ErrUnreadable) {
		f.blow(suspectFile{failure, path})
	} else {
		f.blow(err)
	}
	return err
}

func (f *fuse) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return names, f.checkRead(f.path, err)
}

func (f *fuse) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	return info, f.checkRead(name, err)
}

func (f *fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, f.checkRead(f.path, err)
	}
	return &fusedFile{File: dir, fuse: f, name: name}, nil
}

func (f *fuse) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, opts...)
	if err != nil {
		return nil, f.checkRead(name, err)
	}
	return &checkedFile{file, f, name}, nil
}

// checkedFile is a file that is open for reading.
type checkedFile struct {
	vfs.File
	fuse *fuse
	name string
}

func (f *checkedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fuse.checkRead(f.name, err)
}

func (f *checkedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fuse.checkRead(f.name, err)
}

// ReadAt, which is how tables are read, fails once the fuse has blown. On a bad checksum Pebble tries every
// single-bit flip, which takes seconds for a large block. Each read that was waiting for that block would repeat
// the search, and Close would wait for them all.
func (f *checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.fuse.Err(); err != nil {
		return 0, err
	}
	n, err := f.File.ReadAt(p, offset)
	return n, f.fuse.checkRead(f.name, err)
}
