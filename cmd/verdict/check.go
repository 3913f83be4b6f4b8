package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
	"github.com/verdict-project/verdict/internal/model"
	"github.com/verdict-project/verdict/internal/model/ladder"
)

// checker holds the flags of "verdict check".
type checker struct {
	plan      ladder.Plan
	scenario  model.Scenario
	stateless bool
	cases     bool
	memoryGiB float64
	without   []string
	trace     string
	json      bool
	verbose   bool
}

func newCheckCommand() *cobra.Command {
	c := &checker{scenario: model.Scenario{Replicas: 3, Proposers: 2, Crashes: 1}}
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Search every schedule of the real handlers for a broken promise",
		Long: `Check drives the replica code that 'serve' runs through every order of messages,
flushes and faults within the given bounds, with any number of drops and duplicates.
It tries smaller sizes first. With no bounds given, it climbs a ladder of small
scenarios that between them hold every kind of fault, and every pair of kinds whose
flags go together. That takes about four minutes on six cores. It ends by saying what
was proved, what was only sampled, and what was left out.

Bounds imply --runs and --renewal, which a server always does. Where those would
make the proof too large, they are only sampled, and the report lists them as left
out. Give either flag to insist on it, or --runs=false or --renewal=false to omit it.

Five replicas with three proposers and two crashes imply --restarted and --no-joins,
unless either is given. The report then says RESTRICTED, and the smaller sizes
that come first are searched without them. To lift both, give --restarted=false
--memory 32 --budget 2h; that takes nearly two hours of processor time.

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
	// model.Scenario says what each setting gains, why it is off, and when to give it.
	for _, setting := range c.scenario.Settings() {
		if setting.Count != nil {
			flags.IntVar(setting.Count, setting.Name, *setting.Count, setting.Help)
		} else {
			flags.BoolVar(setting.Flag, setting.Name, false, setting.Help)
		}
	}
	// --stateless is a second opinion by another method: 6,736 runs stood for about 1e27. It is off since
	// it writes no certificate, and costs more than merging. Give it if you doubt the merging search
	// (journal/stateless-search.md).
	flags.BoolVar(&c.stateless, "stateless", false, "search by dynamic partial-order reduction, storing no states")
	// --cases proves a lost disk at five replicas, and found a real bug in 77 s. It is off elsewhere since it may end in doubt.
	// Give it when the merging search does not end, or its verifier objects (journal/proof-by-cases.md).
	flags.BoolVar(&c.cases, "cases", false, "prove by cases, which may end in doubt (the default for 5 replicas with a lost disk, and for --rehome)")
	// --samples reaches bounds that no complete search does: its runs from rare states found planted bugs 123 times, against 4
	// for plain ones. It is off since it proves nothing. Give it when a search cannot end (journal/finding-deep-bugs.md).
	flags.Int64Var(&c.plan.Samples, "samples", 0, "only try this many random schedules, which proves nothing")
	flags.Uint64Var(&c.plan.Seed, "seed", ladder.DefaultSeed, "the seed of random schedules")
	flags.DurationVar(&c.plan.Budget, "budget", 20*time.Minute, "stop after this long, and say what was covered; with no bounds given, an hour")
	flags.Float64Var(&c.memoryGiB, "memory", ladder.DefaultSearchGiB(), "stop before using this many `GiB`")
	flags.StringSliceVar(&c.without, "without", nil, "turn off these `reductions`, by the names in the report")
	flags.StringVar(&c.trace, "trace", "violation.trace", "write a violation to this `file`, and its page beside it")
	// --certificate lets a small program check "safe" again. It is off since that takes a file and a second run; no gain was
	// measured. Give it for a claim that is to be published (journal/choosing-the-search.md).
	flags.StringVar(&c.plan.Certificate, "certificate", "", "write a proof of safety to this `file`, for 'verdict verify'")
	// --whole-ladder adds the costliest proofs, more samples, and a hundred repeats of each new kind of step. It is off since it
	// takes several times as long, and no planted bug needs it. CI gives it (journal/a-check-in-minutes.md).
	flags.BoolVar(&c.plan.Whole, "whole-ladder", false, "with no bounds given, add the costliest scenarios, more samples, and the full test of determinism")
	flags.BoolVar(&c.verbose, "verbose", false, "with no bounds given, list every search of the ladder")
	flags.BoolVar(&c.json, "json", false, "print the report as JSON")
	cmd.MarkFlagsMutuallyExclusive("stateless", "progress", "certificate")
	cmd.MarkFlagsMutuallyExclusive("stateless", "samples", "certificate")
	cmd.MarkFlagsMutuallyExclusive("stateless", "samples", "without", "cases")
	cmd.MarkFlagsMutuallyExclusive("progress", "cases")
	return cmd
}

// completePlan adds to the plan what the flags say only together.
func (c *checker) completePlan(given func(flag string) bool) (err error) {
	p := &c.plan
	if err := c.scenario.Validate(); err != nil {
		return err
	} else if p.Budget <= 0 || c.memoryGiB <= 0 || p.Samples < 0 {
		return errors.New("--budget, --memory and --samples must be positive")
	}
	bounded := slices.ContainsFunc(c.scenario.Settings(), func(s model.Setting) bool { return given(s.Name) })
	if bounded || c.stateless || c.cases || p.Samples > 0 || p.Certificate != "" {
		p.Goal = &c.scenario
	} else if !given("budget") {
		p.Budget = time.Hour // enough for the plain ladder on one core
	}
	if p.Whole && p.Goal != nil {
		return errors.New("--whole-ladder cannot go with bounds, a method or a certificate")
	}
	if s := &c.scenario; ladder.NeedsRestrictions(*s) && p.Samples == 0 && !given("restarted") && !given("no-joins") {
		s.Restarted, s.NoJoins = true, true
	}
	switch {
	case c.stateless:
		p.Method = ladder.Stateless
	case c.cases:
		p.Method = ladder.ByCases
	case !given("cases") && !given("without"):
		p.Method = ladder.MethodFor(c.scenario)
	}
	if p.Goal != nil {
		p.Serve(!given("runs"), !given("renewal"))
	}
	p.Without, err = search.ParseReductions(c.without)
	return err
}

func (c *checker) run(cmd *cobra.Command) error {
	if err := c.completePlan(cmd.Flags().Changed); err != nil {
		return exit(exitUsage, err)
	}
	out := newCheckOutput(cmd, c.json, c.plan.Goal == nil, c.verbose)
	c.plan.Options = search.Options{MemoryBytes: ladder.TuneForSearch(c.memoryGiB), Progress: out.progress}
	c.plan.Searched = out.searched
	c.plan.Doubted = func(r check.Report) {
		if _, err := ladder.SaveTrace(r, c.trace); err == nil { // an error comes again at the end
			out.note(fmt.Sprintf("%s breaks %s. The trace is in %s; the search goes on, to find a broken promise.", r.System, r.Violation.Property, c.trace))
		}
	}
	result, err := c.plan.Climb(cmd.Context())
	switch out.clearStatus(); {
	case err != nil:
		return err
	case result.Outcome == check.Violated || result.Outcome == check.Doubtful:
		return c.explain(out, result)
	}
	return out.conclude(result, c.plan.Summary(result))
}

// explain shrinks and replays a violation, and only then reports it.
func (c *checker) explain(out *checkOutput, result ladder.Result) error {
	shrunk, err := ladder.SaveTrace(result.Report, c.trace)
	if err != nil {
		return err
	}
	return out.violation(result, shrunk, c.trace)
}

// checkOutput prints the progress and the result of a series of searches, and chooses the exit code.
type checkOutput struct {
	stdout, stderr io.Writer
	json, terminal bool
	// brief leaves out the searches that end well. The standard ladder has some hundreds.
	onLadder, brief bool
	// done and left count searches.
	done, left int
	// nextLog is how long after began the next line of progress is due, if there is no terminal.
	began   time.Time
	nextLog time.Duration
}

func newCheckOutput(cmd *cobra.Command, json, onLadder, verbose bool) *checkOutput {
	return &checkOutput{
		stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr(), json: json, terminal: isTerminal(cmd.ErrOrStderr()),
		onLadder: onLadder, brief: onLadder && !verbose, began: time.Now(),
	}
}

// logEvery is the longest time between two lines of progress in a pipe. The first few come sooner.
const logEvery = 10 * time.Second

// status keeps one line up to date on a terminal, and otherwise logs now and then.
func (o *checkOutput) status(line string) {
	if elapsed := time.Since(o.began); o.terminal {
		fmt.Fprintf(o.stderr, "\r\x1b[K%s", line)
	} else if elapsed >= o.nextLog {
		fmt.Fprintln(o.stderr, line)
		o.nextLog = elapsed + min(elapsed+time.Second, logEvery)
	}
}

func (o *checkOutput) clearStatus() {
	if o.terminal {
		fmt.Fprint(o.stderr, "\r\x1b[K")
	}
}

func (o *checkOutput) note(line string) {
	o.clearStatus()
	fmt.Fprintln(o.stderr, line)
}

func (o *checkOutput) showCount() {
	o.status(fmt.Sprintf("searched %d of %d scenarios in %v", o.done, o.done+o.left, time.Since(o.began).Round(time.Second)))
}

func (o *checkOutput) progress(r check.Report) {
	switch {
	case o.onLadder && o.done > 0:
		o.showCount()
	case o.terminal:
		r.HandlerCalls = 0 // to fit the line
		o.status(r.Figures())
	default:
		o.status(fmt.Sprintf("%s: so far %s", r.System, r.Figures()))
	}
}

func (o *checkOutput) searched(r check.Report, left int) {
	o.done, o.left = o.done+1, left
	o.clearStatus()
	if !o.json && (!o.brief || r.Outcome != check.Safe && r.Outcome != check.Sampled) {
		unit := "states"
		if r.Runs > 0 {
			unit = "runs"
		}
		fmt.Fprintf(o.stdout, "%-11s%s (%d %s, %v)\n", r.Outcome, r.System, max(r.States, r.Runs), unit, r.Elapsed.Round(time.Millisecond))
	}
	if o.onLadder && left > 0 && r.Outcome != check.Violated {
		o.showCount()
	}
}

func (o *checkOutput) violation(r ladder.Result, shrunk *trace.Trace, path string) error {
	text := fmt.Sprintf("%v\nThe trace is in %s, and drawn in %s.html. To run it again: verdict replay %s\n", shrunk, path, path, path)
	if r.Outcome == check.Doubtful {
		text += "No run was found that breaks a promise. This one breaks a step of the argument for them, so either the code or that argument is wrong.\n"
	}
	return errors.Join(o.print(r, nil, path, text), exit(exitNo, nil))
}

// conclude reports a check that found no violation.
func (o *checkOutput) conclude(r ladder.Result, summary ladder.Summary) error {
	status := exit(exitUnknown, nil)
	switch r.Outcome {
	case check.Safe:
		status = nil
	case check.Vacuous:
		status = errors.New("nothing broke, but only because too little happened: look at the goals NOT reached")
	case check.Violated, check.Incomplete, check.Sampled, check.Doubtful:
	}
	text := r.String() + "\n"
	if o.brief && r.Outcome == check.Safe {
		text = "No promise was broken, however messages were lost, repeated or reordered. --verbose lists each search.\n\n"
	}
	return errors.Join(o.print(r, &summary, "", text+summary.String()), status)
}

func (o *checkOutput) print(r ladder.Result, summary *ladder.Summary, tracePath, text string) error {
	report := struct {
		ladder.Result
		Summary *ladder.Summary `json:"summary,omitempty"`
		Trace   string          `json:"trace,omitempty"`
	}{r, summary, tracePath}
	return printReport(o.stdout, o.json, report, "\n"+text)
}
