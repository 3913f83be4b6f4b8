package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/process/producer"
)

type proposeOptions struct {
	endpoints
	key  string
	json bool
}

func newProposeCommand() *cobra.Command {
	var o proposeOptions
	cmd := &cobra.Command{
		Use:   "propose [--key KEY] SLOT VALUE",
		Short: "Propose a value for a slot, and print the decided value",
		Long: `Propose a value for a slot, and print the slot's decided value. Exactly one
proposal wins a slot, even when several carry the same value.

A VALUE of - is read from standard input. A pipe is refused if it is empty, or its
producer is seen to fail. Put -- before SLOT if it or the VALUE may start with -.
Give a --key of your own if this process may be killed.

Exit codes:
  0  this proposal won
  3  another one did
  4  the outcome is unknown or could not be printed, and this proposal may win:
     run the command again with the key that it printed on standard error
` + exitGoneHelp,
		Example: `  verdict propose -- batch/42/owner "$HOSTNAME" && settle-batch 42
  verdict propose --key "$(uuidgen)" --json payment/9/outcome void
  verdict propose release/3/manifest - < manifest.json`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			if o.key == "" && cmd.Flags().Changed("key") {
				return usagef("--key is empty, so a second run could not learn that the first had won")
			}
			value, err := readValue(cmd.Context(), cmd.InOrStdin(), args[1])
			if err != nil {
				return err
			}
			return o.propose(cmd, args[0], value)
		},
	}
	cmd.Flags().StringVar(&o.key, "key", "", "a `KEY` that names this attempt; all who send the winner's key and value are told that they won (default: a random one)")
	cmd.Flags().BoolVar(&o.json, "json", false, "print the slot, outcome, value and key as JSON")
	o.addFlags(cmd)
	return cmd
}

// A signal to a pipeline also ends the program that writes the value. signalLag is how long after that end it may arrive here.
const signalLag = 50 * time.Millisecond

func readValue(ctx context.Context, stdin io.Reader, arg string) ([]byte, error) {
	if arg != "-" {
		return []byte(arg), nil
	}
	failure := producer.Watch()
	value, err := io.ReadAll(io.LimitReader(stdin, topology.MaxValue+1))
	if len(value) > topology.MaxValue {
		return nil, fmt.Errorf("standard input has more than %d bytes; store it elsewhere, and propose its hash or address", topology.MaxValue)
	}
	select {
	case <-ctx.Done():
		return nil, errors.New("interrupted while reading the value; nothing was proposed")
	case <-time.After(signalLag):
	}
	if err := failure(); err != nil {
		return nil, fmt.Errorf("the value may be cut short, since its producer %w; nothing was proposed", err)
	} else if len(value) == 0 && isPipe(stdin) {
		return nil, errors.New(`the pipe is empty, as it is if its producer has failed; nothing was proposed. For the empty value, give "" in place of -`)
	}
	return value, err
}

func isPipe(r io.Reader) bool {
	file, isFile := r.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeNamedPipe != 0
}

func (o *proposeOptions) propose(cmd *cobra.Command, slot string, value []byte) error {
	c, err := o.client()
	if err != nil {
		return err
	}
	defer c.Close()
	if o.key == "" {
		o.key = rand.Text()
	}
	running, stop := untilKeyIsTold(cmd.Context())
	defer stop()
	ctx, cancel := context.WithTimeout(running, o.timeout)
	defer cancel()
	decision, err := c.Propose(ctx, slot, value, client.WithKey(o.key))

	out := cmd.OutOrStdout()
	switch _, sent := errors.AsType[*client.UnknownOutcomeError](err); {
	case goneOutcome(err) != "":
		return exit(exitGone, errors.Join(err, answer{Slot: slot, Outcome: goneOutcome(err), Key: o.key}.print(out, o.json)))
	case errors.Is(err, client.ErrConflict):
		return fmt.Errorf("%w\nThis proposal may be the one that is kept. Then ask again with %s", err, keyFlag(o.key))
	case !sent && (errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied)):
		return err
	case err != nil:
		err = fmt.Errorf("%w%s\nThe proposal may still win. Ask again with %s", err, o.hint(), keyFlag(o.key))
		printing := unlessStopped(running, func() error { return answer{Slot: slot, Outcome: "unknown", Key: o.key}.print(out, o.json) })
		return exit(exitUnknown, errors.Join(err, printing))
	case decision.Won:
		err := unlessStopped(running, func() error {
			return answer{Slot: slot, Outcome: "won", Key: o.key}.printDecided(out, o.json, decision.Value)
		})
		if err != nil {
			return exit(exitUnknown, fmt.Errorf("the answer could not be printed: %w\nAsk again with %s", err, keyFlag(o.key)))
		}
		return nil
	default:
		return exit(exitNo, answer{Slot: slot, Outcome: "lost", Key: o.key}.printDecided(out, o.json, decision.Value))
	}
}

// untilKeyIsTold lets neither a reader that has gone nor a lost terminal end the process. The latter ends the context instead.
func untilKeyIsTold(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignore(syscall.SIGPIPE); signal.Ignored(syscall.SIGHUP) {
		return ctx, func() {}
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// unlessStopped returns what write does, unless that is still blocked a moment after ctx has ended.
func unlessStopped(ctx context.Context, write func() error) error {
	done := make(chan error, 2)
	go func() { done <- write() }()
	defer context.AfterFunc(ctx, func() {
		time.Sleep(time.Second)
		done <- errors.New("standard output is blocked")
	})()
	return <-done
}
