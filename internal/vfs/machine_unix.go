//go:build unix

package vfs

import (
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// locked has the names that this process has locked. The system would grant it such a lock again, and would drop the lock as soon as
// either descriptor was closed.
var locked sync.Map

type lock struct{ file *os.File }

func (machine) Lock(name string) (io.Closer, error) {
	if _, held := locked.LoadOrStore(name, true); held {
		return nil, errors.New("lock held by current process")
	}
	f, err := os.Create(name)
	if err != nil {
		locked.Delete(name)
		return nil, err
	}
	if err := unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		_ = lock{f}.Close()
		return nil, err
	}
	return lock{f}, nil
}

func (l lock) Close() error {
	err := l.file.Close()
	if !errors.Is(err, os.ErrClosed) { // or the name may be another holder's by now
		locked.Delete(l.file.Name())
	}
	return err
}

func (machine) GetDiskUsage(path string) (DiskUsage, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(path, &disk); err != nil {
		return DiskUsage{}, err
	}
	unit := blockBytes(&disk)
	return DiskUsage{AvailBytes: unit * uint64(disk.Bavail), TotalBytes: unit * disk.Blocks, UsedBytes: unit * (disk.Blocks - disk.Bfree)}, nil
}
