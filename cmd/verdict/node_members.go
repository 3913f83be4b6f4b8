package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/members"
)

const aboutChanges = `

The cluster goes on deciding meanwhile. The command is safe to interrupt, to
repeat and to run twice at once: once begun, a change ends without it. If a
later command undoes the change, this one stops waiting, and exits 1.`

const aboutDetach = "return as soon as the change has begun"

const aboutNewNodes = `

Run this first, and start the new node afterwards:

` + startingANode

const startingANode = `  verdict node map > cluster.yaml    # the cluster file, which now names it
  verdict certs                      # with TLS: its certificate
  verdict serve ...                  # there, with that file, like the other nodes`

const aboutGroupSize = `

Groups keep their size: a cluster founded with three or four nodes has three
replicas of each slot, however many nodes are added. To get five, found a new
cluster and move to it with 'verdict export' and 'verdict import'.`

func newMemberCommands() []*cobra.Command {
	var spare bool
	add := newChangeCommand("add NAME=HOST:PORT[@ZONE]", "Add a node, and move its share of the replicas to it", aboutNewNodes+aboutGroupSize,
		func(args []string) (topology.ChangeRequest, error) {
			return topology.ChangeRequest{Add: args[0], Spare: spare}, noneEmpty(args)
		})
	// --spare lets a dead node be healed without loading the others, and in a cluster of five at all. It is off since a spare
	// carries no load until then. Give it if the other nodes lack room for more seats (journal/healing.md).
	add.Flags().BoolVar(&spare, "spare", false, "give it no replicas until it takes those of a node that has died")
	return []*cobra.Command{
		newApplyCommand(),
		add,
		newChangeCommand("remove NAME", "Move a node's replicas to the others, and remove it, alive or dead", "",
			func(args []string) (topology.ChangeRequest, error) {
				return topology.ChangeRequest{Remove: args[0]}, noneEmpty(args)
			}),
		newChangeCommand("replace OLD NAME=HOST:PORT[@ZONE]", "Move a node's replicas to a new node, and remove it, alive or dead", aboutNewNodes,
			func(args []string) (topology.ChangeRequest, error) {
				return topology.ChangeRequest{Remove: args[0], Add: args[1]}, noneEmpty(args)
			}),
		newChangeCommand("heal-after DURATION|off", "Set how long a node may be down before its seats go to others", "",
			func(args []string) (r topology.ChangeRequest, err error) {
				err = r.HealAfter.UnmarshalText([]byte(args[0]))
				return r, err
			}),
		newMapCommand("map", "Print the cluster file as it is now, as a new node needs it", (*topology.Map).Marshal),
	}
}

func noneEmpty(args []string) error {
	if slices.Contains(args, "") {
		return errors.New("an argument is empty")
	}
	return nil
}

func newChangeCommand(use, short, more string, parse func(args []string) (topology.ChangeRequest, error)) *cobra.Command {
	var nodes endpoints
	var detach bool
	cmd := &cobra.Command{
		Use:               use,
		Short:             short,
		Long:              short + "." + aboutChanges + more,
		Args:              cobra.ExactArgs(strings.Count(use, " ")),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			change, err := parse(args)
			if err == nil {
				_, err = change.Parse()
			}
			if err != nil {
				return usagef("%v", err)
			}
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			return changeMembers(cmd, cluster, change, detach)
		},
	}
	cmd.Flags().BoolVar(&detach, "detach", false, aboutDetach)
	nodes.addFlags(cmd)
	return cmd
}

// changePoll is how often a change is asked how far it has come.
const changePoll = 100 * time.Millisecond

// changeMembers asks for a change once, and follows it until it is done.
func changeMembers(cmd *cobra.Command, cluster *admin.Client, change topology.ChangeRequest, detach bool) error {
	view := changeView{meter: newMeter(cmd)}
	for ask := cluster.ChangeMembers; ; ask = cluster.FollowChange {
		progress, err := askForChange(cmd, ask, change)
		if err != nil {
			view.clear()
			return err
		}
		if progress.Done || detach {
			view.finish(progress, change)
			return nil
		}
		view.show(progress)
		time.Sleep(changePoll)
	}
}

