//go:build unix

package main

import (
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// startGroup starts a command in a process group of its own, and returns how to signal all of that.
func startGroup(child *exec.Cmd) (send func(os.Signal), _ error) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTSTP) // or a terminal would pause the runner, and not the command
	child.SysProcAttr = endingWithItsParent(syscall.SIGKILL)
	child.SysProcAttr.Setpgid = true
	return func(s os.Signal) { _ = syscall.Kill(-child.Process.Pid, s.(syscall.Signal)) }, child.Start() // the group may be empty
}
