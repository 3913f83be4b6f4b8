// Package sample runs a system under seeded random schedules. It reaches sizes
// that no complete search does, and proves nothing: its best outcome is
// [check.Sampled].
//
// A run is a series of phases, each with a fault or a call and its own partition
// (phase.go). Most runs do not start from the beginning, but from a situation
// that an earlier run found and few have met since (archive.go). A bug that
// needs several rare things in a row then costs their sum, not their product.
// Some of those runs first change something in its past (revise.go), and a
// situation in which a lemma is broken comes before all others (doubt.go).
// journal/finding-deep-bugs.md compares this with PCT and other schedulers.
package sample

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/watch"
)

// Options are the settings of a search.
type Options struct {
	check.Options
	// Seed fixes every schedule, and so the violation that is found first,
	// whatever the number of workers.
	Seed uint64
	// Runs is how many schedules to try; 0 means until the context ends.
	Runs int64
}

// mostStates is the number of remembered local states at which the search
// forgets everything and starts afresh, to stay within a few gigabytes.
const mostStates = 3_000_000

type search struct {
	sys     *check.System
	seed    uint64
	workers int
	began   time.Time

	graph   *local.Graph
	traits  *traits
	gists   *gists
	archive *archive
	// firstBreach is the earliest run to break a lemma.
	firstBreach *check.Violation

	mu     sync.Mutex
	totals tally
}

// tally is what the report says of some runs.
type tally struct {
	runs, handlerCalls int64
	mostInFlight       int
	reached, cut       map[string]bool
}

func newTally() tally { return tally{reached: map[string]bool{}, cut: map[string]bool{}} }

// Search tries schedules until one breaks a promise, opts.Runs have been tried,
// or ctx ends. A broken lemma does not end it. Its error wraps [check.ErrInvalid] if sys breaks a rule.
func Search(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	if len(sys.Nodes) > maxNodes || len(sys.Argument.Lemmas) > maxLemmas {
		return check.Report{}, fmt.Errorf("sampling takes at most %d nodes and %d lemmas", maxNodes, maxLemmas)
	}
	s := &search{sys: sys, seed: opts.Seed, workers: cmp.Or(opts.Workers, runtime.GOMAXPROCS(0)), began: time.Now(), totals: newTally()}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	ctx, stop := watch.Start(ctx, opts.Options, s.report)
	defer stop()

	var violation *check.Violation
	for next, last := int64(0), cmp.Or(opts.Runs, math.MaxInt64); next < last && violation == nil && ctx.Err() == nil; {
		if s.graph == nil || s.graph.States() > mostStates {
			graph, err := local.New(sys, fail)
			if err != nil {
				return check.Report{}, err
			}
			s.graph, s.traits, s.gists, s.archive = graph, &traits{graph: graph}, &gists{graph: graph}, newArchive(len(sys.Nodes))
		}
		size := min(s.archive.generationSize(), last-next)
		violation = s.generation(ctx, next, size)
		next += size
	}
	if cause := context.Cause(ctx); errors.Is(cause, check.ErrInvalid) {
		return check.Report{}, cause
	}
	report := s.report()
	if violation != nil {
		report.Outcome, report.Violation = check.Violated, violation
	} else if s.firstBreach != nil {
		report.Outcome, report.Violation = check.Doubtful, s.firstBreach
	}
	return report, nil
}

// generation plays the runs numbered from first, and returns the violation of
// the lowest that has one. The archive changes only between generations, so no
// run depends on the timing of another.
func (s *search) generation(ctx context.Context, first, size int64) *check.Violation {
	results := make([]result, size)
	calls := s.graph.Calls()
	var next atomic.Int64
	var violated atomic.Bool
	var workers sync.WaitGroup
	for range s.workers {
		workers.Go(func() {
			p := newPlayer(s)
			for !violated.Load() && ctx.Err() == nil {
				i := next.Add(1) - 1
				if i >= size {
					break
				}
				if results[i] = p.play(first + i); results[i].violation != nil {
					violated.Store(true)
				}
			}
			s.add(p.tally)
		})
	}
	workers.Wait()
	s.add(tally{handlerCalls: s.graph.Calls() - calls})
	for _, r := range results {
		if r.violation != nil {
			return r.violation
		}
		s.firstBreach = cmp.Or(s.firstBreach, r.breach)
		for _, f := range r.finds {
			s.archive.file(f)
		}
	}
	return nil
}

func (s *search) add(t tally) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.runs += t.runs
	s.totals.handlerCalls += t.handlerCalls
	s.totals.mostInFlight = max(s.totals.mostInFlight, t.mostInFlight)
	maps.Copy(s.totals.reached, t.reached)
	maps.Copy(s.totals.cut, t.cut)
}

func (s *search) report() check.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.totals
	r := s.sys.NewReport(fmt.Sprintf("sampling of random schedules, seed %d", s.seed), t.reached, t.cut)
	r.Bounds = append(r.Bounds, fmt.Sprintf("at most %d steps in a run", maxSteps))
	r.Outcome, r.Elapsed = check.Sampled, time.Since(s.began)
	r.Runs, r.HandlerCalls, r.MostInFlight = t.runs, t.handlerCalls, t.mostInFlight
	return r
}
