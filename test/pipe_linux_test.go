package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// keepsExitStatus reports whether the kernel tells how a process has ended after its parent has collected it.
func keepsExitStatus() bool {
	handle, info := -1, unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	child := exec.Command("true")
	child.SysProcAttr = &unix.SysProcAttr{PidFD: &handle}
	if child.Run() != nil || handle < 0 {
		return false
	}
	defer os.NewFile(uintptr(handle), "pidfd").Close()
	return unix.IoctlPidfdInfo(handle, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0
}

func TestAValueWhoseProducerFailsIsNotProposed(t *testing.T) {
	t.Parallel()
	if !keepsExitStatus() {
		t.Skip("needs Linux 6.15")
	}
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	// The producer goes on once its first word has been read, and so once the command has seen it.
	const half = `printf half; until python3 -c 'import fcntl, termios; exit(any(fcntl.ioctl(1, termios.FIONREAD, bytes(4))))'; do sleep 0.05; done; `
	for _, command := range []string{"propose", "chain append"} {
		pipe := func(producer string) (string, error) {
			pipeline := `sh -c "$3" | "$0" ` + command + ` name - --timeout 1m --cluster-id "$1" --endpoints "$2"`
			said, err := exec.CommandContext(t.Context(), "sh", "-c", pipeline, localtest.Binary(t), c.ID(), strings.Join(c.Endpoints(), ","), producer).CombinedOutput()
			return string(said), err
		}
		for producer, why := range map[string]string{half + "kill -9 $$": "killed", half + "exit 18": "exited with 18", "true": "the pipe is empty"} {
			if said, err := pipe(producer); err == nil || !strings.Contains(said, why) || !strings.Contains(said, "nothing was proposed") {
				t.Errorf("%s after %q: %v, %s", command, producer, err, said)
			}
		}
		if said, err := pipe(`(` + half + `exit 1); printf " and half"`); err != nil || command == "chain append" && said != "1\n" {
			t.Errorf("%s after a step that has failed: %v, %s", command, err, said)
		}
	}
	if got := c.output("read", "name"); !strings.HasPrefix(got, "half and half") {
		t.Errorf("the slot has decided %q", got)
	}
}
