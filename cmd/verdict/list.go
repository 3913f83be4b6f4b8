package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/client"
)

type listOptions struct {
	endpoints
	since, cursor string
}

func newListCommand() *cobra.Command {
	var o listOptions
	cmd := &cobra.Command{
		Use:   "list [--since TIME] PREFIX",
		Short: "List the decisions under a prefix, with who won and when",
		Long: `List the decisions whose slots begin with PREFIX, as lines of JSON in no useful
order. It needs only the right to read that prefix.

The list holds every decision that a client was told before it began, and some
later ones. If a group stays unavailable it stops there, rather than leave a gap.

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
	cmd.Flags().StringVar(&o.cursor, "cursor", "", "go on from the `CURSOR` at which an incomplete list stopped")
	o.timeout = 30 * time.Second // to outlast a restart
	o.addFlags(cmd)
	return cmd
}

func (o *listOptions) run(cmd *cobra.Command, prefix string) error {
	since, err := parseSince(o.since)
	if err != nil {
		return err
	}
	c, err := o.client()
	if err != nil {
		return err
	}
	defer c.Close()
	out := bufio.NewWriter(cmd.OutOrStdout())
	lines := json.NewEncoder(out)
	for q, more := (client.ListQuery{Prefix: prefix, Since: since, Cursor: o.cursor}), true; more; more = q.Cursor != "" {
		ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
		page, err := c.ListPage(ctx, q)
		cancel()
		if err != nil && q.Cursor != "" {
			cmd.PrintErrf("The list is INCOMPLETE. Add --cursor=%s to go on from there.\n", q.Cursor)
		}
		if errors.Is(err, client.ErrUnavailable) {
			return exit(exitUnknown, fmt.Errorf("%w%s", err, o.hint()))
		}
		for _, d := range page.Decisions {
			err = errors.Join(err, lines.Encode(d))
		}
		if err = errors.Join(err, out.Flush()); err != nil {
			return err
		}
		q.Cursor = page.Next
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
