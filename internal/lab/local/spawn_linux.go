package local

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// spawner runs functions on a thread that never ends. Linux sends Pdeathsig
// when the thread that forked ends, which may be long before its process does.
var spawner = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// spawn starts a child that cannot outlive this process. The child has its own
// process group, so that Ctrl-C reaches only the parent, which then stops it.
func spawn(cmd *exec.Cmd, cores []int) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	spawner() <- func() { started <- onCores(cores, cmd.Start) }
	return <-started
}

// awaitStop returns when every thread of a child that was sent SIGSTOP has stopped,
// or it has exited. On a busy machine the others run on until one takes the signal.
func awaitStop(pid int) {
	for unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}
