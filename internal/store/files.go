package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file holds the layers between Pebble and the real file system. Each is a [vfs.FS] that wraps the next, and
// knows nothing of what Pebble's files contain:
//
//	fuse              stops all writing at the first failure (fail-stop); its reads are in recheck.go
//	pacedTables       keeps compactions from hogging a core
//	deferredDeletes   deletes nothing until the database is known to be whole
//
// Beneath them, listedTables keeps a list of blocks beside each table (blocklist.go).

// explainFull adds ErrFull to an error that calls for it.
func explainFull(err error) error {
	if outOfRoom(err) && !errors.Is(err, ErrFull) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func outOfRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isLog reports whether a file is a write-ahead log.
func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

// isTable reports whether a file is one of Pebble's tables.
func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// makeDir creates path and its missing parents so that they survive a power loss.
func makeDir(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := makeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(fs, parent)
}

// syncDir makes a directory's entries durable.
func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// fuse is the file system as Pebble sees it, and makes the store fail-stop. The first failure blows it. From then
// on it drops every write and reports success to Pebble, while the store returns the failure from every call.
//
// The failure is hidden from Pebble because Pebble answers a failed write with an exit, an unrecoverable panic or
// a tight loop of retries, depending on the file. This way the disk stays as a crash would have left it, a failed
// sync is never retried, and the database can still be closed.
type fuse struct {
	vfs.FS
	path   string // of the database
	onBlow func(error) error

	once    sync.Once
	failure atomic.Pointer[error]
	blown   chan error

	giveUp  atomic.Pointer[chan struct{}] // nil until waitForRoom
	waiting atomic.Int32                  // writes that are waiting for room
}

const roomPollInterval = 100 * time.Millisecond

// newFuse returns a fuse for the database at path. When it blows it gives the failure
// to onBlow, and keeps what that returns.
func newFuse(fs vfs.FS, path string, onBlow func(error) error) *fuse {
	return &fuse{FS: fs, path: path, onBlow: onBlow, blown: make(chan error, 1)}
}

// failed delivers the failure, once.
func (f *fuse) failed() <-chan error { return f.blown }

// isWaiting reports whether a write is waiting for room.
func (f *fuse) isWaiting() bool { return f.waiting.Load() > 0 }

// Err returns the failure, or nil if the fuse has not blown.
func (f *fuse) Err() error {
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
		err := f.onBlow(err)
		f.failure.Store(&err)
		f.blown <- err
	})
}

// waitForRoom lets background writes wait out a full disk until giveUp is closed.
func (f *fuse) waitForRoom(giveUp chan struct{}) { f.giveUp.Store(&giveUp) }

// do changes the disk, unless the fuse has blown. It reports whether it did.
func (f *fuse) do(change func() error) bool {
	if f.Err() != nil {
		return false
	}
	err := change()
	if outOfRoom(err) {
		f.blow(explainFull(err))
	} else if err != nil {
		f.blow(fmt.Errorf("writing to %s failed; check the disk, then start the node again: %w", f.PathDir(f.path), err))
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

func (f *fuse) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, opts...) })
}

// MkdirAll and Lock are called only by pebble.Open, which handles errors well, so they return the failure.
func (f *fuse) MkdirAll(dir string, perm os.FileMode) error {
	f.do(func() error { return f.FS.MkdirAll(dir, perm) })
	return f.Err()
}

func (f *fuse) Lock(name string) (lock io.Closer, err error) {
	if !f.do(func() error { lock, err = f.FS.Lock(name); return err }) {
		return nil, f.Err()
	}
	return lock, nil
}

func (f *fuse) Rename(old, name string) error {
	f.do(func() error { return f.FS.Rename(old, name) })
	return nil
}

// Remove does nothing once the fuse has blown, since Pebble may be removing a file whose replacement was never
// written. Its own failure is harmless, and does not blow the fuse.
func (f *fuse) Remove(name string) error {
	if f.Err() != nil {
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

const (
	// paceBytes is how much of a table is written between pauses of a millisecond.
	paceBytes = 4 << 10
	// flushLead and compactionLead are the least ratios of the rate at which a table is written to the rate of
	// commits. Each exceeds its write amplification, so Pebble keeps up.
	flushLead, compactionLead = 2, 8
	// commitsPause is how long after the last commit the pauses end. It must outlast the gaps between commits: on
	// one core, a table that is written without pauses keeps away the very commit that would bring them back.
	commitsPause = 20 * time.Millisecond
)

// pacedTables spreads the writing of Pebble's tables over time. In one piece a table takes half
// of a core for a tenth of a second, and on a small machine every request of that time queues.
// There is no pause while nothing is committed, as at a start, or while the commits are fast.
type pacedTables struct {
	vfs.FS
	committed *atomic.Int64 // the bytes of all commits so far
}

func (fs pacedTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !isTable(name) {
		return file, err
	}
	table := &pacedTable{File: file, committed: fs.committed, seen: fs.committed.Load(), lead: compactionLead}
	if category == "pebble-memtable-flush" {
		table.lead = flushLead
	}
	return table, nil
}

func (fs pacedTables) Unwrap() vfs.FS { return fs.FS }

type pacedTable struct {
	vfs.File
	committed *atomic.Int64
	lead      int64
	seen      int64     // committed, when it was last read
	grewAt    time.Time // when that had last changed
	credit    int64     // how much may be written before the next pause
}

func (f *pacedTable) Write(p []byte) (int, error) {
	if f.credit -= int64(len(p)); f.credit < 0 {
		committed := f.committed.Load()
		if committed != f.seen {
			f.grewAt = time.Now()
		}
		if time.Since(f.grewAt) < commitsPause {
			time.Sleep(time.Millisecond)
		}
		f.credit, f.seen = max(paceBytes, f.lead*(committed-f.seen)), committed
	}
	return f.File.Write(p)
}

// deferredDeletes puts off every removal until the database is known to be whole.
// Pebble's Open would otherwise delete the tables that a damaged manifest no longer names.
type deferredDeletes struct {
	vfs.FS

	mu       sync.Mutex
	released bool
	doomed   []string
}

func (fs *deferredDeletes) Remove(name string) error {
	fs.mu.Lock()
	released := fs.released
	if !released {
		fs.doomed = append(fs.doomed, name)
	}
	fs.mu.Unlock()
	if released {
		return fs.FS.Remove(name)
	}
	return nil
}

// release carries out the removals so far, and lets later ones through.
func (fs *deferredDeletes) release() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, name := range fs.doomed {
		_ = fs.FS.Remove(name) // the next Open tries again
	}
	fs.released, fs.doomed = true, nil
}

func (fs *deferredDeletes) Unwrap() vfs.FS { return fs.FS }
