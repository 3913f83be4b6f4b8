package process

import (
	"io"
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Backlog returns no less than the bytes that wait for the reader of a pipe or a Unix socket, and whether the last reader
// has gone. Of a network connection or a terminal it sees only what has not reached the other end. A file has no backlog.
func Backlog(out io.Writer) (unread int64, abandoned bool) {
	file, ok := out.(*os.File)
	if !ok {
		return 0, false
	}
	info, err := file.Stat()
	if err != nil || info.Mode().IsRegular() {
		return 0, false
	}
	raw, _ := file.SyscallConn() // neither call fails on an open file
	_ = raw.Control(func(fd uintptr) {
		if info.Mode()&fs.ModeNamedPipe != 0 {
			abandoned = hungUp(fd) // first, since a reader may take the rest and then go
			unread = queued(fd, unix.TIOCINQ)
			return
		}
		unread = queued(fd, unix.TIOCOUTQ)
		if abandoned = hungUp(fd); abandoned { // last, since a reader that goes empties the queue
			unread = math.MaxInt64
		}
	})
	return unread, abandoned
}

// queued is zero for a device that has no queue.
func queued(fd uintptr, request uint) int64 {
	count, _ := unix.IoctlGetUint32(int(fd), request)
	return int64(count)
}
