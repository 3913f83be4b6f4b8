package main

import (
	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func newInitCommand() *cobra.Command {
	var groups int
	var homes []string
	cmd := &cobra.Command{
		Use:   "init [--groups N] [--home PREFIX=ZONE]... NAME=HOST:PORT[@ZONE]...",
		Short: "Print the cluster file for a new cluster",
		Long: `Print the cluster file for a new cluster of 3 to 2,000 nodes. Run this once, and
give every node the same file: each run makes a different cluster. Start the
nodes, and then found the cluster with 'verdict bootstrap'.

A node serves clients on PORT and other nodes on PORT+1. Each group has five
replicas (three, with three or four nodes), placed so that no zone holds a
majority. Neither the number of groups nor their size can ever change.

Where zones are regions, --home has the slots under a prefix decided from the
zone of their callers, in one round trip to the nearest majority. The longest
prefix counts. 'verdict home' changes the rules later.`,
		Example: `  verdict init a=10.0.0.1:7400@east b=10.0.0.2:7400@east c=10.0.1.1:7400@west \
               d=10.0.1.2:7400@west e=10.0.2.1:7400@north > cluster.yaml`,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			nodes := make([]topology.Node, len(args))
			for i, arg := range args {
				if nodes[i], err = topology.ParseNode(arg); err != nil {
					return exit(exitUsage, err)
				}
			}
			rules := make([]topology.HomeRule, len(homes))
			for i, text := range homes {
				if rules[i], err = topology.ParseHomeRule(text); err != nil {
					return exit(exitUsage, err)
				}
			}
			m, warnings, err := topology.New(nodes, groups, rules...)
			if err != nil {
				return exit(exitUsage, err)
			}
			for _, warning := range warnings {
				cmd.PrintErrln("warning:", warning)
			}
			_, err = cmd.OutOrStdout().Write(m.Marshal())
			return err
		},
	}
	cmd.Flags().IntVar(&groups, "groups", topology.DefaultGroups, "how many groups the slots are spread over")
	// A rule took the p99 across regions from 159 ms to 38 to 40. There is none by default, since only the operator knows where
	// a prefix's callers are. Give one if they are mostly in one of several distant zones (journal/regions.md).
	cmd.Flags().StringArrayVar(&homes, "home", nil, "`PREFIX=ZONE`: decide the slots under PREFIX from ZONE; may be repeated")
	return cmd
}
