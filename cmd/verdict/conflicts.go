package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
)

func newConflictsCommand() *cobra.Command {
	var nodes endpoints
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "conflicts",
		Short: "List the slots that were decided more than once",
		Long: `List the slots that were decided more than once, as can happen after accept-loss
or when machines are rolled back. Such a slot keeps every decision, and answers 503
until 'verdict settle' chooses one. Callers may have acted on each of them.

Exit codes:
  0  no replica in reach holds a conflict
  3  there are conflicts, which were printed
  4  no node answers`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, conflicts, err := listConflicts(cmd.Context(), &nodes)
			if err != nil || len(conflicts) == 0 {
				return err
			}
			for _, c := range conflicts {
				if err := printAs(cmd.OutOrStdout(), asJSON, c, c.String()); err != nil {
					return err
				}
			}
			return exit(exitNo, fmt.Errorf("%d slots have conflicting decisions; keep one of each with 'verdict settle ID...'", len(conflicts)))
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a line of JSON for each slot, with values in full")
	nodes.addFlags(cmd)
	return cmd
}

func listConflicts(ctx context.Context, nodes *endpoints) (*admin.Client, []admin.Conflict, error) {
	cluster, err := nodes.admin()
	if err != nil {
		return nil, nil, err
	}
	conflicts, err := cluster.Conflicts(ctx)
	return cluster, conflicts, err
}

func newSettleCommand() *cobra.Command {
	var nodes endpoints
	var yes bool
	cmd := &cobra.Command{
		Use:   "settle [--yes] ID...",
		Short: "Choose which of a slot's conflicting decisions it keeps",
		Long: `Make each decision whose ID 'verdict conflicts' printed the answer of its slot,
and withdraw the slot's others. Without --yes it only shows what it would do.

This cannot be undone. Whoever was told a withdrawn decision may have acted on it:
put that right in your own records first.

Every node of the slot must be up and vote, so that none goes on giving a withdrawn decision.
Once a seat of the slot has moved, every other member must be up too, or be removed.
If an empty disk or another node has taken one's place, be sure that the old one has stopped.

Exit codes:
  0  every slot is settled, durably on a majority of its replicas
  4  not every one is yet; run it again for those that are still listed`,
		Example:           `  verdict settle --yes 5f1c0be2a7d94c33`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, ids []string) error {
			cluster, conflicts, err := listConflicts(cmd.Context(), &nodes)
			if err != nil {
				return err
			}
			chosen, err := conflictsWith(ids, conflicts)
			if err != nil {
				return err
			}
			for i, c := range chosen {
				cmd.PrintErrf("%s  keeping %s\n", c, ids[i])
			}
			if !yes {
				return usagef("nothing was done; confirm with --yes")
			}
			for i, c := range chosen {
				settled, err := cluster.Settle(cmd.Context(), admin.Settlement{Slot: c.Slot, Keep: ids[i]})
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "settled %q\n", c.Slot)
				if len(settled.Unconfirmed) > 0 {
					cmd.PrintErrf("warning: %s did not confirm it, and refuses the slot until repair has reached it\n",
						strings.Join(settled.Unconfirmed, ", "))
				}
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "settle them, rather than show what would be done")
	nodes.addFlags(cmd)
	return cmd
}

// conflictsWith returns the conflict that has each id.
func conflictsWith(ids []string, conflicts []admin.Conflict) (chosen []admin.Conflict, err error) {
	byID, taken := map[string]admin.Conflict{}, map[string]bool{}
	for _, c := range conflicts {
		for _, choice := range c.Choices {
			byID[choice.ID] = c
		}
	}
	for _, id := range ids {
		c, found := byID[id]
		switch {
		case !found:
			return nil, fmt.Errorf("no conflict has a decision %s, so nothing was done; 'verdict conflicts' lists those that are left", id)
		case taken[c.Slot]:
			return nil, usagef("slot %q can keep only one decision", c.Slot)
		}
		chosen, taken[c.Slot] = append(chosen, c), true
	}
	return chosen, nil
}
