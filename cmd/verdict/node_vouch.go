package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

func newVouchCommand() *cobra.Command {
	var nodes endpoints
	var yes bool
	var also []string
	cmd := &cobra.Command{
		Use:   "vouch --endpoints HOST:PORT",
		Short: "Let a rebooted node vote without proof that its disk is current",
		Long: `After a reboot, a node cannot tell its own disk from an older copy of it. It
votes again once it has compared notes with enough others, and waits if too many
of them are down. This command ends the wait. A seat that the node is just
taking over rests on the old holder's disk too, so there the command acts only if
--also names that node, and any other that the 503 names with it. A node
that was drained acts on it only while at most one node of the group is missing:
if two are, bring one back, or give one up with 'verdict node lost'.

WARNING: if the disk was restored from a backup or snapshot, or lost flushed
writes, a slot may be decided twice. Bringing the other nodes back is always safe.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, _ []string) error { return vouch(cmd, &nodes, also, yes) },
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask for confirmation")
	// --also lets a seat that is changing hands vote again. It is off since a vouch for the old holder's disk, if that was rolled
	// back, can decide a slot twice. Give it when the 503 names it (journal/bugs/vouch-covered-another-disk.md).
	cmd.Flags().StringSliceVar(&also, "also", nil, "vouch for the disks of these `nodes` too, whose seats the node is taking over")
	nodes.addFlags(cmd)
	return cmd
}

func vouch(cmd *cobra.Command, nodes *endpoints, also []string, confirmed bool) error {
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
	if len(status.Replicas) == 0 {
		return fmt.Errorf("node %s runs no replica, so nothing was done; if it has just started, wait until it has opened its store", status.Node)
	}
	name := status.Node
	cmd.PrintErrf("%s\n\n%s is node %s.\n", cmd.Long, address, name)
	if !confirmed {
		if err := confirm(cmd, "the node's name", name); err != nil {
			return err
		}
	}
	waiting, err := cluster.Vouch(cmd.Context(), address, name, also)
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%d replicas of node %s were waiting for this.\n", waiting, name)
	}
	return err
}

// confirm has the user type a word, which the prompt calls what.
func confirm(cmd *cobra.Command, what, word string) error {
	if !isTerminal(cmd.InOrStdin()) {
		return usagef("nothing was done; confirm with --yes")
	}
	cmd.PrintErrf("Type %s to go on: ", what)
	typed := make(chan string, 1)
	go func() {
		var line string
		_, _ = fmt.Fscanln(cmd.InOrStdin(), &line)
		typed <- line
	}()
	select {
	case line := <-typed:
		if line == word {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return errors.New("nothing was done")
}
