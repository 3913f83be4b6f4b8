package vfs

import "golang.org/x/sys/unix"

func (f file) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

// SyncTo trusts sync_file_range only on ext4. On ZFS, for one, that call does nothing.
func (f file) SyncTo(length int64) (fullSync bool, err error) {
	var disk unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &disk) == nil && disk.Type == unix.EXT4_SUPER_MAGIC {
		if err := unix.SyncFileRange(int(f.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); err != unix.ENOSYS {
			return false, err
		}
	}
	err = f.SyncData()
	return err == nil, err
}

func (f file) Preallocate(offset, length int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f file) Prefetch(offset, length int64) error {
	if _, _, errno := unix.Syscall(unix.SYS_READAHEAD, f.Fd(), uintptr(offset), uintptr(length)); errno != 0 {
		return errno
	}
	return nil
}

// AdviseRandom keeps the system from reading ahead in a file.
func AdviseRandom(f File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// AdviseSequential has the system read far ahead in a file.
func AdviseSequential(f File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_SEQUENTIAL) }

// blockBytes returns the unit in which a disk counts its blocks.
func blockBytes(disk *unix.Statfs_t) uint64 { return uint64(disk.Frsize) }
