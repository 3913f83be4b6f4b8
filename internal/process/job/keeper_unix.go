//go:build unix

package job

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

// keeperName is the keeper's first argument. It does not say "verdict", so that pkill finds only the runner.
const keeperName = "job-keeper"

// order is what the runner sends its keeper. Arguments may be any bytes.
type order struct {
	Path     string
	Args     []string
	OwnGroup bool
	Grace    time.Duration
}

func sendOrder(lifeline io.Writer, o order) error { return gob.NewEncoder(lifeline).Encode(o) }

// report is what the keeper sends back: once the command has started, and again once it has ended.
type report struct {
	Pid   int
	Error string
	Exit  Exit
}

// Keep never returns in a process that [Start] has started as a keeper. A program that starts jobs must call it first.
func Keep() {
	if len(os.Args) != 2 || os.Args[0] != keeperName {
		return
	}
	fd, err := strconv.Atoi(os.Args[1])
	if err != nil {
		os.Exit(1)
	}
	syscall.CloseOnExec(fd)
	keep(os.NewFile(uintptr(fd), "lifeline"))
	os.Exit(0)
}

// keep returns once no process of the job is left, or the runner lets them go.
func keep(lifeline *os.File) {
	runtime.LockOSThread() // the command ends with the thread that has started it
	signals, runner, reports := catchSignals(), os.Getppid(), json.NewEncoder(lifeline)
	var o order
	var command *os.Process
	err := errors.Join(gob.NewDecoder(lifeline).Decode(&o), adoptOrphans())
	// The keeper must outlive a kill of the runner's group. It leads no group, so it cannot fail to leave that.
	if o.OwnGroup {
		_ = syscall.Setpgid(0, 0)
	}
	if err == nil {
		command, err = os.StartProcess(o.Path, o.Args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: commandAttributes(o.OwnGroup)})
	}
	if err != nil {
		_ = reports.Encode(report{Error: err.Error()}) // the runner may have died
		return
	}
	// A command that stays in that group must inherit it first. The keeper then leaves the session too. Otherwise the group could
	// count as orphaned when the command exits, and if any of its processes were stopped, the kernel would hang up on them all.
	if !o.OwnGroup {
		_, _ = syscall.Setsid()
	}
	_, _ = os.Stdin.Close(), os.Stdout.Close() // which are the job's alone
	wires := tripwires{}
	look := time.NewTimer(wires.update())
	_ = reports.Encode(report{Pid: command.Pid})

	empty, isLetGo := make(chan struct{}), make(chan bool, 1)
	all := tree{root: os.Getpid(), command: command.Pid, ownGroup: o.OwnGroup, empty: empty, exited: new(atomic.Bool)}
	go func() {
		defer close(empty)
		all.reap(func(e Exit) {
			all.exited.Store(true)
			_ = reports.Encode(report{Exit: e})
		})
	}()
	go func() {
		_, err := lifeline.Read(make([]byte, 1)) // which fails once the runner has died
		isLetGo <- err == nil
	}()
	for {
		select {
		case s := <-signals: // which a command sends to its parent, and means for the runner
			if os.Getppid() == runner && slices.Contains(stopSignals, s) {
				_ = syscall.Kill(runner, s.(syscall.Signal))
			}
		case <-look.C:
			look.Reset(wires.update())
		case letGo := <-isLetGo:
			if letGo {
				wires.removeAll()
			} else {
				all.end(o.Grace)
			}
			return
		case <-empty:
			return
		}
	}
}

// reap waits for children until there are none.
func (t tree) reap(exited func(Exit)) {
	for wantedTerminal := false; ; {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, syscall.WUNTRACED, nil); {
		case err == syscall.EINTR:
		case err != nil:
			return
		case pid != t.command:
		case status.Exited():
			exited(Exit{Code: status.ExitStatus()})
		case status.Signaled():
			exited(Exit{Signalled + int(status.Signal()), wantedTerminal})
		case t.ownGroup && (status.StopSignal() == syscall.SIGTTIN || status.StopSignal() == syscall.SIGTTOU):
			wantedTerminal = true
			t.signal(syscall.SIGKILL)
		}
	}
}
