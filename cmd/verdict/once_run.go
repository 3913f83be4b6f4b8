package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/process/job"
)

const (
	// runLease is for how long a runner may be silent before those who wait for it give up, unless it takes over after a time itself.
	runLease = 5 * time.Second
	// runPoll is how often a caller who waits asks whether the runner lives.
	runPoll = 2 * time.Second

	exitStatusFormat = "exit status %d"
)

type onceRunOptions struct {
	endpoints
	request       string
	noWait        bool
	takeOver      int
	takeOverAfter time.Duration
	releaseOn     []int
}

func nameAndCommand(cmd *cobra.Command, args []string) error {
	if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
		return errors.New("give one NAME, then --, and then the command")
	}
	return nil
}

func newOnceRunCommand() *cobra.Command {
	var o onceRunOptions
	cmd := &cobra.Command{
		Use:   "run NAME -- COMMAND...",
		Short: "Run a command unless it has run under this name, and print that run's output",
		Long: `Run COMMAND, unless a run of NAME has ended or is under way. If that run exits 0,
every caller prints its standard output, of up to 64 MiB, and exits 0. If it
exits with 1 to 127, every caller exits with that code.

A caller waits for as long as the runner lives, or for --timeout if that is given.
If an outage leaves its claim in doubt, or its run unrecorded, the runner waits
for the cluster until it is stopped, or likewise for --timeout.
COMMAND has its fencing number in VERDICT_FENCE. It is passed the runner's SIGINT,
SIGTERM, SIGHUP, SIGQUIT, SIGUSR1 and SIGUSR2. Unless it succeeds, all that it has
started is ended with it, or with its runner.

If COMMAND is killed or interrupted, or exits with 128 or more, or its runner
dies, nobody knows what it did. It then runs again only by a takeover.

Other exit codes, which come with a message:
  1    an error, or the run succeeded and its output is lost
  3    NAME was used with another --request
  4    the outcome is unknown: the run has not ended, or the cluster is unavailable
  5    NAME is sealed or retired
  127  COMMAND could not be started, so the next caller will try`,
		Example: `  verdict once run payout/2027-01-31 -- ./pay --day 2027-01-31
  verdict once run --take-over-after 1m report/2027-01 -- make report`,
		Args: nameAndCommand,
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0], args[1:]) },
	}
	cmd.Flags().StringVar(&o.request, "request", "", "refuse unless NAME is new, or was used with the same `TEXT`")
	cmd.Flags().BoolVar(&o.noWait, "no-wait", false, "exit 4 at once if a run is under way")
	cmd.Flags().IntVar(&o.takeOver, "take-over", 0, "run again if the run with the fencing number `N` has not ended, though it may have done its work")
	cmd.Flags().DurationVar(&o.takeOverAfter, "take-over-after", 0, "likewise for a runner that has been silent for so long")
	cmd.Flags().IntSliceVar(&o.releaseOn, "release-on", nil, "exit `CODES` by which COMMAND says that it did nothing, so that the next caller runs it")
	o.addFlags(cmd)
	return cmd
}

