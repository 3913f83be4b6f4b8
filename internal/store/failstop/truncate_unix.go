//go:build unix

package failstop

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// TryTruncate sets the length of a file, where the file system can. The file must be sound at either length.
func TryTruncate(file vfs.File, size int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Ftruncate(int(fd), size)
	}
}
