package main

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/cases"
	"github.com/verdict-project/verdict/check/dpor"
	"github.com/verdict-project/verdict/check/exhaust"
	"github.com/verdict-project/verdict/check/merge"
	"github.com/verdict-project/verdict/check/modular"
	"github.com/verdict-project/verdict/check/sample"
	"github.com/verdict-project/verdict/check/trace"
	"github.com/verdict-project/verdict/internal/model"
)

// checker holds the flags of "verdict check".
type checker struct {
	scenario    model.Scenario
	stateless   bool
	cases       bool
	modular     bool
	samples     int64
	seed        uint64
	budget      time.Duration
	memoryGiB   float64
	without     []string
	trace       string
	certificate string
	json        bool

	// bounded is set if the command line names a scenario.
	bounded bool
	options merge.Options
}

func newCheckCommand() *cobra.Command {
	c := &checker{scenario: model.Scenario{Replicas: 3, Proposers: 2, Crashes: 1}}
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Search every schedule of the real handlers for a broken promise",
		Long: `Check drives the replica code that 'serve' runs through every order of messages,
flushes and faults within the given bounds, with any number of drops and duplicates.
It tries smaller sizes first. With no bounds given, it climbs a ladder of small
scenarios that between them hold every kind of fault.

It exits 0 if all is safe and complete within the bounds that it prints, 3 after
writing the trace of a violation, and 4 if it ran out of time or memory, or only sampled.
If samples break only a lemma of the proof, the trace says so; that too exits 3,
unless the bounds that were given are then proved safe.`,
		Example: `  verdict check
  verdict check --replicas 5 --proposers 3 --crashes 2 --certificate safe.cert
  verdict check --replicas 3 --proposers 2 --stateless
  verdict check --replicas 5 --proposers 3 --disk-losses 2 --samples 100000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return c.run(cmd) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	for _, setting := range c.scenario.Settings() {
		if setting.Count != nil {
			flags.IntVar(setting.Count, setting.Name, *setting.Count, setting.Help)
		} else {
			flags.BoolVar(setting.Flag, setting.Name, false, setting.Help)
		}
	}
	flags.BoolVar(&c.stateless, "stateless", false, "search by dynamic partial-order reduction, storing no states")
	flags.BoolVar(&c.cases, "cases", false, "prove by cases, which may end in doubt (the default for 5 replicas with a lost disk)")
	flags.BoolVar(&c.modular, "modular", false, "prove one node at a time, which suits many ballots (the default for 5 replicas with retries)")
	flags.Int64Var(&c.samples, "samples", 0, "only try this many random schedules, which proves nothing")
	flags.Uint64Var(&c.seed, "seed", 1, "the seed of random schedules")
	flags.DurationVar(&c.budget, "budget", 10*time.Minute, "stop after this long, and say what was covered")
	flags.Float64Var(&c.memoryGiB, "memory", defaultSearchGiB(), "stop before using this many `GiB`")
	flags.StringSliceVar(&c.without, "without", nil, "turn off these `reductions`, by the names in the report")
	flags.StringVar(&c.trace, "trace", "violation.trace", "write a violation to this `file`, and its page beside it")
	flags.StringVar(&c.certificate, "certificate", "", "write a proof of safety to this `file`, for 'verdict verify'")
	flags.BoolVar(&c.json, "json", false, "print the report as JSON")
	cmd.MarkFlagsMutuallyExclusive("stateless", "progress", "certificate")
	cmd.MarkFlagsMutuallyExclusive("stateless", "samples", "certificate")
	cmd.MarkFlagsMutuallyExclusive("stateless", "samples", "without", "cases", "modular")
	cmd.MarkFlagsMutuallyExclusive("progress", "cases", "modular")
	return cmd
}

// ladder returns the searches that the command line asks for.
func (c *checker) ladder(cmd *cobra.Command) ([]model.Rung, error) {
	c.bounded = c.stateless || c.cases || c.modular || c.samples > 0 || c.certificate != ""
	for _, setting := range c.scenario.Settings() {
		c.bounded = c.bounded || cmd.Flags().Changed(setting.Name)
	}
	// No search of merged states ends at these sizes.
	if s := c.scenario; s.Replicas == 5 && !cmd.Flags().Changed("cases") && !cmd.Flags().Changed("modular") && c.without == nil {
		c.cases, c.modular = s.DiskLosses > 0, s.OnlyBallots() && s.Retries > 0
	}
	switch err := c.scenario.Validate(); {
	case err != nil:
		return nil, err
	case c.budget <= 0 || c.memoryGiB <= 0 || c.samples < 0:
		return nil, errors.New("--budget, --memory and --samples must be positive")
	case !c.bounded:
		return model.Ladder(), nil
	case c.samples > 0:
		return []model.Rung{{Scenario: c.scenario, Samples: c.samples}}, nil
	case c.stateless:
		return c.scenario.Approach(), nil
	}
	ladder := c.scenario.Approach()
	return slices.Insert(ladder, min(1, len(ladder)-1), c.scenario.Scouting()...), nil
}

func (c *checker) run(cmd *cobra.Command) error {
	ladder, err := c.ladder(cmd)
	if err == nil {
		c.options.Without, err = merge.ParseReductions(c.without)
	}
	if err != nil {
		return exit(exitUsage, err)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), c.budget)
	defer cancel()
	c.options.MemoryBytes = tuneForSearch(c.memoryGiB)
	out := newCheckOutput(cmd, c.json)
	c.options.Progress = out.progress
	return c.climb(ctx, ladder, out)
}

func (c *checker) search(ctx context.Context, system *check.System, samples int64, last bool) (check.Report, error) {
	switch {
	case samples > 0:
		return sample.Search(ctx, system, sample.Options{Options: c.options.Options, Seed: c.seed, Runs: samples})
	case len(system.Endings) > 0:
		return exhaust.Search(ctx, system, c.options.Options)
	case c.stateless:
		report, err := dpor.Search(ctx, system, dpor.Options{Options: c.options.Options})
		if err == nil && last && report.Outcome == check.Safe {
			report.UnreducedRuns, _ = dpor.EstimateUnreduced(ctx, system, 2000) // 0 if time is up
		}
		return report, err
	case last && c.certificate != "":
		return c.certify(ctx, system)
	}
	return c.prove(ctx, system, nil)
}

// prove runs one of the searches that can write a certificate.
func (c *checker) prove(ctx context.Context, system *check.System, certificate io.Writer) (check.Report, error) {
	if c.cases {
		return cases.Search(ctx, system, cases.Options{Options: c.options.Options, Certificate: certificate})
	} else if c.modular {
		return modular.Search(ctx, system, modular.Options{Options: c.options.Options, Certificate: certificate})
	}
	options := c.options
	options.Certificate = certificate
	return merge.Search(ctx, system, options)
}

// certify leaves a certificate only if the system is safe.
func (c *checker) certify(ctx context.Context, system *check.System) (check.Report, error) {
	file, err := os.Create(c.certificate)
	if err != nil {
		return check.Report{}, err
	}
	report, err := c.prove(ctx, system, file)
	err = errors.Join(err, file.Close())
	if written, _ := os.Lstat(c.certificate); written != nil && written.Mode().IsRegular() && (err != nil || report.Outcome != check.Safe) {
		err = errors.Join(err, os.Remove(c.certificate))
	}
	return report, err
}

// explain shrinks and replays a violation, and only then reports it.
func (c *checker) explain(out *checkOutput, report check.Report) error {
	scenario, err := model.Parse(report.System)
	if err != nil {
		return err
	}
	system := scenario.System()
	shrunk, err := trace.New(system, report.Violation)
	if err != nil {
		return err
	}
	if err := shrunk.Save(system, c.trace); err != nil {
		return err
	}
	return out.violation(report, shrunk, c.trace)
}
