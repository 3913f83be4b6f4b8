package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
)

func newOnceCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "once", Short: "Run a command only once, or list such runs"}
	cmd.AddCommand(newOnceRunCommand(), newOnceListCommand())
	return cmd
}

type onceListOptions struct {
	pager
	open      bool
	olderThan time.Duration
}

func newOnceListCommand() *cobra.Command {
	var o onceListOptions
	cmd := &cobra.Command{
		Use:   "list [--open] [--older-than DURATION] [PREFIX]",
		Short: "List the last run of each name, or those that were claimed and never ended",
		Long: `List the last run of each name that begins with PREFIX, as lines of JSON in no
useful order. It needs the right to read that prefix, and reads all of it.

A run that is open has an "owner", and "at" is when it was claimed. If its owner
keeps the claim, "renewed" is when it last did. Its state is "in progress", or
"unfinished" if the name was sealed, and then nobody can take it over.
--open also lists a run that was "taken over", if the name's last run was
released: the name has no result, and yet that run may have taken effect.

Exit codes:
  0  complete
  4  incomplete, for a group or the cluster is unavailable`,
		Example:           `  verdict once list --open --older-than 15m payment/`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, args []string) error { return o.run(cmd, strings.Join(args, "")) },
	}
	cmd.Flags().BoolVar(&o.open, "open", false, "only runs that were claimed, and whose end is not recorded")
	cmd.Flags().DurationVar(&o.olderThan, "older-than", 0, "only runs that were claimed, or else ended, at least so long ago, such as 15m or 48h")
	o.addFlags(cmd)
	return cmd
}

func (o *onceListOptions) run(cmd *cobra.Command, prefix string) error {
	if o.olderThan < 0 {
		return usagef("--older-than must not be negative")
	}
	unwanted := func(r client.Run) bool {
		return o.open && !r.Open() || !o.open && r.TakenOver() || o.olderThan > 0 && time.Since(r.At) < o.olderThan
	}
	return printPages(cmd, &o.pager, func(ctx context.Context, c *client.Client, cursor string) ([]client.Run, string, error) {
		runs, next, err := c.ListRuns(ctx, client.ListQuery{Prefix: prefix, Cursor: cursor})
		return slices.DeleteFunc(runs, unwanted), next, err
	})
}
