package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

type listOptions struct {
	pager
	since  string
	digest bool
}

func newListCommand() *cobra.Command {
	var o listOptions
	cmd := &cobra.Command{
		Use:   "list [--since TIME | --digest] PREFIX",
		Short: "List the decisions under a prefix, with who won and when",
		Long: `List the decisions whose slots begin with PREFIX, as lines of JSON in no useful
order. It needs only the right to read that prefix.

The list holds every decision that a client was told before it began, and some
later ones. If a group stays unavailable it stops there, rather than leave a gap.
Retired slots are left out, and their spans are named on standard error.

A decision's time is when a node first saw the winning proposal. One whose caller
got no answer may win much later, so let the periods of --since overlap.

Exit codes:
  0  complete
  4  incomplete, for a group or the cluster is unavailable`,
		Example: `  verdict list payment/ | jq -r '[.slot, .value, .winner, .at] | @csv' | sort
  verdict list --since 48h batch/`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	cmd.Flags().StringVar(&o.since, "since", "", "only those proposed at or after `TIME`: 2027-01-31T12:00:00Z, 2027-01-31 in UTC, or an age such as 48h")
	o.addFlags(cmd)
	cmd.Flags().BoolVar(&o.digest, "digest", false, "print only their count and digest, as 'verdict seal' does")
	cmd.MarkFlagsMutuallyExclusive("digest", "since")
	cmd.MarkFlagsMutuallyExclusive("digest", "cursor")
	return cmd
}

func (o *listOptions) run(cmd *cobra.Command, prefix string) error {
	since, err := parseSince(o.since)
	if err != nil {
		return err
	}
	var tally stream.Tally
	retired := map[stream.Span]bool{}
	err = printPages(cmd, &o.pager, func(ctx context.Context, c *client.Client, cursor string) ([]client.Listed, string, error) {
		page, err := c.ListPage(ctx, client.ListQuery{Prefix: prefix, Since: since, Cursor: cursor})
		for _, span := range page.Retired {
			if !retired[span] {
				cmd.PrintErrf("Retired, and so left out: %v.\n", span)
			}
			retired[span] = true
		}
		if !o.digest {
			return page.Decisions, page.Next, err
		}
		for _, d := range page.Decisions {
			tally.Add(d.Slot, string(d.Value))
		}
		return nil, page.Next, err
	})
	if err == nil && o.digest {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), tally)
	}
	return err
}

// pager has the flags of a command that prints a listing.
type pager struct {
	endpoints
	cursor string
}

func (o *pager) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.cursor, "cursor", "", "go on from the `CURSOR` at which an incomplete list stopped")
	o.timeout = 30 * time.Second // to outlast a restart
	o.endpoints.addFlags(cmd)
}

// printPages prints the items of each page as lines of JSON.
func printPages[T any](cmd *cobra.Command, o *pager, fetch func(ctx context.Context, c *client.Client, cursor string) (items []T, next string, _ error)) error {
	c, err := o.client()
	if err != nil {
		return err
	}
	defer c.Close()
	defer runtime.KeepAlive(process.Ballast())
	out := bufio.NewWriter(cmd.OutOrStdout())
	lines := json.NewEncoder(out)
	for cursor, more := o.cursor, true; more; more = cursor != "" {
		ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
		items, next, err := fetch(ctx, c, cursor)
		cancel()
		if err != nil && cursor != "" {
			cmd.PrintErrf("The list is INCOMPLETE. Add --cursor=%s to go on from there.\n", cursor)
		}
		if errors.Is(err, client.ErrUnavailable) {
			return exit(exitUnknown, fmt.Errorf("%w%s", err, o.hint()))
		}
		for _, item := range items {
			err = errors.Join(err, lines.Encode(item))
		}
		if err = errors.Join(err, out.Flush()); err != nil {
			return err
		}
		cursor = next
	}
	return nil
}

func parseSince(text string) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age > 0 {
		return time.Now().Add(-age), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if since, err := time.Parse(layout, text); err == nil || text == "" {
			return since, nil
		}
	}
	return time.Time{}, usagef("write --since as 2027-01-31T12:00:00Z, 2027-01-31 or 48h")
}
