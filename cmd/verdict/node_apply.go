package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/members"
)

// furtherEndpoints is at how many of the listed nodes the command may follow a change, besides its endpoints.
const furtherEndpoints = 5

func newApplyCommand() *cobra.Command {
	var dryRun, detach bool
	nodes := endpoints{timeout: time.Minute} // enough to plan for 2,000 nodes and 10,000 groups
	cmd := &cobra.Command{
		Use:   "apply [--dry-run] FILE",
		Short: "Go to the list of nodes in a file, in one plan",
		Long: `Go to the list of nodes in a file, in one plan. Nodes that it lacks are removed.
It may also give a node another zone, and make it a spare or no longer one.

FILE has what 'verdict init' takes as arguments, on any number of lines:

  a=10.0.0.1:7400@east
  b=10.0.1.1:7400@west    # a comment
  --spare f=10.0.2.6:7400@north

Or it is a cluster file, from 'verdict init' or 'verdict node map', with its nodes
edited. New nodes need no ids, and the placement does not count. "-" is stdin.` + aboutChanges + `

Run this first, and start any new nodes afterwards:

` + startingANode,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			list, err := readNodeList(args[0])
			if err != nil {
				return err
			}
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			layout, err := cluster.CurrentMap(cmd.Context())
			if err != nil {
				return err
			}
			member := func(n topology.Node) bool { _, is := layout.NodeNamed(n.Name); return is }
			if list.Cluster != "" && list.Cluster != layout.Cluster.String() && !slices.ContainsFunc(list.Nodes, member) {
				return fmt.Errorf("%s is the file of another cluster, and names no node of this one. If you do mean to replace every node, delete its line \"cluster:\"", args[0])
			}
			for _, warning := range list.Ignored(layout) {
				cmd.PrintErrln("warning:", warning)
			}
			change := topology.ListRequest(list.Nodes, layout)
			change.HealAfter, change.DryRun = list.HealAfter, dryRun
			progress, err := askForChange(cmd, cluster.ChangeMembers, change)
			if err != nil {
				return err
			}
			if printPlan(cmd.OutOrStdout(), progress.Plan); list.HealAfter != 0 && list.HealAfter.Duration() != layout.HealAfter.Duration() {
				fmt.Fprintln(cmd.OutOrStdout(), "Heal after:", list.HealAfter)
			}
			if len(progress.Plan.Removed) > 0 { // every endpoint may be among them
				for _, n := range list.Nodes[:min(len(list.Nodes), furtherEndpoints)] {
					cluster.Addresses = append(cluster.Addresses, n.Address)
				}
			}
			if !dryRun {
				return changeMembers(cmd, cluster, topology.ChangeRequest{Await: append([]string{}, progress.Plan.Added...)}, detach)
			}
			for _, warning := range progress.Warnings {
				cmd.PrintErrln("warning:", warning)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d of %d replicas would move. Nothing has changed.\n", progress.Seats, len(layout.Groups)*len(layout.Groups[0]))
			return nil
		},
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "print the plan, and change nothing")
	cmd.Flags().BoolVar(&detach, "detach", false, aboutDetach)
	nodes.addFlags(cmd)
	return cmd
}

var (
	// A cluster file has this key, and no argument of 'verdict init' can.
	nodesKey = regexp.MustCompile(`(?m)^\s*nodes:`)
	// listNoise is a comment, or what a shell needs around its arguments.
	listNoise = regexp.MustCompile(`(?m)(^|\s)#.*|\\$|["']`)
)

func readNodeList(path string) (list topology.List, err error) {
	if path == "-" {
		path = os.Stdin.Name()
	}
	text, err := textfile.Read(path)
	if err != nil {
		return list, err
	}
	if nodesKey.Match(text) {
		if list, err = topology.ParseList(text); err != nil {
			err = fmt.Errorf(`%w (each of its nodes is a line such as '  - {name: "f", address: "10.0.0.6:7400", zone: "east"}')`, err)
		}
	} else {
		var o initOptions
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.SetOutput(io.Discard)
		o.addFlags(flags)
		if err = flags.Parse(strings.Fields(listNoise.ReplaceAllString(string(text), ""))); err == nil {
			list, err = o.list(flags.Args())
		} else if errors.Is(err, pflag.ErrHelp) { // for which the command would print its help, and succeed
			err = errors.New("unknown flag: -h or --help")
		}
		if !flags.Changed("groups") {
			list.Groups = 0
		}
	}
	if err == nil && len(list.Nodes) == 0 {
		err = errors.New("it lists no nodes; write one on each line, as NAME=HOST:PORT[@ZONE]")
	}
	if err != nil {
		return list, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

func printPlan(out io.Writer, plan members.Plan) {
	for i, names := range [][]string{plan.Added, plan.Removed, plan.Changed} {
		if len(names) > 0 {
			fmt.Fprintf(out, "%s (%d): %s\n", [...]string{"Add", "Remove", "Change the zone or role of"}[i], len(names), strings.Join(names, " "))
		}
	}
}
