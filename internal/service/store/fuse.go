package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fuse is the file system as Pebble sees it. The first failure blows it. From
// then on it drops every write and tells Pebble that all is well, while the
// store returns the failure from every call.
//
// Pebble cannot be told the truth: it answers a failed write with an exit, an
// unrecoverable panic or a tight loop of retries, depending on the file. This
// way the disk stays as a crash would have left it, a failed sync is never
// retried, and the database can still be closed.
type fuse struct {
	vfs.FS
	dir  *directory
	path string // of the database

	once    sync.Once
	failure atomic.Pointer[error]
	blown   chan error

	giveUp  atomic.Pointer[chan struct{}] // nil until waitForRoom
	waiting atomic.Int32                  // writes that are waiting for room
}

const roomPollInterval = 100 * time.Millisecond

func newFuse(fs vfs.FS, dir *directory, path string) *fuse {
	return &fuse{FS: fs, dir: dir, path: path, blown: make(chan error, 1)}
}

func (f *fuse) err() error {
	if err := f.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// blow records err, unless it is nil or not the first failure.
func (f *fuse) blow(err error) {
	if err == nil {
		return
	}
	f.once.Do(func() {
		if errors.Is(err, ErrDamaged) {
			err = errors.Join(err, f.dir.note(f.path, damageNote))
		}
		f.failure.Store(&err)
		f.blown <- err
	})
}

// waitForRoom lets background writes wait out a full disk until giveUp is closed.
func (f *fuse) waitForRoom(giveUp chan struct{}) { f.giveUp.Store(&giveUp) }

// do changes the disk, unless the fuse has blown. It reports whether it did.
func (f *fuse) do(change func() error) bool {
	if f.err() != nil {
		return false
	}
	err := change()
	if outOfRoom(err) {
		f.blow(explainFull(err))
	} else if err != nil {
		f.blow(fmt.Errorf("writing to %s failed; check the disk, then start the node again: %w", f.dir.path, err))
	}
	return err == nil
}

// patiently repeats a change to the named file for as long as there is no room
// for it. It is never used for a sync, and does not keep a commit waiting.
func (f *fuse) patiently(name string, change func() error) error {
	err := change()
	giveUp := f.giveUp.Load()
	if !outOfRoom(err) || giveUp == nil || isLog(name) {
		return err
	}
	f.waiting.Add(1)
	defer f.waiting.Add(-1)
	for outOfRoom(err) && f.err() == nil {
		select {
		case <-*giveUp:
			return err
		case <-time.After(roomPollInterval):
			err = change()
		}
	}
	return err
}

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

// open returns the file that open does or, once the fuse has blown, a stand-in.
func (f *fuse) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	opened := f.do(func() error {
		return f.patiently(name, func() (err error) {
			file, err = open()
			return err
		})
	})
	if !opened {
		file, _ = vfs.NewMem().Create("void", vfs.WriteCategoryUnspecified) // cannot fail
	}
	return &fusedFile{File: file, fuse: f, name: name}, nil
}

func (f *fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble names a new manifest in a marker file and syncs the directory only
	// after both. A power loss could keep the marker alone, which reads as damage.
	if strings.HasPrefix(f.PathBase(name), "marker.manifest.") {
		f.do(func() error { return syncDir(f.FS, f.path) })
	}
	return f.open(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *fuse) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.ReuseForWrite(old, name, category) })
}

func (f *fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &fusedFile{File: dir, fuse: f, name: name}, nil
}

// MkdirAll and Lock are called only by Pebble's Open, which can be told the truth.
func (f *fuse) MkdirAll(dir string, perm os.FileMode) error {
	f.do(func() error { return f.FS.MkdirAll(dir, perm) })
	return f.err()
}

func (f *fuse) Lock(name string) (lock io.Closer, err error) {
	if !f.do(func() error { lock, err = f.FS.Lock(name); return err }) {
		return nil, f.err()
	}
	return lock, nil
}

func (f *fuse) Rename(old, name string) error {
	f.do(func() error { return f.FS.Rename(old, name) })
	return nil
}

// Remove may fail without harm, but must not act on a write that was dropped.
func (f *fuse) Remove(name string) error {
	if f.err() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

// GetDiskUsage is only advice to Pebble, whose failure must not pass for damage.
func (f *fuse) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil {
		return usage, vfs.ErrUnsupported
	}
	return usage, nil
}

func (f *fuse) Unwrap() vfs.FS { return f.FS }

type fusedFile struct {
	vfs.File
	fuse *fuse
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
