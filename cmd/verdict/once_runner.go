package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/core/once"
)

const (
	maxOutput = 64 << 20
	// An output that is too large for a result is kept in slots beside the name's log. The result then names it by outputFormat.
	outputPrefix = "verdict once run: output in parts"
	outputFormat = outputPrefix + ", %d bytes, SHA-256 %x"
	partsAtOnce  = 64

	exitNotStarted, exitSignalled = 127, 128
	// lingering is how long the children of a command that has failed may go on with its output.
	lingering = time.Second
)

// runner is the action of "verdict once run".
type runner struct {
	client      *client.Client
	name        string
	command     []string
	stdout      io.Writer
	stopped     context.Context
	releaseOn   []int
	mayTakeOver bool
	patience    time.Duration // with an outage, once the command has ended

	fence     int       // of its run, if it has had one
	ended     time.Time // when the command did, or a part of its output was last stored
	code      int
	output    []byte // no more than just over maxOutput
	unprinted error
}

// Write passes on the command's output, and keeps it.
func (r *runner) Write(p []byte) (int, error) {
	if len(r.output) <= maxOutput {
		r.output = append(r.output, p...)
	}
	if r.unprinted == nil {
		_, r.unprinted = r.stdout.Write(p)
	}
	return len(p), nil
}

func signalsToPassOn() <-chan os.Signal {
	signals := make(chan os.Signal, 4)
	for _, s := range []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(s) { // as under nohup
			signal.Notify(signals, s) // for good, so that none ends the process before the run's end is recorded
		}
	}
	return signals
}

// exitCodeOf returns the code that a shell would give.
func exitCodeOf(child *exec.Cmd) int {
	if code := child.ProcessState.ExitCode(); code >= 0 {
		return code
	}
	return exitSignalled + int(child.ProcessState.Sys().(syscall.WaitStatus).Signal())
}

func (r *runner) act(ctx context.Context, fence int) ([]byte, error) {
	r.fence, r.code = fence, exitNotStarted
	signals := signalsToPassOn()
	child := exec.Command(r.command[0], r.command[1:]...)
	output, input, err := os.Pipe()
	if err == nil {
		defer output.Close()
		child.Stdin, child.Stdout, child.Stderr, child.SysProcAttr = os.Stdin, input, os.Stderr, endingWithItsParent(syscall.SIGTERM)
		child.Env = append(os.Environ(), fmt.Sprint("VERDICT_FENCE=", fence))
		if err = r.stopped.Err(); err == nil {
			err = child.Start()
		}
		input.Close()
	}
	if err != nil && fence > 1 && r.mayTakeOver { // the run before may have taken effect, so not just anybody may follow
		return nil, err
	} else if err != nil {
		return nil, client.NothingHappened(err)
	}

	interrupted, whole := r.await(child, output, signals)
	r.ended, r.code = time.Now(), exitCodeOf(child)
	switch failure := fmt.Errorf(exitStatusFormat, r.code); {
	case r.code == 0 && whole:
		return r.store(context.WithoutCancel(ctx), fence), nil
	case r.code == 0:
		r.code = exitUnknown
		return nil, errors.New("it was interrupted while the command's children still had its output open")
	case slices.Contains(r.releaseOn, r.code):
		return nil, client.NothingHappened(failure)
	case interrupted || r.code >= exitSignalled:
		return nil, fmt.Errorf("the command was stopped (%v)", child.ProcessState)
	default:
		return nil, client.FinalFailure(failure)
	}
}

// await passes signals to the command until it has exited and its output has ended.
func (r *runner) await(child *exec.Cmd, output *os.File, signals <-chan os.Signal) (interrupted, whole bool) {
	exited, copied := make(chan error, 1), make(chan error, 1)
	go func() { exited <- child.Wait() }()
	go func() {
		_, err := io.Copy(r, output)
		copied <- err
	}()
	for failed := false; exited != nil || copied != nil; {
		select {
		case s := <-signals:
			interrupted = true
			_ = child.Process.Signal(s) // it may have exited
		case err := <-exited:
			exited, failed = nil, err != nil
		case err := <-copied:
			copied, whole = nil, err == nil
		}
		if exited == nil && (failed || interrupted) {
			_ = output.SetReadDeadline(time.Now().Add(lingering)) // or else it waits for the children
		}
	}
	return interrupted, whole
}

