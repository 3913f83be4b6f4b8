package local

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// Faults of a disk are done by a file system that goes beneath the real
// storage code, and that another process steers through a small file.

// DiskLag is how often a disk looks for a new DiskCondition.
const DiskLag = 20 * time.Millisecond

// DiskCondition is how a disk behaves. The zero DiskCondition is a healthy disk.
type DiskCondition struct {
	Flush   time.Duration // added to each flush
	Stalled bool          // whatever writes or flushes hangs
	Full    bool          // there is no free space, and whatever needs some fails
	// These two are for what opens or reads a file, as if the system had cached nothing.
	Read         time.Duration // added to each
	ReadsStalled bool
	// Volatile keeps what is written to a log in the process's memory until it is
	// flushed. A kill then loses it, as a loss of power would. Otherwise the
	// kernel's page cache saves it, and hides a missing flush.
	Volatile bool
}

// SetDisk gives a condition to the disk that watches the control file.
func SetDisk(control string, c DiskCondition) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(control+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(control+".new", control)
}

// Disk is a vfs.FS in the DiskCondition last set.
type Disk struct {
	vfs.FS
	condition atomic.Pointer[DiskCondition]
}

// WrapDisk returns a healthy Disk that stores its files in inner.
func WrapDisk(inner vfs.FS) *Disk {
	d := &Disk{}
	d.condition.Store(&DiskCondition{})
	d.FS = pebblefs.Inject(volatileFS{inner, d}, errorfs.InjectorFunc(d.before))
	return d
}

// Watch follows the control file from now until ctx ends.
func (d *Disk) Watch(ctx context.Context, control string) {
	look := func() {
		var c DiskCondition
		if text, err := os.ReadFile(control); err == nil && json.Unmarshal(text, &c) == nil {
			d.condition.Store(&c)
		}
	}
	look()
	go func() {
		for ctx.Err() == nil {
			time.Sleep(DiskLag)
			look()
		}
	}()
}

func (d *Disk) before(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
		d.beforeRead(op)
		return nil
	}
	for d.condition.Load().Stalled {
		time.Sleep(DiskLag)
	}
	switch c := d.condition.Load(); op.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		time.Sleep(c.Flush)
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if c.Full {
			return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}

func (d *Disk) beforeRead(op errorfs.Op) {
	switch op.Kind {
	case errorfs.OpOpen, errorfs.OpFileRead, errorfs.OpFileReadAt:
		for d.condition.Load().ReadsStalled {
			time.Sleep(DiskLag)
		}
		time.Sleep(d.condition.Load().Read)
	}
}

// GetDiskUsage shows no free space on a full disk.
func (d *Disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.condition.Load().Full {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// volatileFS puts a cache in front of each write-ahead log. Logs are enough:
// they alone stand between a write and its reply, and they are written in order.
type volatileFS struct {
	vfs.FS
	disk *Disk
}

func (fs volatileFS) Create(name string) (vfs.File, error) {
	file, err := fs.FS.Create(name)
	return fs.cache(name, file), err
}

func (fs volatileFS) OpenReadWrite(name string) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name)
	return fs.cache(name, file), err
}

func (fs volatileFS) cache(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(name, ".log") {
		return file
	}
	return &cachedFile{File: file, disk: fs.disk}
}

type cachedFile struct {
	vfs.File
	disk *Disk

	mu     sync.Mutex
	cached []byte
}

func (f *cachedFile) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.cached) == 0 && !f.disk.condition.Load().Volatile {
		return f.File.Write(p)
	}
	f.cached = append(f.cached, p...)
	return len(p), nil
}

func (f *cachedFile) Sync() error     { return errors.Join(f.writeBack(), f.File.Sync()) }
func (f *cachedFile) SyncData() error { return errors.Join(f.writeBack(), f.File.SyncData()) }
func (f *cachedFile) Close() error    { return errors.Join(f.writeBack(), f.File.Close()) }

func (f *cachedFile) writeBack() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.cached) == 0 {
		return nil
	}
	_, err := f.File.Write(f.cached)
	f.cached = nil
	return err
}
