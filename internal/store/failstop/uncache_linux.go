package failstop

import (
	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/vfs"
)

// DropCached has the next read of a synced file go to the device.
func DropCached(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // it fails only for what is no regular file
	}
}

// setDirect has the reads of a read-only file bypass the cache, or use it again. It reports whether it could.
func setDirect(file vfs.File, direct bool) bool {
	fd, flags := file.Fd(), 0
	if fd == vfs.InvalidFd {
		return false
	} else if direct {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(fd, unix.F_SETFL, flags)
	return err == nil
}

// readOnce returns how many bytes one call has read, or less than none.
func readOnce(file vfs.File, b []byte, offset int64) (int, error) {
	return unix.Pread(int(file.Fd()), b, offset)
}
