package raftcheck

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
)

// The exit codes are those of "verdict check" and "verdict replay".
const (
	exitSafe = iota
	exitError
	exitUsage
	exitViolation
	exitUnproven
)

// Main runs the command line, and returns its exit code.
func Main(version Version, args []string, stdout, stderr io.Writer) int {
	flags := flag.NewFlagSet("etcd-raft", flag.ContinueOnError)
	flags.SetOutput(stderr)
	scenario := newScenario(version, flags)
	c := command{stdout: stdout}
	flags.Int64Var(&c.samples, "samples", 10_000_000, "random schedules to try for each set of events; 0 searches completely, which only small budgets allow")
	flags.Uint64Var(&c.seed, "seed", 1, "the seed of random schedules")
	flags.DurationVar(&c.budget, "budget", 10*time.Minute, "the time for all searches, which share it equally")
	flags.StringVar(&c.trace, "trace", "violation.trace", "write a violation to this `file`, and its page beside it")
	replay := flags.String("replay", "", "do not search, but run the trace in this `file`")
	if err := flags.Parse(args); errors.Is(err, flag.ErrHelp) {
		return exitSafe
	} else if err != nil {
		return exitUsage
	}
	run := c.search
	if *replay != "" {
		c.trace, run = *replay, c.replay
	}
	code, err := run(scenario.ladder())
	if err != nil {
		fmt.Fprintln(stderr, err)
		return exitError
	}
	return code
}

type command struct {
	samples int64
	seed    uint64
	budget  time.Duration
	trace   string
	stdout  io.Writer
}

func (c *command) search(ladder []*check.System) (int, error) {
	debug.SetGCPercent(300)
	code := exitSafe
	for _, sys := range ladder {
		report, err := c.explore(sys, c.budget/time.Duration(len(ladder)))
		if err != nil {
			return exitError, err
		}
		fmt.Fprintln(c.stdout, report)
		switch report.Outcome {
		case check.Violated:
			return exitViolation, c.explain(sys, report.Violation)
		case check.Vacuous:
			return exitError, nil
		case check.Sampled, check.Incomplete, check.Doubtful:
			code = exitUnproven
		case check.Safe:
		}
	}
	return code, nil
}

func (c *command) explain(sys *check.System, violation *check.Violation) error {
	found, err := trace.New(sys, violation)
	if err != nil {
		return err
	}
	fmt.Fprint(c.stdout, found)
	return found.Save(sys, c.trace)
}

func (c *command) explore(sys *check.System, budget time.Duration) (check.Report, error) {
	options := search.Options{Timeout: budget, MemoryBytes: 5 << 30, Seed: c.seed, Runs: c.samples}
	if c.samples == 0 {
		return search.Run(context.Background(), sys, options)
	}
	return search.Sample(context.Background(), sys, options)
}

func (c *command) replay(ladder []*check.System) (int, error) {
	found, err := trace.Load(c.trace)
	if err != nil {
		return exitError, err
	}
	result, err := found.Replay(ladder[len(ladder)-1])
	if err != nil {
		return exitError, err
	}
	if fmt.Fprintln(c.stdout, result); result.Violation != nil {
		return exitViolation, nil
	}
	return exitSafe, nil
}
