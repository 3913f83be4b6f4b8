package pinned

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// sizeIfSame is stat for the usual case of Follow, and does not ask for the file's times. Once those have been read, Linux 6.13
// and later give the next write a new time. The next sync of a log then costs a fifth more.
func sizeIfSame(path string, was fs.FileInfo) (size int64, same bool) {
	const wanted = unix.STATX_INO | unix.STATX_SIZE
	var now unix.Statx_t
	then, ok := was.Sys().(*syscall.Stat_t)
	if !ok || unix.Statx(unix.AT_FDCWD, path, 0, wanted, &now) != nil || now.Mask&wanted != wanted {
		return 0, false
	}
	return int64(now.Size), now.Ino == then.Ino && unix.Mkdev(now.Dev_major, now.Dev_minor) == uint64(then.Dev)
}
