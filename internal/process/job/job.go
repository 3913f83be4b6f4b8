// Package job runs a command for "verdict once run" and "verdict leader run", and owns every process that it starts.
//
// A runner that is killed can clean nothing up, and a process can leave its group and its session. So the command is the child of
// a keeper (keeper_unix.go), which adopts the command's orphans and ends them all if the runner dies. If the keeper dies, the runner does that,
// and if both die, the kernel does (tripwire_linux.go).
// Only Linux lets a process adopt and find its descendants. Elsewhere a job is its command, and the group that the command leads.
package job

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// Spec says how to run a command. It has the runner's standard input, standard error and environment.
type Spec struct {
	Args   []string
	Fence  uint64 // for VERDICT_FENCE
	Stdout *os.File
	// OwnGroup gives the command a process group of its own, all of which is passed the signals that ask it to stop. It cannot use the terminal then.
	OwnGroup bool
	// Grace is how long its processes have between SIGTERM and SIGKILL if the runner dies.
	Grace time.Duration
}

func (s Spec) environment() []string {
	return append(os.Environ(), fmt.Sprint("VERDICT_FENCE=", s.Fence))
}

// Signalled is added to the number of a signal that has ended a command, as shells do.
const Signalled = 128

// Exit is how a command has ended.
type Exit struct {
	Code int
	// WantedTerminal says that it was killed, since it had stopped to wait for a terminal which it cannot have.
	WantedTerminal bool
}

// ignoredAtStart is read before main asks for any signal. Go keeps an inherited disposition for no other signal but SIGHUP, which nobody asks for.
var ignoredAtStart = signal.Ignored(syscall.SIGINT)

// KeepIgnoring ignores SIGINT again if the process was started so, as by a shell's & or trap. A command then inherits that.
func KeepIgnoring() {
	if ignoredAtStart {
		signal.Ignore(syscall.SIGINT)
	}
}
