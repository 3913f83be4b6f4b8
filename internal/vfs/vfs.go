// Package vfs is the file system beneath the store and the archives. Tests and the simulator put others in its place, to play
// crashes and faults beneath the real storage code.
package vfs

import (
	"errors"
	"io"
	"io/fs"
)

// FS is a file system. Methods without a comment do what their namesakes in packages os and filepath do.
type FS interface {
	// Create makes a new file for reading and writing. One that had the name is removed first, and not truncated.
	Create(name string) (File, error)
	Open(name string) (File, error)
	// OpenReadWrite opens a file, and makes it if there is none.
	OpenReadWrite(name string) (File, error)
	// OpenDir opens a directory in order to sync it.
	OpenDir(name string) (File, error)
	Remove(name string) error
	RemoveAll(name string) error
	Rename(old, name string) error
	MkdirAll(dir string, perm fs.FileMode) error
	// Lock makes an empty file and locks it, against this process too. It never waits.
	Lock(name string) (io.Closer, error)
	// List returns the names in a directory, in no order.
	List(dir string) ([]string, error)
	Stat(name string) (fs.FileInfo, error)
	PathBase(path string) string
	PathJoin(elem ...string) string
	PathDir(path string) string
	// GetDiskUsage describes the disk that holds a path.
	GetDiskUsage(path string) (DiskUsage, error)
	// Unwrap returns the file system that this one wraps, or nil.
	Unwrap() FS
}

// File is an open file or directory.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Stat() (fs.FileInfo, error)
	Sync() error
	// SyncData makes the content durable, and of the metadata only what is needed to read it.
	SyncData() error
	// SyncTo begins to write the first bytes to the disk. Nothing is durable unless it reports a full sync.
	SyncTo(length int64) (fullSync bool, err error)
	// Preallocate reserves room where the system can, and leaves the size as it is.
	Preallocate(offset, length int64) error
	// Prefetch advises the system that some bytes will be read soon.
	Prefetch(offset, length int64) error
	// Fd returns the system's descriptor, or InvalidFd.
	Fd() uintptr
}

// InvalidFd is the descriptor of a file that the system does not know.
const InvalidFd = ^uintptr(0)

// DiskUsage is the room on a disk. AvailBytes leaves out what is reserved for root.
type DiskUsage struct{ AvailBytes, TotalBytes, UsedBytes uint64 }

// Root returns the file system beneath all wrappers.
func Root(disk FS) FS {
	if inner := disk.Unwrap(); inner != nil {
		return Root(inner)
	}
	return disk
}

// Copy copies a file, and syncs the copy but not its directory.
func Copy(disk FS, from, to string) error {
	source, err := disk.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	copied, err := disk.Create(to)
	if err != nil {
		return err
	}
	if _, err = io.Copy(copied, source); err == nil {
		err = copied.Sync()
	}
	return errors.Join(err, copied.Close())
}
