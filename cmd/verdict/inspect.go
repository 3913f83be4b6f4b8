package main

import "github.com/spf13/cobra"

func newInspectCommand() *cobra.Command {
	var nodes endpoints
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "inspect SLOT",
		Short: "Show who won a slot and when, and each replica's promise and vote",
		Long: `Show who won a slot and when, and each replica's promise and vote.

It changes nothing and needs no majority. The time is when a node first saw the
winning proposal, by that node's clock. A ballot reads ROUND.SEAT.BOOT, or
home.ERA.BOOT; a replica that knows the decision has dropped its ballots.

Exit codes:
  0  a replica knows the decision
  3  none that answered does ('verdict read' tells whether there is one), or they conflict
  4  no node answers`,
		Example:           `  verdict inspect batch/42/owner`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			found, err := cluster.Inspect(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			if err := printAs(cmd.OutOrStdout(), asJSON, found, found.String()); err != nil || found.Decision != nil {
				return err
			}
			return exit(exitNo, nil)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print it as JSON, with values in full")
	nodes.addFlags(cmd)
	return cmd
}