// isPatient reports whether to try again to record the run. Its output is lost otherwise, and its name is left in progress.
func (r *runner) isPatient() bool { return r.stopped.Err() == nil && time.Since(r.ended) < r.patience }

func (r *runner) part(fence, i int) string {
	return fmt.Sprintf("%s/once/out/%d/%d", r.name, fence, i)
}

// store returns the run's result. One that is too large is recorded as lost.
func (r *runner) store(ctx context.Context, fence int) []byte {
	if len(r.output) <= once.MaxBody && !bytes.HasPrefix(r.output, []byte(outputPrefix)) || len(r.output) > maxOutput {
		return r.output
	}
	var parts []client.Proposal
	for part := range slices.Chunk(r.output, once.MaxBody) {
		parts = append(parts, client.Proposal{Slot: r.part(fence, len(parts)), Value: part})
	}
	for some := range slices.Chunk(parts, partsAtOnce) {
		answers := r.client.ProposeMany(ctx, some)
		for slices.ContainsFunc(answers, isUnanswered) && r.isPatient() {
			answers = r.client.ProposeMany(ctx, some)
		}
		for i, answer := range answers {
			if answer.Err != nil || !bytes.Equal(answer.Value, some[i].Value) {
				return make([]byte, max(len(r.output), once.MaxBody+1))
			}
		}
		r.ended = time.Now() // under a rate limit the parts take long
	}
	return fmt.Appendf(nil, outputFormat, len(r.output), sha256.Sum256(r.output))
}

func isUnanswered(a client.Answer) bool {
	_, unknown := errors.AsType[*client.UnknownOutcomeError](a.Err)
	return unknown && !errors.Is(a.Err, client.ErrDenied) || errors.Is(a.Err, client.ErrUnavailable)
}

// load is the inverse of store.
func (r *runner) load(ctx context.Context, result client.Result) (output []byte, _ error) {
	var size int
	var sum []byte
	if _, err := fmt.Sscanf(string(result.Value), outputFormat, &size, &sum); err != nil || size > maxOutput {
		return result.Value, nil
	}
	var parts []string
	for i := 0; i*once.MaxBody < size; i++ {
		parts = append(parts, r.part(result.Fence, i))
	}
	for some := range slices.Chunk(parts, partsAtOnce) {
		for _, answer := range r.client.ReadMany(ctx, some) {
			if errors.Is(answer.Err, client.ErrUnavailable) {
				return nil, fmt.Errorf("the run has succeeded, but its output cannot be read: %w", answer.Err)
			}
			output = append(output, answer.Value...)
		}
	}
	if found := sha256.Sum256(output); !bytes.Equal(found[:], sum) {
		return nil, fmt.Errorf("the run has succeeded, but a part of its output under %q is lost", r.name+"/once/out/")
	}
	return output, nil
}

// report gives the exit code of a caller that has run the command, and so has printed its output.
func (r *runner) report(result client.Result, err error) error {
	failed, hasFailed := errors.AsType[*client.FailedError](err)
	_, released := errors.AsType[*client.ReleasedError](err)
	lost, isLost := errors.AsType[*client.ResultLostError](err)
	switch {
	case err == nil && !result.Ran, hasFailed && failed.Fence != r.fence, isLost && lost.Fence != r.fence:
		return exit(exitUnknown, errors.New("this run was taken over, and its output does not count; ask again for that of the run which does"))
	case err == nil && r.unprinted != nil:
		return exit(exitUnknown, fmt.Errorf("the run has succeeded, but its output could not be printed: %w", r.unprinted))
	case err == nil:
		return nil
	case hasFailed:
		return exit(r.code, nil)
	case released || isLost:
		return exit(r.code, err)
	case errors.Is(err, client.ErrAbandoned):
		return exit(r.code, fmt.Errorf("%w. Nothing is recorded, so the command runs again only by a takeover", err))
	}
	return exit(exitUnknown, err)
}
