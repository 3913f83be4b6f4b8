//go:build unix

package job

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Job is a command that has started. Signals that the runner gets are passed on to it.
type Job struct {
	// Exited gives the command's end. Other processes of the job may be left.
	Exited <-chan Exit
	// Stops has a value after a signal that asks the runner to stop.
	Stops <-chan struct{}

	keeper   *exec.Cmd
	lifeline *os.File
	command  *os.Process
	tree     atomic.Pointer[tree]

	mu          sync.Mutex // held while a signal is being passed on
	witness     *witness
	interrupted bool
}

// stopSignals ask a process to stop. The others that are passed on are for the command alone, since they would end its children.
var stopSignals = []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT}

// catchSignals does so for good, so that none ends a runner before its run is recorded.
func catchSignals() <-chan os.Signal {
	signals := make(chan os.Signal, 16)
	for _, s := range append(slices.Clone(stopSignals), syscall.SIGUSR1, syscall.SIGUSR2) {
		if !signal.Ignored(s) { // as under nohup
			signal.Notify(signals, s)
		}
	}
	return signals
}

// Start starts a command, unless the runner has been stopped. After an error it has not run. A process may start only one.
func Start(stopped context.Context, spec Spec) (*Job, error) {
	signals := catchSignals()
	if spec.OwnGroup {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGTSTP) // or a terminal would pause the runner, and not the command
	}
	path, err := exec.LookPath(spec.Args[0])
	if err = errors.Join(err, stopped.Err(), adoptOrphans()); err != nil {
		return nil, err
	}
	exited, stops, empty := make(chan Exit, 1), make(chan struct{}, 1), make(chan struct{})
	j := &Job{Exited: exited, Stops: stops, witness: startWitness(spec.OwnGroup)}
	strangers := descendants(os.Getpid(), nil) // a shell that has become this process may have had children
	if err := j.startKeeper(path, spec); err != nil {
		j.witness.dismiss()
		return nil, err
	}
	var started report
	reports := json.NewDecoder(j.lifeline)
	if reports.Decode(&started) == nil && started.Error != "" {
		j.witness.dismiss()
		return nil, errors.Join(errors.New(started.Error), j.keeper.Wait())
	}
	if started.Pid > 0 { // or else the keeper was killed, perhaps with the command under way
		j.command, _ = os.FindProcess(started.Pid) // which cannot fail
	}
	all := tree{root: j.keeper.Process.Pid, command: started.Pid, ownGroup: spec.OwnGroup, empty: empty, exited: new(atomic.Bool)}
	j.tree.Store(&all)
	if j.witness.hasDied() { // perhaps before there was a command to share its fate
		j.interrupted, j.witness = true, startWitness(spec.OwnGroup)
	}
	go j.passOn(signals, stops)
	go func() {
		var ended report
		if reports.Decode(&ended) != nil {
			j.tree.Store(&tree{root: os.Getpid(), spared: strangers, command: all.command, ownGroup: all.ownGroup, exited: all.exited})
			j.End(spec.Grace)
			ended.Exit = Exit{Code: Signalled + int(syscall.SIGKILL)}
		}
		all.exited.Store(true)
		exited <- ended.Exit
		if j.keeper.Wait() == nil {
			close(empty)
		} else {
			j.tree.Store(&tree{root: os.Getpid(), spared: strangers, command: all.command, ownGroup: all.ownGroup, exited: all.exited})
		}
	}()
	return j, nil
}

func (j *Job) startKeeper(path string, spec Spec) error {
	self, err := ownProgram()
	if err != nil {
		return err
	}
	// The keeper inherits its end under the number that it has. A fixed one could be a descriptor that is meant for the command.
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(ends[0])
	defer func() { _ = syscall.Close(ends[1]) }() // nothing was written
	j.lifeline = os.NewFile(uintptr(ends[0]), "lifeline")
	j.keeper = &exec.Cmd{Path: self, Args: []string{keeperName, fmt.Sprint(ends[1])}, Env: spec.environment(), Stdin: os.Stdin, Stdout: spec.Stdout, Stderr: os.Stderr}
	if err := j.keeper.Start(); err != nil {
		return err
	}
	_ = sendOrder(j.lifeline, order{path, spec.Args, spec.OwnGroup, spec.Grace}) // the report shows if the keeper has died
	return nil
}

// sameSignal is how far apart the copies of one signal may reach the processes of a service.
const sameSignal = 50 * time.Millisecond

// passOn gives the command each signal that was for the runner alone. A terminal or a supervisor sends it to the command too.
func (j *Job) passOn(signals <-chan os.Signal, stops chan<- struct{}) {
	for s := range signals {
		j.mu.Lock()
		came := map[os.Signal]bool{s: true}
		for time.Sleep(sameSignal); len(signals) > 0; {
			came[<-signals] = true
		}
		all := j.tree.Load()
		if j.witness.hasDied() {
			if seen := j.witness.dismiss(); all.ownGroup || sharesGroup(all.command) {
				delete(came, seen)
			}
			j.witness = startWitness(all.ownGroup)
		}
		stop := slices.Contains(stopSignals, s)
		for s := range came {
			if stop = stop || slices.Contains(stopSignals, s); j.command == nil {
			} else if all.ownGroup && slices.Contains(stopSignals, s) {
				_ = syscall.Kill(-all.command, s.(syscall.Signal)) // the group may be empty
				_ = syscall.Kill(-all.command, syscall.SIGCONT)
			} else {
				_ = j.command.Signal(s) // it may have exited
			}
		}
		j.interrupted = j.interrupted || stop
		j.mu.Unlock()
		if stop {
			select {
			case stops <- struct{}{}:
			default:
			}
		}
	}
}

// sharesGroup reports whether a command is still in the runner's process group. One such as timeout(1) leaves it.
func sharesGroup(command int) bool {
	group, err := syscall.Getpgid(command)
	return err == nil && group == syscall.Getpgrp()
}

// WasInterrupted reports whether a command that has exited, or its runner, was asked to stop. It takes a moment, since a signal
// for them both may have reached only the command as yet.
func (j *Job) WasInterrupted() bool {
	time.Sleep(2 * sameSignal)
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.interrupted || j.witness.hasDied() && slices.Contains(stopSignals, j.witness.dismiss())
}

// End ends all the job's processes, by SIGKILL after the grace. It reports whether there were any.
func (j *Job) End(grace time.Duration) bool { return j.tree.Load().end(grace) }

// Leave lets the processes that are left outlive the runner.
func (j *Job) Leave() { _, _ = j.lifeline.Write([]byte{0}) } // the keeper may have exited
