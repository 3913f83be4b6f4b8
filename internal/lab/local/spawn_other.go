//go:build !linux

package local

import (
	"errors"
	"os/exec"
	"time"
)

// spawn starts a child in this process's group, so that Ctrl-C reaches it. Only
// Linux can end a child whose parent was killed.
func spawn(cmd *exec.Cmd, _ []int) error { return cmd.Start() }

// SetAsideCores works only on Linux.
func SetAsideCores(int) ([]int, error) {
	return nil, errors.New("only Linux can give each node a core of its own")
}

// awaitStop gives a child that was sent SIGSTOP the time to stop.
func awaitStop(int) { time.Sleep(100 * time.Millisecond) }
