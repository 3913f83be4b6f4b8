//go:build unix

package failstop

import (
	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/vfs"
)

// TryTruncate sets the length of a file, where the file system can. The file must be sound at either length.
func TryTruncate(file vfs.File, size int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Ftruncate(int(fd), size)
	}
}
