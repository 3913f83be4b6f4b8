// Package search checks a [check.System]. Call [Run], which chooses how; from a Go test,
// package checktest is shorter still.
//
// The methods that Run chooses among can also be called by name, to measure or compare them.
// Each has the files that begin with its name:
//
//	[Merge]       complete; stores sets of states. The general method
//	[Exhaustive]  complete, state by state; for progress, and for links that are queues
//	[ByCases]     abstraction and case splits, for quorums with too many ways to answer
//	[Sample]      random schedules at any size; finds bugs, and proves nothing
//	[Stateless]   complete, by dynamic partial-order reduction (dpor*.go); a second opinion
//
// All of them run the handlers through package local. docs/checker.md compares them.
package search

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/verdict-project/verdict/check"
)

// Options are the settings of a search. The zero value is fine.
type Options struct {
	// Timeout, unless it is 0, ends the search as [check.Incomplete] after so long. So does
	// the end of the context. A handler that does not return then is named, and left running.
	Timeout time.Duration
	// MemoryBytes ends it in the same way once the process's heap is larger. For [Run], 0
	// means GOMEMLIMIT if that is set, and otherwise 8 GiB. For a [Method] it means no limit.
	MemoryBytes uint64
	// Workers is the number of goroutines; 0 means one for each core.
	Workers int
	// Progress, if set, is called about once a second with the figures so far.
	Progress func(check.Report)
	// Certificate, if set, is given a proof for package certificate when the outcome is
	// [check.Safe]. Only [Merge] and [ByCases] write one, so none covers [check.System.Endings],
	// or a protocol that sends for ever on any network but the default.
	// It is off since checking it takes a second run; no gain was measured. Set it for a claim that others rely on
	// (journal/choosing-the-search.md).
	Certificate io.Writer

	// Seed fixes the random schedules of [Sample], and so the violation that it finds
	// first, whatever the number of workers.
	Seed uint64
	// Runs is how many schedules [Sample] tries; 0 means until it is stopped.
	Runs int64
	// Without turns reductions off, to test or measure them.
	Without Reductions
}

// Reductions is a set of the reductions that can be turned off.
type Reductions uint16

// The reductions of [Merge], which docs/checker.md explains.
const (
	Fold Reductions = 1 << iota
	Sets
	Dead
	Twins
	Noise
	Detours
	Approximation
	Covers
	MergeReductions = Covers<<1 - 1
)

// The reductions of [Stateless].
const (
	// SourceSets cuts a macro-step short only where a later step races with it.
	SourceSets = Covers << (1 + iota)
	// SleepSets leaves out what an earlier, longer macro-step has covered.
	SleepSets
	// Dominance leaves out a macro-step if another ends in the same state having sent more.
	Dominance
	// Outlooks ends a run once nothing bad can follow, whichever replies are sent.
	Outlooks
	StatelessReductions = SourceSets | SleepSets | Dominance | Outlooks
)

// Method is a way to search, such as [Run] or [Merge]. It goes on until it has covered every
// run, found a violation, or been stopped. Its error wraps [check.ErrInvalid] if the system
// breaks a rule of package check.
type Method func(context.Context, *check.System, Options) (check.Report, error)

// A method refuses what it cannot do, or its "safe" would claim too much.
var (
	errEndings     = errors.New("this system has endings, which no certificate covers and only the exhaustive search and sampling play")
	errCertificate = errors.New("only the merging search and the proof by cases write a certificate")
)

const (
	defaultMemory = 8 << 30
	// The main method runs alone for firstTurn, which is also how long each other one
	// gets in the first round. Turns then grow by turnGrowth.
	firstTurn  = 250 * time.Millisecond
	turnGrowth = 4
)

// Run checks a system by whichever method answers first. It is a [Method] itself.
//
// One method runs from beginning to end: the one that always answers, given time and
// memory. If it takes long, the others are tried beside it, one at a time, each for a turn
// that grows from round to round. So a method that leads nowhere costs a bounded share of
// the work, and one that suits the system ends the search.
func Run(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	if len(sys.Endings) > 0 && opts.Certificate != nil {
		return check.Report{}, errEndings
	}
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		opts.MemoryBytes = cmp.Or(opts.MemoryBytes, uint64(limit))
	}
	opts.MemoryBytes = cmp.Or(opts.MemoryBytes, defaultMemory)
	began := time.Now()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	main, others := methodsFor(sys, opts)
	var other answer
	var beside sync.WaitGroup
	beside.Go(func() {
		if other = takeTurns(ctx, sys, opts, others); other.settles() {
			stop()
		}
	})
	result := try(ctx, sys, opts, main)
	stop()
	if beside.Wait(); other.weight() > result.weight() {
		result = other
	}
	result.report.Elapsed = time.Since(began)
	if result.err == nil && result.report.Outcome == check.Safe && opts.Certificate != nil {
		_, result.err = result.certificate.WriteTo(opts.Certificate)
	}
	return result.report, result.err
}

// answer is what a method came to.
type answer struct {
	report      check.Report
	err         error
	certificate *bytes.Buffer
}

