// Package diskfault is a bad disk: a file system that goes beneath the real
// storage code, and that another process steers through a small file.
package diskfault

import (
	"context"
	"encoding/json"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Lag is how often a disk looks for a new Condition.
const Lag = 20 * time.Millisecond

// Condition is how a disk behaves. The zero Condition is a healthy disk.
type Condition struct {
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

// Set gives a condition to the disk that watches the control file.
func Set(control string, c Condition) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(control+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(control+".new", control)
}

// Disk is a vfs.FS in the Condition last set.
type Disk struct {
	vfs.FS
	condition atomic.Pointer[Condition]
}

// Wrap returns a healthy Disk that stores its files in inner.
func Wrap(inner vfs.FS) *Disk {
	d := &Disk{}
	d.condition.Store(&Condition{})
	d.FS = errorfs.Wrap(volatileFS{inner, d}, errorfs.InjectorFunc(d.before))
	return d
}

// Watch follows the control file from now until ctx ends.
func (d *Disk) Watch(ctx context.Context, control string) {
	look := func() {
		var c Condition
		if text, err := os.ReadFile(control); err == nil && json.Unmarshal(text, &c) == nil {
			d.condition.Store(&c)
		}
	}
	look()
	go func() {
		for ctx.Err() == nil {
			time.Sleep(Lag)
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
		time.Sleep(Lag)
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
			time.Sleep(Lag)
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
