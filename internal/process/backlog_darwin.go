package process

import (
	"io"
	"io/fs"
	"os"
)

// Backlog returns the bytes that wait for the reader of a pipe, which are its size at either end, and whether the last reader has gone.
func Backlog(out io.Writer) (unread int64, abandoned bool) {
	if modeOf(out)&fs.ModeNamedPipe == 0 {
		return 0, false
	}
	file := out.(*os.File)
	raw, _ := file.SyscallConn() // no call fails on an open file
	_ = raw.Control(func(fd uintptr) { abandoned = hungUp(fd) })
	info, _ := file.Stat()
	return info.Size(), abandoned
}

func showsBacklog(*os.File) bool { return false }
