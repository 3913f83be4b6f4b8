// Command simulate runs whole clusters in a deterministic simulation, and judges them against
// Verdict's promises. It is a developer's tool, run from the source tree. See docs/checker.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/lab/sim"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/sim/overlay"
)

const usage = `Usage:
  go run ./cmd/simulate --seed N      one run; its last line holds the hash of the whole history
  go run ./cmd/simulate --seeds N     so many runs on all cores, up to the first that fails

It exits with 0 if no promise was broken, and with 3 if one was.

`

// overloadEvery is how many seeds an ordinary search runs for each of an overload, which takes thirty times as long.
const overloadEvery = 100

const exitError, exitUsage, exitBroken = 1, 2, 3

var (
	seed  = pflag.Uint64("seed", 1, "the seed to run, or with --seeds the first")
	seeds = pflag.Int("seeds", 0, "how many seeds to run")
	// --keep-going and --no-shrink give a count of failing seeds sooner. They are off since one shrunk failure is what a fix
	// needs. Give them to measure how often a bug shows (journal/simulating-whole-nodes.md).
	keepGoing = pflag.Bool("keep-going", false, "with --seeds, list every seed that fails")
	budget    = pflag.Duration("budget", 0, "with --seeds, stop after so long")
	bugFile   = pflag.String("plant", "", "plant the bug in a .diff `FILE` first; see internal/lab/plant/bugs/README.md")
	without   = pflag.StringSlice("without", nil, "skip these steps, and leave these constants as shipped")
	// --overload gains nothing. It is off since such a seed takes thirty times as long as another. Give it after a change
	// to flow control (journal/an-overload-ends-with-its-cause.md).
	overload = pflag.Bool("overload", false, "overload slow nodes in every seed, not one in a hundred, and require that they recover")
	// --mixed-stamps reaches the defences against a rollback that stamps would expose first, which some planted bugs need. It is
	// off since a server always has stamps. Give it after a change to those defences (journal/eased-tests.md).
	mixedStamps = pflag.Bool("mixed-stamps", false, "run half of the seeds without stamps, so that more rollbacks go unnoticed")
	trace       = pflag.String("trace", "", "add the replicas' messages about `SLOT` to the log")
	noShrink    = pflag.Bool("no-shrink", false, "do not shrink a run that fails")
	outDir      = pflag.String("dir", "", "write the log and the timeline to `DIR`, even of a run that passes (default: a temporary one)")
)

func main() {
	pflag.Usage = func() { fmt.Fprint(os.Stderr, usage, pflag.CommandLine.FlagUsages()) }
	if pflag.Parse(); pflag.NArg() > 0 || pflag.NFlag() == 0 || *seeds < 0 {
		pflag.Usage()
		os.Exit(exitUsage)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	kept, err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(exitError)
	} else if !kept {
		os.Exit(exitBroken)
	}
}

