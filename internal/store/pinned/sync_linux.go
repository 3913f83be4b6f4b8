package pinned

import (
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

// waitingFile tells Go's scheduler that SyncData will wait. During an ordinary system call, the runtime's monitor thread wakes
// every 20 µs to see whether it does, and on a node that is often idle that costs as much as the sync (journal/a-node-works-in-rounds.md).
type waitingFile struct{ vfs.File }

func withWaitingSync(file vfs.File) vfs.File { return waitingFile{file} }

func (f waitingFile) SyncData() error {
	if errno := fdatasync(f.Fd()); errno != 0 {
		return errno
	}
	return nil
}

// fdatasync must not grow its stack while the scheduler has let go of it.
//
//go:nosplit
//go:norace
func fdatasync(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, fd, 0, 0)
	exitsyscall()
	return errno
}

// Go has promised to keep these two (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
