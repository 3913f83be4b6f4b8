//go:build unix

package job

import (
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestACommandIsEndedThoughItIsNotFoundAmongTheDescendants(t *testing.T) {
	for _, ownGroup := range []bool{false, true} {
		command := exec.Command("sleep", "30")
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: ownGroup}
		if err := command.Start(); err != nil {
			t.Skip(err)
		}
		pid := command.Process.Pid
		tree{root: pid, command: pid, ownGroup: ownGroup, exited: new(atomic.Bool)}.signal(syscall.SIGKILL)
		if command.Wait() == nil {
			t.Errorf("it has run to its end; in a group of its own: %t", ownGroup)
		}
	}
}
