package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
)

func newClaimCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "claim [--key KEY] OWNER NAME...",
		Short: "Claim several names for good, all or none",
		Long: `Claim up to 1,000 names for good, all or none, and print a line of JSON.
A claim loses only if another holds one of its names. The line then has that
"name", and its "owner". Names have nothing to do with slots of the same name.

Put -- before OWNER if it or a NAME may start with -. Give a --key of your own
if this process may be killed. Draw it at random for each attempt, and keep it:
all who share a key are told that they have won, so a payout's id is no key.

Exit codes:
  0  this claim holds every NAME
  3  it holds none
  4  the outcome is unknown or could not be printed, and this claim may win:
     run the command again with the key that it printed on standard error
  5  a NAME is sealed without a holder, or retired`,
		Example: `  verdict claim payout-7 invoice/1 invoice/2 && pay-out 7`,
	}
	given := cmd.Flags().String("key", "", "a `KEY` that names this claim; with the same owner and names it gets the same answer again (default: a random one)")
	return clientCommand(cmd, &o, cobra.MinimumNArgs(2), func(c *client.Client, args []string) error {
		if *given == "" && cmd.Flags().Changed("key") {
			return usagef("--key is empty, so a second run could not learn that the first had won")
		} else if slices.Contains(args, "-") {
			return usagef("claim does not read standard input, and - is no name here; give the names as arguments")
		}
		running, stop := untilKeyIsTold(cmd.Context())
		defer stop()
		ctx, cancel := context.WithTimeout(running, o.timeout)
		defer cancel()
		key := cmp.Or(*given, rand.Text())
		result, err := c.Claim(ctx, args[0], args[1:], client.WithKey(key))
		if unknown, sent := errors.AsType[*client.UnknownOutcomeError](err); sent {
			err = unknown.Err
		} else if err == nil {
			if err = unlessStopped(running, func() error { return json.NewEncoder(cmd.OutOrStdout()).Encode(result) }); !result.Won {
				return exit(exitNo, err)
			}
		} else if !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		if err != nil {
			return exit(exitUnknown, fmt.Errorf("%w%s\nThe claim may win, now or later. Ask again with %s", err, o.hint(), keyFlag(key)))
		}
		return nil
	})
}

func newHolderCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "holder NAME",
		Short: "Print the owner of the claim that holds a name",
		Long: `Print the owner of the claim that holds a name.

Exit codes: 0 printed, 3 the name is free, 4 unavailable,
5 it is sealed without a holder, or retired.`,
		Example: `  verdict holder invoice/1`,
	}
	return clientCommand(cmd, &o, cobra.ExactArgs(1), func(c *client.Client, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
		defer cancel()
		owner, err := c.Holder(ctx, args[0])
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), owner)
		}
		return err
	})
}
