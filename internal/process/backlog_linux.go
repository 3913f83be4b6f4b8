package process

import (
	"io"
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Backlog returns no less than the bytes that wait for the reader of a pipe or a Unix socket, and whether the last reader
// has gone. A file has no backlog.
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

// showsBacklog reports whether a socket's send queue holds all that its reader has not taken, as that of a Unix socket does.
func showsBacklog(socket *os.File) (shows bool) {
	raw, _ := socket.SyscallConn() // neither call fails on an open file
	_ = raw.Control(func(fd uintptr) {
		domain, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DOMAIN)
		shows = err == nil && domain == unix.AF_UNIX
	})
	return shows
}

// queued is zero for a device that has no queue.
func queued(fd uintptr, request uint) int64 {
	count, _ := unix.IoctlGetUint32(int(fd), request)
	return int64(count)
}