func askForChange(cmd *cobra.Command, ask func(context.Context, topology.ChangeRequest) (members.Progress, error), change topology.ChangeRequest) (members.Progress, error) {
	progress, err := ask(cmd.Context(), change)
	if _, unavailable := errors.AsType[admin.UnavailableError](err); unavailable && !change.DryRun {
		err = fmt.Errorf("%w\nIf the change has begun, it goes on. Run the same command to follow it", err)
	}
	return progress, err
}

// changeView shows the progress of a change, and what it is waiting for.
type changeView struct {
	*meter
	hint  string
	seats int // the most that were left to move
}

func (v *changeView) show(p members.Progress) {
	if hint := waitingFor(p); hint != v.hint {
		v.clear()
		v.cmd.PrintErr(hint)
		v.hint = hint
	}
	// The last step is the map that says so.
	v.seats = max(v.seats, p.Seats)
	moved := v.seats - p.Seats + p.Seated
	v.set(int64(moved), int64(v.seats)+1, fmt.Sprintf("%d of %d replicas moved, %d records copied for the rest", moved, v.seats, p.Copied))
}

func waitingFor(p members.Progress) (hint string) {
	const mostNamed = 8
	if len(p.Silent) > 1 {
		hint += fmt.Sprintf("Waiting for nodes that do not answer, such as %s. If they are new, start them:\n%s\n"+
			"If they will not come, remove or replace them.\n", strings.Join(p.Silent[:min(len(p.Silent), mostNamed)], ", "), startingANode)
	} else if len(p.Silent) == 1 {
		hint += fmt.Sprintf("Waiting for node %s, which does not answer. If it is new, start it:\n%s\n"+
			"If it will not come, remove or replace it.\n", p.Silent[0], startingANode)
	}
	for _, name := range p.Faulty {
		hint += fmt.Sprintf("Waiting for node %s, whose disk lacks room, hangs or is not open, or which is drained. If that lasts, remove or replace it.\n", name)
	}
	for _, name := range p.Blocking {
		hint += fmt.Sprintf("Waiting for node %s, which is down. Some seats cannot move until it is back, or a further machine replaces it:\n"+
			"  verdict node replace %[1]s NAME=HOST:PORT\n", name)
	}
	if len(p.Stopped) > 0 {
		hint += "Waiting for groups that have no majority. 'verdict status' names their cure.\n"
	}
	return hint
}

func (v *changeView) finish(p members.Progress, change topology.ChangeRequest) {
	v.clear()
	out := v.cmd.OutOrStdout()
	if !p.Done {
		fmt.Fprintf(out, "Begun in version %d of the map: %d replicas are to move.\n", p.Version, p.Seats)
		return
	}
	for _, warning := range p.Warnings {
		v.cmd.PrintErrln("warning:", warning)
	}
	fmt.Fprintf(out, "Done; the map is at version %d.\n", p.Version)
	if change.Remove != "" {
		fmt.Fprintf(out, "Node %s holds nothing now; stop it for good.\n", change.Remove)
	}
}

func newMapCommand(use, short string, show func(*topology.Map) []byte) *cobra.Command {
	var nodes endpoints
	cmd := &cobra.Command{
		Use:               use,
		Short:             short,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			layout, err := cluster.CurrentMap(cmd.Context())
			if _, unavailable := errors.AsType[admin.UnavailableError](err); unavailable {
				// In an outage an old map is better than none: it will do to start a machine under its old name.
				if layout, _ = cluster.Map(cmd.Context()); layout != nil {
					err = fmt.Errorf("this is version %d of the map, and may not be the newest: %w", layout.Version, err)
				}
			}
			if layout == nil {
				return err
			}
			_, unwritten := cmd.OutOrStdout().Write(show(layout))
			return cmp.Or(unwritten, err)
		},
	}
	nodes.addFlags(cmd)
	return cmd
}
