package process

import (
	"io"
	"io/fs"
	"os"
	"runtime"
)

// HidesBacklog reports whether out is a pipe or a socket in which [Backlog] would not see what is unread.
func HidesBacklog(out io.Writer) bool { return hidesBacklog(out, Backlog) }

// hidesBacklog tries the gauge on a pipe of its own, and so relies on no system's manual.
func hidesBacklog(out io.Writer, gauge func(io.Writer) (int64, bool)) bool {
	if mode := modeOf(out); mode&fs.ModeNamedPipe == 0 {
		return mode&fs.ModeSocket != 0 && runtime.GOOS != "linux"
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

func modeOf(out io.Writer) fs.FileMode {
	if file, ok := out.(*os.File); ok {
		if info, err := file.Stat(); err == nil {
			return info.Mode()
		}
	}
	return 0
}
