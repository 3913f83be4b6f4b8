// Package search checks a system by whichever method answers first, so that nobody has
// to choose one. From a Go test, package checktest is shorter still.
//
// One search runs from beginning to end: the one that always answers, given time and
// memory. If it takes long, the others are tried beside it, one at a time, each for a turn
// that grows from round to round. So a shortcut that leads nowhere costs a bounded share
// of the work, and one that suits the system ends the search.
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
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/cases"
	"github.com/verdict-project/verdict/check/exhaust"
	"github.com/verdict-project/verdict/check/merge"
	"github.com/verdict-project/verdict/check/sample"
)

// Option changes a setting of [Run].
type Option func(*settings)

type settings struct {
	check.Options
	timeout     time.Duration
	seed        uint64
	certificate io.Writer
}

// Timeout ends the search as [check.Incomplete] after so long. So does the end of the context.
func Timeout(limit time.Duration) Option { return func(s *settings) { s.timeout = limit } }

// Memory ends the search as [check.Incomplete] once the process's heap outgrows so many
// bytes. The default is GOMEMLIMIT if that is set, and otherwise 8 GiB.
func Memory(bytes uint64) Option { return func(s *settings) { s.MemoryBytes = bytes } }

// Workers sets the number of goroutines of the main search. The default is one for each core.
func Workers(count int) Option { return func(s *settings) { s.Workers = count } }

// Progress calls show about once a second with the figures of the main search.
func Progress(show func(check.Report)) Option { return func(s *settings) { s.Progress = show } }

// Seed changes the random schedules that are tried if the search takes long.
func Seed(seed uint64) Option { return func(s *settings) { s.seed = seed } }

// Certificate writes a proof for package certificate if the outcome is [check.Safe]. It
// rules out the one search that writes none, which is needed for [check.System.Endings],
// and for a protocol that sends for ever on any network but the default.
func Certificate(to io.Writer) Option { return func(s *settings) { s.certificate = to } }

const (
	defaultMemory = 8 << 30
	// The main search runs alone for firstTurn, which is also how long each other one
	// gets in the first round. Turns then grow by turnGrowth.
	firstTurn  = 250 * time.Millisecond
	turnGrowth = 4
)

// method is one way to search. It writes a certificate only if it is given a writer.
type method func(ctx context.Context, sys *check.System, opts check.Options, certificate io.Writer) (check.Report, error)

// answer is what a method came to.
type answer struct {
	report      check.Report
	err         error
	certificate *bytes.Buffer
}

// settles reports whether no other method could say more.
func (a answer) settles() bool {
	return errors.Is(a.err, check.ErrInvalid) ||
		a.err == nil && slices.Contains([]check.Outcome{check.Safe, check.Violated, check.Vacuous}, a.report.Outcome)
}

// Run searches sys until it has covered every run, found a violation, or run out of time or
// memory. Its error wraps [check.ErrInvalid] if sys breaks a rule of package check.
func Run(ctx context.Context, sys *check.System, options ...Option) (check.Report, error) {
	s := settings{timeout: math.MaxInt64}
	if s.MemoryBytes = uint64(debug.SetMemoryLimit(-1)); s.MemoryBytes == math.MaxInt64 {
		s.MemoryBytes = defaultMemory
	}
	for _, option := range options {
		option(&s)
	}
	if len(sys.Endings) > 0 && s.certificate != nil {
		return check.Report{}, errors.New("no certificate covers a system's endings; search without one or the other")
	}
	began := time.Now()
	ctx, stop := context.WithTimeout(ctx, s.timeout)
	defer stop()

	main, others := s.methods(sys)
	var other answer
	var beside sync.WaitGroup
	beside.Go(func() {
		if other = s.takeTurns(ctx, sys, others); other.settles() {
			stop()
		}
	})
	result := s.try(ctx, sys, main, s.Options)
	stop()
	// A broken promise or rule outweighs a proof, which rests on the rules.
	if beside.Wait(); other.settles() && (!result.settles() || result.err == nil && other.report.Outcome != check.Safe && result.report.Outcome != check.Violated) {
		result = other
	}
	if result.report.Elapsed = time.Since(began); result.err == nil && result.report.Outcome == check.Safe && s.certificate != nil {
		_, result.err = result.certificate.WriteTo(s.certificate)
	}
	return result.report, result.err
}

// methods returns the main search for a system, and the others in the order of their turns.
func (s *settings) methods(sys *check.System) (main method, others []method) {
	sampling := func(ctx context.Context, sys *check.System, opts check.Options, _ io.Writer) (check.Report, error) {
		s.seed++ // a later turn must not repeat an earlier one
		return sample.Search(ctx, sys, sample.Options{Options: opts, Seed: s.seed})
	}
	if len(sys.Endings) > 0 { // no other search plays them
		return stateByState, []method{sampling}
	}
	others = []method{sampling, merging(merge.Guesses)}
	if s.certificate == nil {
		others = slices.Insert(others, 0, stateByState)
	}
	if sys.Network == check.Duplicating { // counters would give these no end of states that no run has
		others = append(others, byCases)
	}
	return merging(0), others
}

func merging(without merge.Reductions) method {
	return func(ctx context.Context, sys *check.System, opts check.Options, certificate io.Writer) (check.Report, error) {
		return merge.Search(ctx, sys, merge.Options{Options: opts, Without: without, Certificate: certificate})
	}
}

func stateByState(ctx context.Context, sys *check.System, opts check.Options, _ io.Writer) (check.Report, error) {
	return exhaust.Search(ctx, sys, opts)
}

func byCases(ctx context.Context, sys *check.System, opts check.Options, certificate io.Writer) (check.Report, error) {
	return cases.Search(ctx, sys, cases.Options{Options: opts, Certificate: certificate})
}

// takeTurns runs the methods, with half as many workers as the main search has, until
// one settles the question. A method that gives up before its turn ends gets no other.
func (s *settings) takeTurns(ctx context.Context, sys *check.System, methods []method) answer {
	// They give way to the main search before that would stop for want of memory.
	opts := check.Options{Workers: max(cmp.Or(s.Workers, runtime.GOMAXPROCS(0))/2, 1), MemoryBytes: s.MemoryBytes / 2}
	select {
	case <-ctx.Done():
	case <-time.After(firstTurn):
	}
	for turn := firstTurn; len(methods) > 0; turn *= turnGrowth {
		var unfinished []method
		for _, m := range methods {
			if ctx.Err() != nil {
				return answer{}
			}
			limited, cancel := context.WithTimeout(ctx, turn)
			result := s.try(limited, sys, m, opts)
			if limited.Err() != nil {
				unfinished = append(unfinished, m)
			}
			if cancel(); result.settles() {
				return result
			}
		}
		methods = unfinished
	}
	return answer{}
}

func (s *settings) try(ctx context.Context, sys *check.System, m method, opts check.Options) (a answer) {
	var certificate io.Writer
	if s.certificate != nil {
		a.certificate = new(bytes.Buffer)
		certificate = a.certificate
	}
	a.report, a.err = m(ctx, sys, opts, certificate)
	return a
}
