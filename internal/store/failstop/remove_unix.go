//go:build unix

package failstop

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// freeBytes take a file system about a third of a millisecond to free.
const freeBytes = 1 << 20

// RemoveSlowly is Remove, except that it frees the file in steps, and calls pause after each. Freeing a table at once
// takes the core for 2 ms, and holds up every sync for 6 ms on a file system that discards what it frees.
// Nothing else may be reading the file. One that has another name stays whole.
func (f *Fuse) RemoveSlowly(path string, pause func()) error {
	if info, err := f.FS.Stat(path); err != nil || info.Size() <= freeBytes || f.Err() != nil { // or opening would create it
		return f.Remove(path)
	}
	file, err := f.FS.OpenReadWrite(path)
	if err != nil {
		return f.Remove(path)
	}
	var left unix.Stat_t
	if err = f.Remove(path); err == nil && unix.Fstat(int(file.Fd()), &left) == nil && left.Nlink == 0 {
		for size := left.Size - freeBytes; size > 0; size -= freeBytes {
			TryTruncate(file, size)
			pause()
		}
	}
	return cmp.Or(err, file.Close())
}
