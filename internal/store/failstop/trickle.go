package failstop

import (
	"github.com/verdict-project/verdict/internal/vfs"
)

const (
	// trickleBytes is how much of a new file may wait in the page cache. It is one operation of a rented disk.
	trickleBytes = 256 << 10
	// fullSyncBytes takes its place on a file system where each step costs a sync.
	fullSyncBytes = 1 << 20
	pageBytes     = 4 << 10
)

// Trickle returns a new file that goes to the disk in small steps as it is written. A commit's sync waits for all
// that the disk was given before it, and so would wait for the whole file if that went at once.
func Trickle(file vfs.File) vfs.File { return &trickling{File: file, next: trickleBytes} }

type trickling struct {
	vfs.File
	written, next int64
}

func (f *trickling) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.written += int64(n); err != nil || f.written < f.next {
		return n, err
	}
	full, err := f.SyncTo(f.written - f.written%pageBytes)
	if f.next = f.written - f.written%trickleBytes + trickleBytes; full {
		f.next = f.written + fullSyncBytes
	}
	return n, err
}
