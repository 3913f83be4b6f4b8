package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func newInitCommand() *cobra.Command {
	var o initOptions
	var forRestore bool
	cmd := &cobra.Command{
		Use:   "init [--groups N] [--home PREFIX=ZONE]... NAME=HOST:PORT[@ZONE]...",
		Short: "Print the cluster file for a new cluster",
		Long: `Print the cluster file for a new cluster of 3 to 2,000 nodes. Run this once, and
give every node the same file: each run makes a different cluster. Start the
nodes, and then found the cluster with 'verdict bootstrap'.

A node serves clients on PORT and other nodes on PORT+1. Each group has five
replicas (three, with three or four nodes), placed so that no zone holds a
majority. Neither the number of groups nor their size can ever change.

A node that has been down for --heal-after loses its seats to a spare, or else to
the other nodes. 'verdict node heal-after' changes that time later.

Where zones are regions, --home has the slots under a prefix decided from the
zone of their callers, in one round trip to the nearest majority. The longest
prefix counts. 'verdict home' changes the rules later.`,
		Example: `  verdict init a=10.0.0.1:7400@east b=10.0.0.2:7400@east c=10.0.1.1:7400@west \
               d=10.0.1.2:7400@west e=10.0.2.1:7400@north > cluster.yaml`,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			list, err := o.list(args)
			if err != nil {
				return exit(exitUsage, err)
			}
			m, warnings, err := topology.New(list.Nodes, list.Groups, list.Homes...)
			if err != nil {
				return exit(exitUsage, err)
			}
			if m.HealAfter = list.HealAfter; forRestore {
				m = m.ForRestore()
			}
			for _, warning := range warnings {
				cmd.PrintErrln("warning:", warning)
			}
			_, err = cmd.OutOrStdout().Write(m.Marshal())
			return err
		},
	}
	o.addFlags(cmd.Flags())
	// --for-restore keeps a rival from winning a slot that has yet to be restored. It is off since such a cluster answers
	// nobody without a backup. Give it for every restore (journal/continuous-backup.md).
	cmd.Flags().BoolVar(&forRestore, "for-restore", false, "keep the cluster closed to clients until 'verdict restore' and 'verdict open'")
	return cmd
}

// initOptions are also what the file of 'node apply' may hold.
type initOptions struct {
	groups        int
	homes, spares []string
	healAfter     topology.HealAfter
}

func (o *initOptions) addFlags(flags *pflag.FlagSet) {
	flags.TextVar(&o.healAfter, "heal-after", o.healAfter, "how long a node may be down before its seats go to others: a `DURATION`, or off")
	// --spare lets a dead node be healed without loading the others, and in a cluster of five at all. There is none by default since
	// a spare carries no load until then. Give it if the other nodes lack room for more seats (journal/healing.md).
	flags.StringArrayVar(&o.spares, "spare", nil, "`NAME=HOST:PORT[@ZONE]`: a node that holds no seats until another dies; may be repeated")
	flags.IntVar(&o.groups, "groups", topology.DefaultGroups, "how many groups the slots are spread over")
	// A rule took the p99 across regions from 159 ms to 38 to 40. There is none by default, since only the operator knows where
	// a prefix's callers are. Give one if they are mostly in one of several distant zones (journal/regions.md).
	flags.StringArrayVar(&o.homes, "home", nil, "`PREFIX=ZONE`: decide the slots under PREFIX from ZONE; may be repeated")
}

func (o *initOptions) list(args []string) (list topology.List, err error) {
	list = topology.List{Groups: o.groups, HealAfter: o.healAfter, Homes: make([]topology.HomeRule, len(o.homes))}
	for i, text := range o.homes {
		if list.Homes[i], err = topology.ParseHomeRule(text); err != nil {
			return list, err
		}
	}
	list.Nodes, err = topology.ParseNodes(args, o.spares)
	return list, err
}
