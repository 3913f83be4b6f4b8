package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/evidence"
)

type recoverOptions struct {
	clusterFile, out string
	addresses, keep  []string
	yes, sealLater   bool
	undated          admin.UndatedNames
	store            store.Options
}

func newRecoverCommand() *cobra.Command {
	o := &recoverOptions{}
	cmd := &cobra.Command{
		Use:   "recover [--yes] NAME=DIR...",
		Short: "Go on under a new cluster id, after most disks of a group are lost",
		Long: `Give a stopped cluster a new id, and let it go on with what its disks still hold.
Use it when most disks of a group are lost, damaged or were copied, or to keep one
decision of a slot that was decided twice. Slots that only lost disks knew will be
decided again, so every client has to be given the new id.

Stop every node, and name the data directory of each: an empty one for a node that
has lost its disk. Without --yes, this only shows what would be done. If it is
interrupted, run it again. Run it as the nodes' own user.

This form needs all directories on one machine. Otherwise run 'survey' on each
machine, 'plan' once, and 'apply' on each machine.`,
		Example: `  verdict recover --cluster cluster.yaml --yes a=data/a b=data/b c=data/c d=data/d e=data/e
  verdict serve --cluster recovery/cluster.yaml --node a --data data/a    # and so on`,
		Args: cobra.MinimumNArgs(1),
		RunE: o.runAll,
	}
	cmd.Flags().BoolVar(&o.yes, "yes", false, "recover, rather than show what would be done")
	survey := &cobra.Command{
		Use:     "survey NAME=DIR",
		Short:   "Describe a stopped node's directory, for 'recover plan'",
		Long:    "Print a description of a stopped node's directory. The node can afterwards start as before.",
		Example: "  verdict recover survey a=/var/lib/verdict > a.survey",
		Args:    cobra.ExactArgs(1),
		RunE:    o.runSurvey,
	}
	plan := &cobra.Command{
		Use:     "plan SURVEY...",
		Short:   "Make the plan and the new cluster file from the nodes' surveys",
		Long:    "Write the plan and the new cluster file, and print what may have been lost. No data directory is touched.",
		Example: "  verdict recover plan --cluster cluster.yaml *.survey",
		Args:    cobra.MinimumNArgs(1),
		RunE:    o.runPlan,
	}
	apply := &cobra.Command{
		Use:   "apply PLAN NAME=DIR...",
		Short: "Move a surveyed directory to the plan's new cluster",
		Long: `Move a directory to the plan's new cluster, unless it is in use or has changed since
its survey. This cannot be undone. If it is interrupted, run it again.`,
		Example: "  verdict recover apply recovery/plan.json a=/var/lib/verdict",
		Args:    cobra.MinimumNArgs(2),
		RunE:    o.runApply,
	}
	for _, c := range []*cobra.Command{cmd, plan} {
		flags := c.Flags()
		flags.StringVar(&o.clusterFile, "cluster", "cluster.yaml", "the old cluster `FILE`")
		flags.StringVar(&o.out, "out", "recovery", "the `DIR` for the plan, its report and the new cluster file")
		flags.StringArrayVar(&o.addresses, "address", nil, "where a node will run, as `NAME=HOST:PORT`, if it has moved or is not a member")
		flags.StringSliceVar(&o.keep, "keep", nil, "the `ID` of the decision to keep, of a slot that was decided twice")
		// --seal-later lets an import restore decisions that the seals would call never decided. It is off since a late rival can
		// win those slots meanwhile. Give it if you have such an export (journal/a-second-reading-of-sealing.md).
		flags.BoolVar(&o.sealLater, "seal-later", false, "do not restore the seals that a group has lost, so that an import can first restore its decisions")
		addUndatedFlag(c, &o.undated)
	}
	for _, c := range []*cobra.Command{cmd, survey, apply} {
		c.Flags().StringVar(&o.store.CounterDir, "rollback-counter-dir", "", "the `DIR` that 'verdict serve' is given for this, if any")
		c.Flags().BoolVar(&o.store.SyncCounter, "sync-rollback-counter", false, "give this if 'verdict serve' is given it")
	}
	cmd.AddCommand(survey, plan, apply)
	return cmd
}

// dataDir is an argument NAME=DIR.
type dataDir struct {
	node string
	store.Options
}

func (o *recoverOptions) dataDirs(cmd *cobra.Command, args []string) (dirs []dataDir, err error) {
	opts := o.store
	opts.StateDirs = evidence.StateDirs()
	opts.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	for _, arg := range args {
		name, path, _ := strings.Cut(arg, "=")
		if opts.Dir = path; name == "" || path == "" {
			return nil, usagef("cannot read %q; write NAME=DIR, such as a=/var/lib/verdict", arg)
		}
		// A mistyped path must not pass for a lost disk.
		info, err := os.Stat(path)
		if err != nil {
			return nil, fmt.Errorf("%w; if node %s has lost its disk, create the empty directory on which it will run", err, name)
		}
		if err := evidence.CheckUser(path, info); err != nil {
			return nil, err
		}
		dirs = append(dirs, dataDir{name, opts})
	}
	return dirs, nil
}

