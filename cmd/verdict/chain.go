package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func newChainCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "chain", Short: "Append to a chain of gapless numbers, read it, or trim it"}
	cmd.AddCommand(newChainAppendCommand(), newChainHeadCommand(), newChainReadCommand(), newChainTrimCommand())
	return cmd
}

// chainCommand completes a command whose first argument names a chain.
func chainCommand(cmd *cobra.Command, o *endpoints, args int, run func(chain client.Chain, args []string) error) *cobra.Command {
	return clientCommand(cmd, o, cobra.ExactArgs(args), func(c *client.Client, args []string) error { return run(c.Chain(args[0]), args) })
}

// clientCommand completes a command that needs a client.
func clientCommand(cmd *cobra.Command, o *endpoints, args cobra.PositionalArgs, run func(c *client.Client, args []string) error) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = args, cobra.NoFileCompletions
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := o.client()
		if err != nil {
			return err
		}
		defer c.Close()
		return o.withExitCode(run(c, args))
	}
	o.addFlags(cmd)
	return cmd
}

// withExitCode is for the errors of chains, claims and elections.
func (o *endpoints) withExitCode(err error) error {
	switch _, named := errors.AsType[*exitStatus](err); {
	case named:
	case errors.Is(err, client.ErrNotHead), errors.Is(err, client.ErrUndecided):
		return exit(exitNo, err)
	case goneOutcome(err) != "":
		return exit(exitGone, err)
	case errors.Is(err, client.ErrUnavailable):
		return exit(exitUnknown, fmt.Errorf("%w%s", err, o.hint()))
	}
	return err
}

// decimalFlag is a flag for a number that may have leading zeros, as an invoice's often has. Package pflag would read 010 as 8.
func decimalFlag(cmd *cobra.Command, name, usage string) *uint64 {
	number := new(uint64)
	cmd.Flags().Func(name, usage, func(text string) (err error) {
		*number, err = strconv.ParseUint(text, 10, 64)
		return err
	})
	return number
}

func newChainAppendCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "append [--key KEY] [--after N] CHAIN VALUE",
		Short: "Add an entry, and print its number",
		Long: `Add an entry to a chain, and print its number. Numbers run from 1, without gaps.

A VALUE of - is read from standard input. Put -- before CHAIN if it or the VALUE
may start with -. Give a --key of your own if this process may be killed.

Exit codes:
  0  the entry is in the chain
  1  an error, such as a key that has an entry with another value
  3  N is not the head, and nothing was appended
  4  the outcome is unknown or could not be printed: run the command again
     with the key that it printed on standard error
  5  the chain is sealed or retired, or this key's entry has been trimmed`,
		Example: `  verdict chain append --key order-1042 invoices/2027 "order 1042"
  verdict chain append --after 7 config/routes "version 8"`,
	}
	given := cmd.Flags().String("key", "", "a `KEY` that names this append; with the same value it gets the same number again (default: a random one)")
	after := decimalFlag(cmd, "after", "append only if the head has the number `N`, which is 0 for an empty chain")
	return chainCommand(cmd, &o, 2, func(chain client.Chain, args []string) error {
		if *given == "" && cmd.Flags().Changed("key") {
			return usagef("--key is empty, so a second run would get a second number")
		}
		value, err := readValue(cmd.Context(), cmd.InOrStdin(), args[1])
		if err != nil {
			return err
		}
		running, stop := untilKeyIsTold(cmd.Context())
		defer stop()
		ctx, cancel := context.WithTimeout(running, o.timeout)
		defer cancel()
		key, number := cmp.Or(*given, rand.Text()), uint64(0)
		if cmd.Flags().Changed("after") {
			number, err = chain.AppendAfter(ctx, *after, value, client.WithKey(key))
		} else {
			number, err = chain.Append(ctx, value, client.WithKey(key))
		}
		if unknown, sent := errors.AsType[*client.UnknownOutcomeError](err); sent {
			err = unknown.Err
		} else if err == nil {
			err = unlessStopped(running, func() error { _, err := fmt.Fprintln(cmd.OutOrStdout(), number); return err })
		} else if !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		if err != nil {
			return exit(exitUnknown, fmt.Errorf("%w%s\nThe entry may be in the chain, now or later. Ask again with %s", err, o.hint(), keyFlag(key)))
		}
		return nil
	})
}

func newChainHeadCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "head CHAIN",
		Short: "Print the last entry as a line of JSON",
		Long: `Print a chain's last entry as a line of JSON, with "number" and "value".
A value that is not UTF-8 is in "value_base64".

Exit codes: 0 printed, 3 the chain is empty, 4 unavailable, 5 it is retired.`,
		Example: `  verdict chain head invoices/2027`,
	}
	return chainCommand(cmd, &o, 1, func(chain client.Chain, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
		defer cancel()
		head, err := chain.Head(ctx)
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(head)
	})
}

func newChainReadCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "read [--from N] [--limit COUNT] [--follow] CHAIN",
		Short: "Print entries in order, each as a line of JSON",
		Long: `Print a chain's entries in order, each as 'verdict chain head' would.

Exit codes: 0 printed, 3 there is no such entry yet, 4 unavailable,
5 the next entry is trimmed or retired, or a followed chain is sealed.`,
		Example: `  verdict chain read --from 42 --limit 1 invoices/2027
  verdict chain read --follow invoices/2027`,
	}
	from := decimalFlag(cmd, "from", "begin with the entry `N` (default: the oldest that is kept)")
	limit := decimalFlag(cmd, "limit", "end after `COUNT` entries (default: at the head)")
	follow := cmd.Flags().Bool("follow", false, "go on with new entries, and wait through outages")
	return chainCommand(cmd, &o, 1, func(chain client.Chain, _ []string) error {
		out, printed := json.NewEncoder(cmd.OutOrStdout()), uint64(0)
		if *follow {
			for e, err := range chain.Follow(cmd.Context(), *from) {
				if cmd.Context().Err() != nil {
					return nil
				} else if err == nil {
					err = out.Encode(e)
				}
				if printed++; err != nil || printed == *limit {
					return err
				}
			}
		}
		for next := *from; *limit == 0 || printed < *limit; {
			ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
			entries, err := chain.Read(ctx, next, int(min(max(*limit, printed)-printed, stream.MaxChainPage)), 0)
			if cancel(); err == nil && len(entries) == 0 && printed == 0 {
				return exit(exitNo, errors.New("the chain has no such entry yet"))
			} else if len(entries) == 0 {
				return err
			}
			for _, e := range entries {
				if err := out.Encode(e); err != nil {
					return err
				}
				next, printed = e.Number+1, printed+1
			}
		}
		return nil
	})
}

func newChainTrimCommand() *cobra.Command {
	o := endpoints{timeout: time.Minute}
	cmd := &cobra.Command{
		Use:   "trim --before N CHAIN",
		Short: "Delete old entries for good, and print the first number that is kept",
		Long: `Delete the entries before N for good, as an administrator, and print the first
number that is kept. A few entries that were appended together with N stay too.

Exit codes: 0 done, 3 N is beyond the head, 4 it may still be under way,
5 the chain is retired.`,
		Example: `  verdict chain trim --before 99000 invoices/2027`,
	}
	before := decimalFlag(cmd, "before", "the entry `N` and all later ones are kept")
	_ = cmd.MarkFlagRequired("before") // the flag exists
	return chainCommand(cmd, &o, 1, func(chain client.Chain, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
		defer cancel()
		first, err := chain.Trim(ctx, *before)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), first)
		}
		return err
	})
}
