package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func newVouchCommand() *cobra.Command {
	return newOverruleCommand("vouch", "Let a rebooted node vote without proof that its disk is current",
		`After a reboot, a node cannot tell its own disk from an older copy of it. It
votes again once it has compared notes with enough others, and waits if too many
of them are down. This command ends the wait. A seat that the node is just
taking over rests on the old holder's disk too, so there the command acts only if
--also names that node, and any other that the 503 names with it.

WARNING: if the disk was restored from a backup or snapshot, or lost flushed
writes, a slot may be decided twice. Bringing the other nodes back is always safe.`)
}

const acceptLoss = "accept-loss"

func newAcceptLossCommand() *cobra.Command {
	return newOverruleCommand(acceptLoss, "Let groups go on although a majority of their disks is lost",
		`When a majority of a group has lost its data, the group refuses every request.
This command lets the node's replicas go on with what the survivors hold. Start
every node that you can first, and run it for each node that lost its data.

The node first copies every replica in reach to its end, however long that takes.
It does without only those that this command names before it asks you to confirm,
and only while no replica reaches them. It leaves alone a seat that the node is to
take over from one that is still up. If the node has only an old cluster file or
an old disk, it knows of a later member only once that has been started. If it
cannot check its map, it also waits for each member that lacks a seat in some
group.

It is also the word that is needed after a majority was moved to new disks at once,
and for a new cluster that is first started long after 'verdict init'. With every
node up, and none run on its old disk since it was copied, neither loses anything.

Each group in which it takes effect needs two flushes for a decision from then on,
in place of one.

WARNING: a decision that only the lost disks held is forgotten, and its slot may
be decided again, differently. Bringing the disks back is always safe.`)
}

// newOverruleCommand returns a command that sets one of a node's safeguards aside.
func newOverruleCommand(verb, short, warning string) *cobra.Command {
	var nodes endpoints
	var yes bool
	var also []string
	cmd := &cobra.Command{
		Use:               verb + " --endpoints HOST:PORT",
		Short:             short,
		Long:              warning,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, _ []string) error { return overrule(cmd, &nodes, verb, also, yes) },
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask for confirmation")
	if verb != acceptLoss {
		cmd.Flags().StringSliceVar(&also, "also", nil, "vouch for the disks of these `nodes` too, whose seats the node is taking over")
	}
	nodes.addFlags(cmd)
	return cmd
}

func overrule(cmd *cobra.Command, nodes *endpoints, verb string, others []string, confirmed bool) error {
	cluster, err := nodes.admin()
	if err != nil {
		return err
	}
	if len(cluster.Addresses) != 1 {
		return usagef("this command is for one node; give its address as --endpoints HOST:PORT")
	}
	address := cluster.Addresses[0]
	status, err := cluster.StatusOf(cmd.Context(), address)
	if err != nil {
		return err
	}
	if len(status.Replicas) == 0 && (verb != acceptLoss || !status.AwaitsMap) {
		return fmt.Errorf("node %s runs no replica, so nothing was done; if it has just started, wait until it has opened its store", status.Node)
	}
	name := status.Node
	cmd.PrintErrf("%s\n\n%s is node %s.\n", cmd.Long, address, name)
	if verb == acceptLoss {
		others = status.OutOfReach
		cmd.PrintErrln(describeLoss(others))
		if len(status.Removed) > 0 {
			cmd.PrintErrf("It will do WITHOUT these removed nodes, unless they are running and in reach: %s. One that runs 0.1.0 is never copied.\n"+
				"If you still have their disks, start them first, on this release and with a cluster file that still names them.\n", strings.Join(status.Removed, ", "))
		}
		if status.AwaitsMap {
			cmd.PrintErrln("No node has sent it the map, so it will believe its cluster file. That must be as 'verdict node map' printed it, but for addresses.")
		}
	}
	if !confirmed {
		if err := confirm(cmd, name); err != nil {
			return err
		}
	}
	waiting, err := cluster.Overrule(cmd.Context(), address, name, verb, others)
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%d replicas of node %s were waiting for this.\n", waiting, name)
	}
	return err
}

func describeLoss(without []string) string {
	if len(without) == 0 {
		return "It will copy every other node of its groups, and do without none."
	}
	return "It cannot reach, and will do WITHOUT: " + strings.Join(without, ", ") + ". If their disks can be brought back, start them first."
}

func confirm(cmd *cobra.Command, name string) error {
	if !isTerminal(cmd.InOrStdin()) {
		return usagef("nothing was done; confirm with --yes")
	}
	cmd.PrintErrf("Type the node's name to go on: ")
	typed := make(chan string, 1)
	go func() {
		var line string
		fmt.Fscanln(cmd.InOrStdin(), &line)
		typed <- line
	}()
	select {
	case line := <-typed:
		if line == name {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return errors.New("nothing was done")
}