func (o *recoverOptions) inputs() (file *topology.Map, choices recovery.Choices, err error) {
	choices.Keep, choices.SealLater, choices.Undated = o.keep, o.sealLater, o.undated
	for _, text := range o.addresses {
		n, err := topology.ParseNode(text)
		if err != nil {
			return nil, choices, exit(exitUsage, err)
		}
		choices.Addresses = append(choices.Addresses, n)
	}
	file, err = topology.Load(o.clusterFile)
	return file, choices, err
}

func (o *recoverOptions) runSurvey(cmd *cobra.Command, args []string) error {
	dirs, err := o.dataDirs(cmd, args)
	if err != nil {
		return err
	}
	survey, err := recovery.Take(cmd.Context(), dirs[0].node, dirs[0].Options)
	if err != nil {
		return err
	}
	return recovery.Encode(cmd.OutOrStdout(), survey)
}

func (o *recoverOptions) runPlan(cmd *cobra.Command, paths []string) error {
	file, choices, err := o.inputs()
	if err != nil {
		return err
	}
	surveys := make([]*recovery.Survey, len(paths))
	for i, path := range paths {
		surveys[i] = &recovery.Survey{}
		if err := recovery.Load(path, surveys[i]); err != nil {
			return err
		}
	}
	plan, report, err := recovery.NewPlan(file, surveys, choices)
	if err != nil {
		return err
	}
	if err := plan.Save(o.out, report); err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\nNothing has changed yet. Copy the directory %s to each machine, and run there:\n  verdict recover apply %s NAME=DIR\n",
		report, o.out, filepath.Join(o.out, recovery.PlanFile))
	return err
}

func (o *recoverOptions) runApply(cmd *cobra.Command, args []string) error {
	dirs, err := o.dataDirs(cmd, args[1:])
	if err != nil {
		return err
	}
	plan := &recovery.Plan{}
	if err := recovery.Load(args[0], plan); err != nil {
		return err
	}
	return applyPlan(cmd, plan, dirs, filepath.Dir(args[0]))
}

func (o *recoverOptions) runAll(cmd *cobra.Command, args []string) error {
	dirs, err := o.dataDirs(cmd, args)
	if err != nil {
		return err
	}
	file, choices, err := o.inputs()
	if err != nil {
		return err
	}
	plan, path := &recovery.Plan{}, filepath.Join(o.out, recovery.PlanFile)
	if err := recovery.Load(path, plan); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var names []string
	for _, dir := range dirs {
		names = append(names, dir.node)
	}
	if o.yes && plan.Answers(file, names, choices) {
		cmd.PrintErrf("Going on with the plan in %s.\n", path)
		return applyPlan(cmd, plan, dirs, o.out)
	}
	surveys := make([]*recovery.Survey, len(dirs))
	for i, dir := range dirs {
		if surveys[i], err = recovery.Take(cmd.Context(), dir.node, dir.Options); err != nil {
			return err
		}
	}
	plan, report, err := recovery.NewPlan(file, surveys, choices)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), report); err != nil {
		return err
	}
	if !o.yes {
		return usagef("nothing was done; confirm with --yes")
	}
	if err := plan.Save(o.out, report); err != nil {
		return err
	}
	return applyPlan(cmd, plan, dirs, o.out)
}

func applyPlan(cmd *cobra.Command, plan *recovery.Plan, dirs []dataDir, planDir string) error {
	for _, dir := range dirs[1:] { // the first cannot be undone if a later one is refused
		if err := plan.Check(cmd.Context(), dir.node, dir.Options); err != nil {
			return err
		}
	}
	for _, dir := range dirs {
		applied, err := plan.Apply(cmd.Context(), dir.node, dir.Options)
		if err != nil {
			return err
		}
		if applied {
			cmd.PrintErrf("%s: recovered %s\n", dir.node, dir.Dir)
		} else {
			cmd.PrintErrf("%s: %s was recovered already\n", dir.node, dir.Dir)
		}
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), `The cluster's id is now %s, and its cluster file is %s.
With TLS, issue new credentials: verdict certs --cluster %[2]s --dir NEW --like OLD
Start every node with the new file, and then restart each client with the new id, or the new ca.pem and credential.
Callers that name no cluster are refused until you run 'verdict open', which should follow any import.
`, plan.To, filepath.Join(planDir, recovery.ClusterFile))
	return err
}
