package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newConflictsCommand() *cobra.Command {
	var nodes endpoints
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "conflicts",
		Short: "List the slots that were decided more than once",
		Long: `List the slots that were decided more than once, as can happen when several
machines are rolled back unnoticed. Such a slot keeps every decision, and answers 503
until 'verdict recover' keeps one. Callers may have acted on each of them.

Exit codes:
  0  no replica in reach holds a conflict
  3  there are conflicts, which were printed
  4  no node answers`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			conflicts, err := cluster.Conflicts(cmd.Context())
			if err != nil || len(conflicts) == 0 {
				return err
			}
			for _, c := range conflicts {
				if err := printAs(cmd.OutOrStdout(), asJSON, c, c.String()); err != nil {
					return err
				}
			}
			return exit(exitNo, fmt.Errorf("%d slots have conflicting decisions; keep one of each with 'verdict recover'", len(conflicts)))
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a line of JSON for each slot, with values in full")
	nodes.addFlags(cmd)
	return cmd
}
