// Package sample runs a system under seeded random schedules. It reaches sizes
// that no complete search does, and proves nothing: its best outcome is
// [check.Sampled].
package sample

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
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

// tally adds up the runs.
type tally struct {
	sys   *check.System
	seed  uint64
	began time.Time
	// next is the number of the next run to begin, and last that of the last one needed.
	next, last atomic.Int64

	mu                     sync.Mutex
	runs, steps, truncated int64
	mostInFlight           int
	reached, cut           map[string]bool
	violation              *check.Violation
}

// Search tries schedules until one breaks a promise, opts.Runs have been tried,
// or ctx ends.
func Search(ctx context.Context, sys *check.System, opts Options) check.Report {
	t := &tally{sys: sys, seed: opts.Seed, began: time.Now(), reached: map[string]bool{}, cut: map[string]bool{}}
	t.last.Store(cmp.Or(opts.Runs, math.MaxInt64))
	ctx, stop := watch.Start(ctx, opts.Options, t.report)
	defer stop()

	length := usualLength(sys)
	var workers sync.WaitGroup
	for range cmp.Or(opts.Workers, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for n := t.next.Add(1); n <= t.last.Load() && ctx.Err() == nil; n = t.next.Add(1) {
				t.add(n, play(sys, opts.Seed, n, length))
			}
		})
	}
	workers.Wait()
	return t.report()
}

// usualLength is the mean number of steps in a run, over which faults are spread.
func usualLength(sys *check.System) int {
	const pilots = 16
	steps := 0
	for n := range int64(pilots) {
		steps += len(play(sys, 0, n, maxSteps).steps)
	}
	return steps/pilots + 1
}

func (t *tally) add(n int64, s *schedule) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.runs++
	t.steps += int64(len(s.steps))
	t.mostInFlight = max(t.mostInFlight, len(s.sent))
	if len(s.steps) == maxSteps {
		t.truncated++
	}
	for _, goal := range s.goals {
		t.reached[goal] = true
	}
	for budget, left := range s.run.Left {
		t.cut[budget] = t.cut[budget] || left == 0
	}
	if s.violation != nil && n <= t.last.Load() {
		t.violation = s.violation
		t.last.Store(n)
	}
}

func (t *tally) report() check.Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.sys.NewReport(fmt.Sprintf("sampling of random schedules, seed %d", t.seed), t.reached, t.cut)
	r.Bounds = append(r.Bounds, fmt.Sprintf("at most %d steps in a run (cut %d runs short)", maxSteps, t.truncated))
	r.Runs, r.HandlerCalls, r.MostInFlight, r.Elapsed = t.runs, t.steps, t.mostInFlight, time.Since(t.began)
	if r.Outcome = check.Sampled; t.violation != nil {
		r.Outcome, r.Violation = check.Violated, t.violation
	}
	return r
}
