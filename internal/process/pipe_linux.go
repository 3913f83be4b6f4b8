package process

import (
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// PipeBacklog returns how many bytes wait in a pipe, and whether its last reader has gone. Any other output has no backlog.
func PipeBacklog(out io.Writer) (unread int, abandoned bool) {
	file, ok := out.(*os.File)
	if !ok {
		return 0, false
	}
	if info, err := file.Stat(); err != nil || info.Mode()&fs.ModeNamedPipe == 0 {
		return 0, false
	}
	raw, _ := file.SyscallConn() // none of these calls fails on an open pipe, but for a poll that is interrupted
	_ = raw.Control(func(fd uintptr) {
		state := []unix.PollFd{{Fd: int32(fd)}}
		_, _ = unix.Poll(state, 0) // first, since a reader may take the rest and then go
		abandoned = state[0].Revents&unix.POLLERR != 0
		count, _ := unix.IoctlGetUint32(int(fd), unix.TIOCINQ)
		unread = int(count)
	})
	return unread, abandoned
}