func run(ctx context.Context) (kept bool, err error) {
	var bugs []plant.Bug
	if *bugFile != "" {
		bug, err := plant.Load(*bugFile)
		if err != nil {
			return false, err
		}
		fmt.Printf("Planted: %s\n\n", bug.Story)
		bugs = append(bugs, bug)
	}
	dir, err := os.MkdirTemp("", "verdict-simulator-")
	if err != nil {
		return false, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	slow := time.AfterFunc(10*time.Second, func() { fmt.Fprintln(os.Stderr, "Building the simulator, which takes a minute or two the first time.") })
	program, err := overlay.Build(ctx, dir, bugs...)
	if slow.Stop(); err != nil {
		return false, err
	}
	s := sim.Simulator{Program: program, MixedStamps: *mixedStamps}
	if *overload {
		s.OverloadEvery = 1
	} else if *bugFile == "" {
		s.OverloadEvery = overloadEvery
	}
	if *seeds > 0 {
		return search(ctx, s)
	}
	return show(ctx, s, hook.Order{Seed: *seed, Without: *without, Overload: *overload, MixedStamps: *mixedStamps})
}

// show runs one seed, and explains it.
func show(ctx context.Context, s sim.Simulator, order hook.Order) (kept bool, err error) {
	order.Verbose, order.Trace = true, *trace
	whole, err := s.Run(ctx, order)
	if err != nil {
		return false, err
	}
	shown, verdict := whole, "no promise broken"
	if kept = len(whole.Broken) == 0; !kept {
		verdict = "BROKEN: " + strings.Join(whole.Broken, "; ")
	}
	if !kept && !*noShrink {
		fmt.Printf("Seed %d fails. Shrinking its %d steps and constants; --no-shrink skips this.\n\n", order.Seed, len(whole.Ingredients))
		if shown, err = s.Shrink(ctx, whole); err != nil {
			return false, err
		}
		if shown, err = s.Run(ctx, hook.Order{Seed: order.Seed, Overload: order.Overload, MixedStamps: order.MixedStamps, Without: shown.Without, Verbose: true, Trace: *trace}); err != nil {
			return false, err
		}
	}
	fmt.Println(shown.Setup)
	for _, ingredient := range shown.Ingredients {
		fmt.Printf("  %-26s %s\n", ingredient.Name, cmp.Or(ingredient.What, "only lets time pass"))
	}
	fmt.Printf("\n%s%s\n", shown.Course, shown.Report)
	if !kept || *outDir != "" {
		if err := save(fmt.Sprintf("seed-%d.log", order.Seed), shown.Log, "The log of all nodes"); err != nil {
			return false, err
		}
		if err := save(fmt.Sprintf("seed-%d.svg", order.Seed), shown.Timeline, "The timeline"); err != nil {
			return false, err
		}
	}
	if !kept {
		fmt.Printf("To replay the run above:\n  %s\nTo replay the seed as it failed, and shrink it again:\n  %s\n\n", command(shown.Order)+" --no-shrink", command(order))
	}
	fmt.Printf("seed %d: %s; history %016x\n", order.Seed, verdict, whole.History)
	return kept, nil
}

func command(order hook.Order) string {
	text := fmt.Sprint("go run ./cmd/simulate --seed ", order.Seed)
	if *bugFile != "" {
		text += " --plant " + *bugFile
	}
	if order.MixedStamps {
		text += " --mixed-stamps"
	}
	if order.Overload {
		text += " --overload"
	}
	if len(order.Without) > 0 {
		text += " --without " + strings.Join(order.Without, ",")
	}
	return text
}

func save(name string, content []byte, what string) (err error) {
	if len(content) == 0 {
		return nil
	}
	if *outDir == "" {
		*outDir, err = os.MkdirTemp("", "verdict-simulation-")
	}
	path := filepath.Join(*outDir, name)
	fmt.Printf("%s: %s\n", what, path)
	return errors.Join(err, os.MkdirAll(*outDir, 0o755), os.WriteFile(path, content, 0o644))
}

// search runs many seeds, and explains the first that fails.
func search(ctx context.Context, s sim.Simulator) (kept bool, err error) {
	var tally sim.Tally
	began, told := time.Now(), time.Now()
	err = s.Search(ctx, *seed, *seeds, func(r *sim.Run) bool {
		if tally.Add(r); len(r.Broken) > 0 {
			fmt.Printf("seed %d, after %.1f s: BROKEN: %s\n", r.Seed, time.Since(began).Seconds(), strings.Join(r.Broken, "; "))
		}
		if time.Since(told) > 5*time.Second {
			told = time.Now()
			left := time.Since(began) / time.Duration(tally.Seeds) * time.Duration(*seeds-tally.Seeds)
			fmt.Fprintf(os.Stderr, "%d of %d seeds, %.1f simulated hours, %d failed, about %v to go\n", tally.Seeds, *seeds, tally.Seconds/3600, len(tally.Failed), left.Round(time.Second))
		}
		return (*keepGoing || len(r.Broken) == 0) && (*budget == 0 || time.Since(began) < *budget)
	})
	fmt.Printf("\n%v\n%s\n", &tally, tally.Margin())
	if err != nil {
		return false, err
	}
	if len(tally.Failed) > 0 && !*keepGoing {
		return show(ctx, s, tally.Failed[0].Order)
	}
	table, unreached := tally.Coverage(s.Branches)
	fmt.Println(table)
	if err := save("unreached.txt", []byte(unreached), "The branches that no seed reached"); err != nil {
		return false, err
	}
	if len(tally.Failed) > 0 {
		first := slices.MinFunc(tally.Failed, func(a, b *sim.Run) int { return cmp.Compare(a.Seed, b.Seed) })
		fmt.Printf("%d of %d seeds BROKE a promise; begin with: %s\n", len(tally.Failed), tally.Seeds, command(first.Order))
		return false, nil
	}
	fmt.Printf("no promise broken in %d seeds from %d on, in %v\n", tally.Seeds, *seed, time.Since(began).Round(time.Second))
	return true, nil
}