// weight says which of two answers counts. A broken rule or promise outweighs a proof,
// since a proof rests on the rules.
func (a answer) weight() int {
	if errors.Is(a.err, check.ErrInvalid) {
		return 5
	} else if a.err != nil {
		return 0
	}
	return 1 + slices.Index([]check.Outcome{check.Doubtful, check.Vacuous, check.Safe, check.Violated}, a.report.Outcome)
}

// settles reports whether no other method needs to go on.
func (a answer) settles() bool { return a.weight() > 1 }

// methodsFor returns the main method for a system, and the others in the order of their turns.
func methodsFor(sys *check.System, opts Options) (main Method, others []Method) {
	seed := opts.Seed
	sample := func(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
		seed++ // a later turn must not repeat an earlier one
		opts.Seed, opts.Certificate = seed, nil
		return Sample(ctx, sys, opts)
	}
	// These reductions look at states or messages that no run may have, which can be endless.
	mergePlainly := func(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
		opts.Without |= Dead | Twins | Noise | Approximation | Covers
		return Merge(ctx, sys, opts)
	}
	switch {
	case len(sys.Endings) > 0:
		return Exhaustive, []Method{sample}
	case opts.Certificate == nil:
		others = append(others, Exhaustive)
	}
	others = append(others, sample, mergePlainly)
	if sys.Network == check.Duplicating { // sequence numbers would give its abstraction no end of states
		others = append(others, ByCases)
	}
	return Merge, others
}

// takeTurns runs the methods until one settles the question or ctx ends. A method that
// gives up before its turn is over, or is stuck in a handler, gets no other.
func takeTurns(ctx context.Context, sys *check.System, opts Options, methods []Method) (best answer) {
	// With half the memory, they give way before the main method would have to stop.
	opts.Workers, opts.MemoryBytes = max(cmp.Or(opts.Workers, runtime.GOMAXPROCS(0))/2, 1), max(opts.MemoryBytes/2, 1)
	opts.Progress = nil
	select {
	case <-ctx.Done():
	case <-time.After(firstTurn):
	}
	for turn := firstTurn; len(methods) > 0; turn *= turnGrowth {
		methods = slices.DeleteFunc(methods, func(method Method) (finished bool) {
			if ctx.Err() != nil || best.settles() {
				return true
			}
			limited, cancel := context.WithTimeout(ctx, turn)
			defer cancel()
			result := try(limited, sys, opts, method)
			if result.weight() > best.weight() {
				best = result
			}
			return limited.Err() == nil || strings.Contains(result.report.Stopped, stuckIn)
		})
	}
	return best
}

// try keeps the certificate back, since two methods may finish at once.
func try(ctx context.Context, sys *check.System, opts Options, method Method) (a answer) {
	if opts.Certificate != nil {
		a.certificate = new(bytes.Buffer)
		opts.Certificate = a.certificate
	}
	a.report, a.err = method(ctx, sys, opts)
	return a
}

const tick = 100 * time.Millisecond

// OutOfMemory is the [check.Report.Stopped] of a search that passed [Options.MemoryBytes].
const OutOfMemory = "the memory limit was reached"

var errMemory = errors.New(OutOfMemory)

// watch returns a context that also ends at the limits on time and memory in
// opts. Until stop returns, it shows opts.Progress the figures once a second.
func watch(ctx context.Context, opts Options, figures func() check.Report) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	began := time.Now()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		ticker := time.NewTicker(tick)
		defer ticker.Stop()
		for elapsed := tick; ; elapsed += tick {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if cause := exceeded(opts, began); cause != nil {
				cancel(cause)
			}
			if opts.Progress != nil && elapsed%time.Second == 0 {
				opts.Progress(figures())
			}
		}
	})
	return ctx, func() { cancel(nil); watcher.Wait() }
}

// exceeded returns the limit in opts that a search has passed, if any.
func exceeded(opts Options, began time.Time) error {
	if opts.Timeout > 0 && time.Since(began) >= opts.Timeout {
		return context.DeadlineExceeded
	} else if opts.MemoryBytes > 0 && liveHeap() > opts.MemoryBytes {
		return errMemory
	}
	return nil
}

// whyStopped says, for [check.Report.Stopped], why a context from watch has ended.
func whyStopped(ctx context.Context) string {
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, context.DeadlineExceeded):
		return "the time budget was spent"
	case errors.Is(cause, errMemory):
		return cause.Error()
	}
	return "it was interrupted"
}

// conclude completes the report of a search that stops itself by ending ctx, with
// a violation or an error as the cause.
func conclude(ctx context.Context, report check.Report) (check.Report, error) {
	switch cause := context.Cause(ctx); {
	case cause == nil:
	case errors.As(cause, &report.Violation):
		report.Outcome = check.Violated
	case errors.Is(cause, check.ErrInvalid):
		return check.Report{}, cause
	default:
		report.Outcome, report.Stopped = check.Incomplete, whyStopped(ctx)
	}
	return report, nil
}

func liveHeap() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
