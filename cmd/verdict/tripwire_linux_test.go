package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"
)

// keeper reads the id that the job has said.
func (s *started) keeper() (pid int) {
	if _, err := fmt.Fscanln(s.stderr, &pid); err != nil {
		s.t.Fatal(err)
	}
	return pid
}

// killWith stops the runner first, so that neither of the two can act on the other's death.
func (s *started) killWith(keeper int) {
	if err := errors.Join(s.Process.Signal(syscall.SIGSTOP), syscall.Kill(keeper, syscall.SIGKILL), s.Process.Kill()); err != nil {
		s.t.Fatal(err)
	}
}

// tripwiresOf counts the pipes that a process has set to send signals.
func tripwiresOf(pid int) int {
	ends, isAsync := 0, regexp.MustCompile(`flags:\s+0[0-7]*[2367][0-7]{4}\n`)
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	for _, file := range files {
		if info, _ := os.ReadFile(file); isAsync.Match(info) {
			ends++
		}
	}
	return ends / 2
}

func TestNothingOutlivesARunnerThatIsKilledWithItsKeeper(t *testing.T) {
	t.Parallel()
	start := runners(t)
	// One child stays in the command's group. The other has a session, in which it starts one process after another.
	const job = `mkfifo there; sleep 600 & setsid sh -c 'echo > there; while :; do sleep 600 & sleep 1; done' & read _ < there; echo $PPID >&2; wait`
	for kind, wires := range map[string]int{"once": 3, "leader": 2} {
		s := start(t, job, kind, "run", "both")
		keeper := s.keeper()
		for giveUp := time.Now().Add(patience); tripwiresOf(keeper) < wires && time.Now().Before(giveUp); {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(1500 * time.Millisecond) // for a look that finds the session as it stays
		s.killWith(keeper)
		s.end()
	}
}
