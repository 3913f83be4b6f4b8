package failstop

import (
	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/vfs"
)

// punchHole frees a part of a file, which then reads as zeros.
func punchHole(file vfs.File, from, to int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, to-from)
}

// TryHole makes a part of a file a durable hole, unless it is one. It reports whether it is one now, and moves the file's offset.
func TryHole(file vfs.File, from, to int64) (bool, error) {
	if data, err := unix.Seek(int(file.Fd()), from, unix.SEEK_DATA); err == nil && data >= to {
		return true, nil
	}
	if punchHole(file, from, to) != nil { // not every file system can
		return false, nil
	}
	return true, file.Sync()
}

// Seek sets where the next Write goes. It is for a file in which TryHole has succeeded.
func Seek(file vfs.File, to int64) error {
	_, err := unix.Seek(int(file.Fd()), to, unix.SEEK_SET)
	return err
}
