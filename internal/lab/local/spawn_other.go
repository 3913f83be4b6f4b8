//go:build !linux

package local

import (
	"os/exec"
	"time"
)

// spawn starts a child in this process's group, so that Ctrl-C reaches it. Only
// Linux can end a child whose parent was killed.
func spawn(cmd *exec.Cmd) error { return cmd.Start() }

// awaitStop gives a child that was sent SIGSTOP the time to stop.
func awaitStop(int) { time.Sleep(100 * time.Millisecond) }
