package process

import (
	"io"
	"io/fs"
	"os"

	"golang.org/x/term"
)

// HidesBacklog reports whether out can hold lines that nobody has read, and that [Backlog] would not see. So it is at the far end of a
// network connection or a terminal, and on some systems in any pipe or socket.
func HidesBacklog(out io.Writer) bool { return hidesBacklog(out, Backlog) }

// hidesBacklog tries the gauge on a pipe of its own, and so relies on no system's manual.
func hidesBacklog(out io.Writer, gauge func(io.Writer) (int64, bool)) bool {
	switch mode := modeOf(out); {
	case mode&fs.ModeSocket != 0:
		return !showsBacklog(out.(*os.File))
	case mode&fs.ModeCharDevice != 0:
		return isTerminal(out.(*os.File))
	case mode&fs.ModeNamedPipe == 0:
		return false
	}
	r, w, err := os.Pipe()
	if err != nil {
		return true
	}
	defer r.Close()
	defer w.Close()
	_, _ = w.WriteString("\n") // after a failure the gauge finds nothing
	unread, _ := gauge(w)
	return unread == 0
}

// isTerminal does not use File.Fd, which can make the file blocking.
func isTerminal(file *os.File) (is bool) {
	raw, _ := file.SyscallConn() // neither call fails on an open file
	_ = raw.Control(func(fd uintptr) { is = term.IsTerminal(int(fd)) })
	return is
}

func modeOf(out io.Writer) fs.FileMode {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil {
			return info.Mode()
		}
	}
	return 0
}
