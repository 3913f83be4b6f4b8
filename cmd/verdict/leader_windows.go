package main

import (
	"os"
	"os/exec"
)

// startGroup can only kill the command itself.
func startGroup(child *exec.Cmd) (send func(os.Signal), _ error) {
	return func(os.Signal) { _ = child.Process.Kill() }, child.Start() // it may have exited
}
