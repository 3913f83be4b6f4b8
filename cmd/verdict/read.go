package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
)

const exitGoneHelp = `  5  the slot is sealed, and was never decided; or it is retired, and any
     decision is no longer known. Both are final, and --json says which`

// goneOutcome names the outcome of a call that ends with exitGone, and is empty for any other.
func goneOutcome(err error) string {
	switch {
	case errors.Is(err, client.ErrSealed):
		return "sealed"
	case errors.Is(err, client.ErrRetired):
		return "retired"
	}
	return ""
}

type readOptions struct {
	endpoints
	wait time.Duration
	json bool
}

func newReadCommand() *cobra.Command {
	var o readOptions
	cmd := &cobra.Command{
		Use:   "read [--wait DURATION] SLOT",
		Short: "Print a slot's decided value",
		Long: `Print a slot's decided value.

Exit codes:
  0  decided
  3  undecided: nobody had been told a decision when the read began. That is no
     licence to act, for a proposal in flight may still win: propose instead
  4  unavailable: no majority of the slot's replicas is in reach
` + exitGoneHelp,
		Example: `  verdict read batch/42/owner
  verdict read --wait 1m --json payment/9/outcome`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	cmd.Flags().DurationVar(&o.wait, "wait", 0, "how long to wait for a decision, such as 30s")
	cmd.Flags().BoolVar(&o.json, "json", false, "print the slot, outcome and value as JSON")
	o.addFlags(cmd)
	return cmd
}

func (o *readOptions) run(cmd *cobra.Command, slot string) error {
	if o.wait < 0 {
		return usagef("--wait must not be negative")
	}
	c, err := o.client()
	if err != nil {
		return err
	}
	defer c.Close()

	out := cmd.OutOrStdout()
	switch value, err := o.read(cmd.Context(), c, slot); {
	case err == nil:
		return answer{Slot: slot, Outcome: "decided"}.printDecided(out, o.json, value)
	case goneOutcome(err) != "":
		return exit(exitGone, errors.Join(err, answer{Slot: slot, Outcome: goneOutcome(err)}.print(out, o.json)))
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrConflict):
		return err
	case errors.Is(err, client.ErrUndecided):
		return exit(exitNo, errors.Join(fmt.Errorf("the slot %q is undecided", slot), answer{Slot: slot, Outcome: "undecided"}.print(out, o.json)))
	default:
		return exit(exitUnknown, errors.Join(fmt.Errorf("%w%s", err, o.hint()), answer{Slot: slot, Outcome: "unavailable"}.print(out, o.json)))
	}
}

// read ends a wait with a fresh read, so that "undecided" is true of the wait's end.
func (o *readOptions) read(ctx context.Context, c *client.Client, slot string) ([]byte, error) {
	if o.wait > 0 {
		waiting, cancel := context.WithTimeout(ctx, o.wait)
		defer cancel()
		if value, err := c.Wait(waiting, slot); err == nil || goneOutcome(err) != "" {
			return value, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	return c.Read(ctx, slot)
}
