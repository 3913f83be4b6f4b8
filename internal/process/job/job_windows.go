package job

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"sync/atomic"
	"time"
)

// Job is a command that has started. On Windows the console gives it Ctrl-C, and it can only be killed.
type Job struct {
	Exited <-chan Exit
	Stops  <-chan struct{}

	command     *exec.Cmd
	interrupted atomic.Bool
}

// Keep does nothing, since there is no keeper.
func Keep() {}

func Start(stopped context.Context, spec Spec) (*Job, error) {
	exited, stops, signals := make(chan Exit, 1), make(chan struct{}, 1), make(chan os.Signal, 1)
	j := &Job{Exited: exited, Stops: stops, command: exec.Command(spec.Args[0], spec.Args[1:]...)}
	j.command.Stdin, j.command.Stdout, j.command.Stderr, j.command.Env = os.Stdin, spec.Stdout, os.Stderr, spec.environment()
	if signal.Notify(signals, os.Interrupt); stopped.Err() != nil {
		return nil, stopped.Err()
	} else if err := j.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		for range signals {
			j.interrupted.Store(true)
			stops <- struct{}{}
		}
	}()
	go func() {
		_ = j.command.Wait() // its code says how it has ended
		exited <- Exit{Code: j.command.ProcessState.ExitCode()}
	}()
	return j, nil
}

func (j *Job) WasInterrupted() bool   { return j.interrupted.Load() }
func (j *Job) End(time.Duration) bool { return j.command.Process.Kill() == nil }
func (j *Job) Leave()                 {}
