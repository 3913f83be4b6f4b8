package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
)

// upkeepTimeout allows for two surveys and two steps, in a large cluster of which many nodes do not answer.
const upkeepTimeout = 30 * time.Second

func newDrainCommand() *cobra.Command {
	nodes, force := endpoints{timeout: upkeepTimeout}, false
	cmd := &cobra.Command{
		Use:   "drain [--force] NAME...",
		Short: "Prepare nodes for a reboot, after which they vote again by themselves",
		Long: `Stop the nodes' votes, and note that on their disks. The command returns when they
may be rebooted. After that boot their groups go on even if another of their machines
is dead. A NAME may also be a zone, or @ZONE if a node has the same name.

A drained node is not ready, passes requests on, and keeps its seats. The drain ends
when the node is restarted, or with 'verdict node undrain'.

Exit codes:
  0  the nodes may be rebooted
  3  nothing was done, since groups would stop or a node does not answer
  4  no node answers`,
		Example: `  verdict node drain c && ssh c reboot
  verdict node drain east                   # a whole zone
  verdict node drain --force east west north  # the whole cluster, which stops deciding`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, names []string) error {
			result, err := nodes.upkeep(cmd, admin.Drain, admin.UpkeepRequest{Nodes: names, Force: force}, "may not be drained")
			if err != nil {
				return err
			}
			if len(result.Done) > 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "Drained, and ready for a reboot: %s\n", strings.Join(result.Done, " "))
			}
			if len(result.Done) == 0 || len(result.Failed) > 0 && !force {
				return errors.New("not every node is drained; try again, or undo it with 'verdict node undrain'")
			}
			return nil
		},
	}
	// --force lets a majority, or the whole cluster, be drained for one reboot, so that no group waits afterwards. It is off since
	// those groups refuse every call meanwhile. Give it for a planned outage (journal/parking.md).
	cmd.Flags().BoolVar(&force, "force", false, "drain even if groups stop meanwhile, and pass over nodes that fail")
	nodes.addFlags(cmd)
	return cmd
}

func newUndrainCommand() *cobra.Command {
	nodes := endpoints{timeout: upkeepTimeout}
	cmd := &cobra.Command{
		Use:               "undrain NAME...",
		Short:             "Let drained nodes, or zones, vote again without a restart",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, names []string) error {
			result, err := nodes.upkeep(cmd, admin.Undrain, admin.UpkeepRequest{Nodes: names}, "is not ready")
			if err != nil {
				return err
			}
			if len(result.Failed) > 0 {
				return errors.New("the nodes that answer are undrained, and vote as soon as they can; see 'verdict status'")
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Voting again: %s\n", strings.Join(result.Done, " "))
			return nil
		},
	}
	nodes.addFlags(cmd)
	return cmd
}

func newLostCommand() *cobra.Command {
	nodes, yes := endpoints{timeout: upkeepTimeout}, false
	cmd := &cobra.Command{
		Use:   "lost [--yes] NAME...",
		Short: "Declare that machines and their disks will never return",
		Long: `After a loss of power, rebooted nodes wait for every disk of their groups. This
command ends the wait for machines that did not survive, and has their seats
given to other nodes at once. It works while every group has stopped. It lowers
no quorum: a group with too few disks left stays stopped, and 'verdict status'
names its cure.

It exits 3 and does nothing if any member reaches one of the nodes, or if too few
members answer to confirm that they are gone.

WARNING: this cannot be undone. The nodes never vote again, even if their disks
turn up. A group that loses most of its nodes in this way needs 'verdict recover'.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, names []string) error {
			if !yes {
				cmd.PrintErrf("%s\n\n", cmd.Long)
				for _, name := range names {
					cmd.PrintErrf("Node %s would be declared lost.\n", name)
					if err := confirm(cmd, "the node's name", name); err != nil {
						return err
					}
				}
			}
			result, err := nodes.upkeep(cmd, admin.DeclareLost, admin.UpkeepRequest{Nodes: names}, "will be told later")
			if err != nil {
				return err
			}
			if len(result.Done) == 0 {
				return exit(exitUnknown, errors.New("no node has confirmed that it has stored this; run the command again"))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Lost for good: %s\n%d nodes have stored that. 'verdict status' shows the seats moving, and any group that needs more.\n",
				strings.Join(names, " "), len(result.Done))
			return nil
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask for confirmation")
	nodes.addFlags(cmd)
	return cmd
}

// upkeep runs a command, and prints why it failed at each node where it did. A refusal is an error.
func (e *endpoints) upkeep(cmd *cobra.Command, command admin.Upkeep, request admin.UpkeepRequest, failure string) (admin.UpkeepResult, error) {
	cluster, err := e.admin()
	if err != nil {
		return admin.UpkeepResult{}, err
	}
	result, err := cluster.Upkeep(cmd.Context(), command, request)
	for _, name := range slices.Sorted(maps.Keys(result.Failed)) {
		cmd.PrintErrf("Node %s %s: %s\n", name, failure, result.Failed[name])
	}
	if result.Refused != "" {
		err = exit(exitNo, fmt.Errorf("nothing was done. %s", result.Refused))
	}
	return result, err
}
