//go:build unix

package main

import (
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
)

// startGroup starts a command in a process group of its own, and returns how to signal all of that.
func startGroup(child *exec.Cmd) (send func(os.Signal), _ error) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTSTP) // or a terminal would pause the runner, and not the command
	child.SysProcAttr = endingWithItsParent(syscall.SIGKILL)
	child.SysProcAttr.Setpgid = true
	if err := child.Start(); err != nil {
		return nil, err
	}
	// The guard kills the group once its input ends, as it does when the runner is killed. Without a shell, only the command ends with the runner.
	guard := exec.Command("/bin/sh", "-c", `read -r _; kill -s KILL -- "$0"`, strconv.Itoa(-child.Process.Pid))
	guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := guard.StdinPipe()
	if err == nil {
		_ = guard.Start()
	}
	return func(s os.Signal) {
		_ = syscall.Kill(-child.Process.Pid, s.(syscall.Signal)) // the group may be empty
		runtime.KeepAlive(lifeline)
	}, nil
}