func (o *onceRunOptions) run(cmd *cobra.Command, name string, command []string) error {
	job.KeepIgnoring()
	lease := runLease
	if cmd.Flags().Changed("take-over-after") {
		lease = o.takeOverAfter
	}
	opts := []client.OnceOption{client.NoWait(), client.WithLease(lease)}
	if !cmd.Flags().Changed("request") {
		opts = append(opts, client.AnyRequest())
	}
	c, err := o.client()
	if err != nil {
		return err
	}
	defer c.Close()
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // a reader that has gone must not cost the result. To ignore the signal would pass that on to the command.
	r := &runner{client: c, name: name, command: command, stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr(), stopped: cmd.Context(),
		releaseOn: o.releaseOn, lease: lease, patience: untilStopped}
	opts = append(opts, client.KeepRecording(r.isPatient))

	waiting := cmd.Context()
	if cmd.Flags().Changed("timeout") {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(waiting, o.timeout)
		defer cancel()
		r.patience = o.timeout
	}
	var inDoubtSince time.Time
	for wasOverdue := false; ; {
		result, err := r.withParts(o.try(cmd, r, opts))
		open, inProgress := errors.AsType[*client.InProgressError](err)
		if _, unanswered := errors.AsType[*client.UnknownOutcomeError](err); unanswered && inDoubtSince.IsZero() {
			inDoubtSince = time.Now()
		}
		switch {
		case r.fence > 0:
			return r.report(result, err)
		case !inDoubtSince.IsZero() && errors.Is(err, client.ErrUnavailable) && !inProgress:
			// A claim that got no answer may still win, and only a runner that lives can withdraw it.
			if waiting.Err() == nil && r.waitsOn(inDoubtSince, "its claim may still win") {
				continue
			}
			return exit(exitUnknown, fmt.Errorf("%w%s\nThe command has not run. If the outage lasts, its claim may still win, and NAME then needs a takeover", err, o.hint()))
		case !inProgress:
			return o.replay(cmd.Context(), r, result, err)
		case open.Overdue && (wasOverdue || o.noWait): // twice, since after an outage a live runner needs a moment
			return exit(exitUnknown, fmt.Errorf("run %d, claimed by %s, has not ended, and its runner is silent. Find out what it did; --take-over %[1]d runs the command again", open.Fence, printable(open.Owner)))
		case o.noWait || waiting.Err() != nil:
			return exit(exitUnknown, fmt.Errorf("run %d, claimed by %s, has not ended", open.Fence, printable(open.Owner)))
		}
		ctx, cancel := context.WithTimeout(waiting, runPoll)
		_, _ = c.Once(ctx, name, []byte(o.request), nil, o.takingOver(opts[1:])...) // which only waits for a change
		cancel()
		wasOverdue = open.Overdue
	}
}

// try makes one attempt to claim the name. It asks to take over only from a run that it has just found open, so that the runner knows whether one may have come before.
func (o *onceRunOptions) try(cmd *cobra.Command, r *runner, opts []client.OnceOption) (client.Result, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
	defer cancel()
	r.takesOver = cmd.Flags().Changed("take-over")
	if r.takesOver {
		return r.client.TakeOver(ctx, r.name, []byte(o.request), o.takeOver, r.act, o.takingOver(opts)...)
	}
	result, err := r.client.Once(ctx, r.name, []byte(o.request), r.act, opts...)
	if _, open := errors.AsType[*client.InProgressError](err); open && r.fence == 0 && o.takeOverAfter > 0 {
		r.takesOver = true
		return r.client.Once(ctx, r.name, []byte(o.request), r.act, o.takingOver(opts)...)
	}
	return result, err
}

func (o *onceRunOptions) takingOver(opts []client.OnceOption) []client.OnceOption {
	if o.takeOverAfter == 0 {
		return opts
	}
	return append(slices.Clip(opts), client.TakeOverAfter(o.takeOverAfter))
}

// replay reports another caller's run, or why there was none.
func (o *onceRunOptions) replay(ctx context.Context, r *runner, result client.Result, err error) error {
	var output []byte
	if err == nil {
		output, err = r.load(ctx, result)
	}
	failed, hasFailed := errors.AsType[*client.FailedError](err)
	_, unfinished := errors.AsType[*client.UnfinishedError](err)
	switch code := exitError; {
	case err == nil:
		if _, err := r.stdout.Write(output); err != nil {
			return exit(exitUnknown, fmt.Errorf("the run has succeeded, but its output could not be printed: %w", err))
		}
	case hasFailed:
		if _, err := fmt.Sscanf(failed.Message, exitStatusFormat, &code); err != nil || code < 1 || code > 127 {
			code = exitError
		}
		return exit(code, fmt.Errorf("run %d has failed for good: %s", failed.Fence, printable(failed.Message)))
	case errors.Is(err, client.ErrMismatch) && o.request == "":
		return exit(exitNo, fmt.Errorf("%w; give the --request with which it was begun", err))
	case errors.Is(err, client.ErrMismatch):
		return exit(exitNo, err)
	case unfinished || goneOutcome(err) != "":
		return exit(exitGone, err)
	case errors.Is(err, client.ErrUnavailable):
		return exit(exitUnknown, fmt.Errorf("%w%s", err, o.hint()))
	}
	return err
}
