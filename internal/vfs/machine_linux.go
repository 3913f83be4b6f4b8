package vfs

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// withFd keeps the descriptor from being closed, and so from becoming another file's, during a call.
func (f file) withFd(call func(fd int) error) (failure error) {
	raw, err := f.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { failure = call(int(fd)) })
	}
	return cmp.Or(err, failure)
}

func (f file) SyncData() error { return f.withFd(unix.Fdatasync) }

// SyncTo trusts sync_file_range only on ext4. On ZFS, for one, that call does nothing.
func (f file) SyncTo(length int64) (fullSync bool, err error) {
	err = f.withFd(func(fd int) error {
		var disk unix.Statfs_t
		if unix.Fstatfs(fd, &disk) == nil && disk.Type == unix.EXT4_SUPER_MAGIC {
			if err := unix.SyncFileRange(fd, 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); err != unix.ENOSYS {
				return err
			}
		}
		fullSync = true
		return unix.Fdatasync(fd)
	})
	return fullSync && err == nil, err
}

func (f file) Preallocate(offset, length int64) error {
	return f.withFd(func(fd int) error { return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, offset, length) })
}

func (f file) Prefetch(offset, length int64) error {
	return f.withFd(func(fd int) error {
		if _, _, errno := unix.Syscall(unix.SYS_READAHEAD, uintptr(fd), uintptr(offset), uintptr(length)); errno != 0 {
			return errno
		}
		return nil
	})
}

// AdviseRandom keeps the system from reading ahead in a file.
func AdviseRandom(f File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// AdviseSequential has the system read far ahead in a file.
func AdviseSequential(f File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_SEQUENTIAL) }

// blockBytes returns the unit in which a disk counts its blocks.
func blockBytes(disk *unix.Statfs_t) uint64 { return uint64(disk.Frsize) }
