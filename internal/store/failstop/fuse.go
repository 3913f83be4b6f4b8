// Package failstop lies between the store and the real file system, and knows nothing of what the files contain.
//
//   - [Fuse] stops all writing at the first failure, so the disk stays as a crash would have left it.
//   - [Database] leaves notes of that failure, by which the next opening tells a failed call from lost data.
package failstop

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/vfs"
)

// Fuse is the file system as the store sees it, and makes the store fail-stop. The first failure blows it. From then
// on it drops every write and reports success to the writer, while the store returns the failure from every call.
//
// This way the disk stays as a crash would have left it, whatever each goroutine was in the middle of, a failed
// sync is never retried, and the database can still be closed. Whoever relies on a write must ask [Fuse.Err] afterwards.
type Fuse struct {
	vfs.FS
	path   string // of the database
	onBlow func(error) error

	once    sync.Once
	failure atomic.Pointer[error]
	blown   chan error

	giveUp  atomic.Pointer[<-chan struct{}] // nil until waitForRoom
	waiting atomic.Int32                    // writes that are waiting for room
}

const roomPollInterval = 100 * time.Millisecond

// NewFuse returns a fuse for the database at path. When it blows it gives the failure
// to onBlow, and keeps what that returns.
func NewFuse(fs vfs.FS, path string, onBlow func(error) error) *Fuse {
	return &Fuse{FS: fs, path: path, onBlow: onBlow, blown: make(chan error, 1)}
}

// Failed delivers the failure, once.
func (f *Fuse) Failed() <-chan error { return f.blown }

// IsWaiting reports whether a write is waiting for room.
func (f *Fuse) IsWaiting() bool { return f.waiting.Load() > 0 }

// Err returns the failure, or nil if the fuse has not blown.
func (f *Fuse) Err() error {
	if err := f.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Blow records err, unless it is nil or not the first failure.
func (f *Fuse) Blow(err error) {
	if err == nil {
		return
	}
	f.once.Do(func() {
		err := f.onBlow(err)
		f.failure.Store(&err)
		f.Tell(err)
	})
}

// Tell has Failed deliver err, unless another waits there. It does not blow the fuse.
func (f *Fuse) Tell(err error) {
	select {
	case f.blown <- err:
	default:
	}
}

// WaitForRoom lets background writes wait out a full disk until giveUp is closed.
func (f *Fuse) WaitForRoom(giveUp <-chan struct{}) { f.giveUp.Store(&giveUp) }

// do changes the disk, unless the fuse has blown. It reports whether it did.
func (f *Fuse) do(change func() error) bool {
	if f.Err() != nil {
		return false
	}
	err := change()
	if outOfRoom(err) {
		f.Blow(ExplainFull(err))
	} else if err != nil {
		f.Blow(fmt.Errorf("writing to %s failed; check the disk, then start the node again: %w", f.PathDir(f.path), err))
	}
	return err == nil
}

// patiently repeats a change to the named file for as long as there is no room
// for it. It is never used for a sync, and does not keep a commit waiting.
func (f *Fuse) patiently(name string, change func() error) error {
	err := change()
	giveUp := f.giveUp.Load()
	if !outOfRoom(err) || giveUp == nil || IsLog(name) {
		return err
	}
	f.waiting.Add(1)
	defer f.waiting.Add(-1)
	for outOfRoom(err) && f.Err() == nil {
		select {
		case <-*giveUp:
			return err
		case <-time.After(roomPollInterval):
			err = change()
		}
	}
	return err
}

// open returns the file that open does or, once the fuse has blown, a stand-in.
func (f *Fuse) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	opened := f.do(func() error {
		return f.patiently(name, func() (err error) {
			file, err = open()
			return err
		})
	})
	if !opened {
		file = void{}
	}
	return &fusedFile{File: file, fuse: f, name: name}, nil
}

// void is an empty file. A fusedFile passes it no writes, so those methods are left out.
type void struct{ vfs.File }

func (void) Read([]byte) (int, error)          { return 0, io.EOF }
func (void) ReadAt([]byte, int64) (int, error) { return 0, io.EOF }
func (void) Stat() (fs.FileInfo, error)        { return os.Stat(os.DevNull) }
func (void) Sync() error                       { return nil }
func (void) SyncData() error                   { return nil }
func (void) Preallocate(int64, int64) error    { return nil }
func (void) Prefetch(int64, int64) error       { return nil }
func (void) Fd() uintptr                       { return vfs.InvalidFd }
func (void) Close() error                      { return nil }

func (f *Fuse) Create(name string) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.Create(name) })
}

func (f *Fuse) OpenReadWrite(name string) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name) })
}

// MkdirAll and Lock are called only while a database is opened, and they return the failure.
func (f *Fuse) MkdirAll(dir string, perm os.FileMode) error {
	f.do(func() error { return f.FS.MkdirAll(dir, perm) })
	return f.Err()
}

func (f *Fuse) Lock(name string) (lock io.Closer, err error) {
	if !f.do(func() error { lock, err = f.FS.Lock(name); return err }) {
		return nil, f.Err()
	}
	return lock, nil
}

func (f *Fuse) Rename(old, name string) error {
	f.do(func() error { return f.FS.Rename(old, name) })
	return nil
}

// Remove does nothing once the fuse has blown, since the store may be removing a file whose replacement was never
// written. Its own failure is harmless, and does not blow the fuse.
func (f *Fuse) Remove(name string) error {
	if f.Err() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

// GetDiskUsage is only advice, and its failure must not pass for damage.
func (f *Fuse) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil {
		return usage, errors.ErrUnsupported
	}
	return usage, nil
}

func (f *Fuse) Unwrap() vfs.FS { return f.FS }

type fusedFile struct {
	vfs.File
	fuse *Fuse
	name string
}

func (f *fusedFile) Write(p []byte) (int, error) {
	rest := p
	f.fuse.do(func() error {
		return f.fuse.patiently(f.name, func() error {
			n, err := f.File.Write(rest)
			rest = rest[n:]
			return err
		})
	})
	return len(p), nil
}

func (f *fusedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.fuse.do(func() error {
		_, err := f.File.WriteAt(p, offset)
		return err
	})
	return len(p), nil
}

func (f *fusedFile) Sync() error {
	f.fuse.do(f.File.Sync)
	return nil
}

func (f *fusedFile) SyncData() error {
	f.fuse.do(f.File.SyncData)
	return nil
}

func (f *fusedFile) SyncTo(length int64) (fullSync bool, _ error) {
	f.fuse.do(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}

func (f *fusedFile) Close() error {
	err := f.File.Close()
	f.fuse.do(func() error { return err })
	return nil
}

// The fuse's reads. A failed one blows the fuse, and is returned to the reader too.

// checkRead returns err. The end of a file and a missing file are answers, which the caller judges.
func (f *Fuse) checkRead(path string, err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if failure := ExplainUnreadable(err); errors.Is(failure, ErrUnreadable) {
		f.Blow(suspectFile{failure, path})
	} else {
		f.Blow(err)
	}
	return err
}

func (f *Fuse) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return names, f.checkRead(f.path, err)
}

func (f *Fuse) Stat(name string) (fs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	return info, f.checkRead(name, err)
}

func (f *Fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, f.checkRead(f.path, err)
	}
	return &fusedFile{File: dir, fuse: f, name: name}, nil
}

func (f *Fuse) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, f.checkRead(name, err)
	}
	return &checkedFile{file, f, name}, nil
}

// checkedFile is a file that is open for reading.
type checkedFile struct {
	vfs.File
	fuse *Fuse
	name string
}

func (f *checkedFile) Stat() (fs.FileInfo, error) {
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
