// Package merge searches every run of a system, merging those that come to the
// same state. It is the search for large, complete claims.
//
// It does not store states of the system, but boxes (boxes.go). A box fixes what
// each node has said, and holds for each node the set of all the local states in
// which it may then be: its view (view.go, walk.go). Only a step that tells
// somebody something new leads to another box, so the orders in which a node
// takes in requests, flushes them, counts replies and crashes never multiply.
//
// Most boxes are not expanded at all, because they lie within another (cover.go)
// or are safe whatever the nodes go on to say (seal.go).
//
// Which messages are news is a guess (core.go). A wrong guess only drops a
// message, so every violation is real. Before the search says "safe", the
// verifier delivers all that was dropped; if any of it mattered, the search keeps
// it and starts again (audit.go).
package merge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/watch"
)

// Options are the settings of a search. The zero value is fine.
type Options struct {
	check.Options
	// Without turns reductions off, to test or measure them.
	Without Reductions
	// Certificate, if set, is given one when the outcome is [check.Safe].
	Certificate io.Writer
}

// Reductions is a set of the reductions that can be turned off.
type Reductions uint16

// The reductions, which descriptions explains.
const (
	Fold Reductions = 1 << iota
	Sets
	Dead
	Twins
	Noise
	Detours
	Seals
	Covers

	// Guesses are those that look at states or messages which no run may have.
	Guesses       = Dead | Twins | Noise | Seals | Covers
	AllReductions = Fold | Sets | Dead | Twins | Noise | Detours | Seals | Covers
)

var descriptions = []string{
	"fold: steps that tell nobody anything new stay inside their node",
	"sets: the local states that have said the same are one state",
	"dead: a message that does nothing is set aside",
	"twins: of messages that do the same, one is kept",
	"noise: messages that the system calls noise are set aside",
	"detours: a node sends all that it could have sent on its way to the same states",
	"seals: a state is not expanded if it is safe even when every node says all that it might",
	"covers: a state is not expanded if it lies within another",
}

// ParseReductions returns the reductions with the names that a report gives them.
func ParseReductions(names []string) (set Reductions, err error) {
	for _, name := range names {
		i := slices.IndexFunc(descriptions, func(description string) bool { return strings.HasPrefix(description, name+":") })
		if i < 0 {
			return 0, fmt.Errorf("there is no reduction %q, only these:\n  %s", name, strings.Join(descriptions, "\n  "))
		}
		set |= 1 << i
	}
	return set, nil
}

// Search explores sys until it has covered every run, found a violation, or ctx
// has ended. Its error wraps [check.ErrInvalid] if sys breaks a rule.
func Search(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	began := time.Now()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	graph, err := local.New(sys, fail)
	if err != nil {
		return check.Report{}, err
	}
	var attempt atomic.Pointer[search]
	s := newSearch(ctx, graph, opts, map[guess]bool{}, new(store))
	attempt.Store(s)
	var stop func()
	s.ctx, stop = watch.Start(ctx, opts.Options, func() check.Report { return attempt.Load().figures(began) })
	defer stop()
	for {
		if err := s.run(); err != nil {
			return check.Report{}, err
		}
		if s.bad != nil || len(s.mistakes) == 0 || s.ctx.Err() != nil {
			return s.conclude(began)
		}
		s = s.again()
		attempt.Store(s)
	}
}

// run searches until it is done, or finds a violation or a wrong guess. It also
// audits early on, when starting again is cheap.
func (s *search) run() error {
	e := s.newExpander()
	e.start()
	s.boxes.intern(e.to)
	for due := int64(1 << 8); s.ctx.Err() == nil && s.bad == nil && len(s.mistakes) == 0; {
		switch n := s.expanded.Load(); {
		case n == int64(s.boxes.Len()):
			return s.audit(true)
		case n >= due:
			due = 12 * n
			if err := s.audit(false); err != nil {
				return err
			}
		default:
			s.advance()
		}
	}
	return nil
}

func (s *search) conclude(began time.Time) (check.Report, error) {
	if cause := context.Cause(s.ctx); errors.Is(cause, check.ErrInvalid) {
		return check.Report{}, cause
	}
	report, proved := s.figures(began), s.proof != nil
	// What follows walks views again, and must not be cut short.
	stopped := s.ctx
	s.ctx = context.WithoutCancel(s.ctx)
	var err error
	switch {
	case s.bad != nil:
		report.Outcome, report.Violation = check.Violated, s.bad.violation.After(s.unfold(s.bad.move))
	case !proved:
		report.Outcome, report.Stopped = check.Incomplete, watch.Why(stopped)
	default:
		report.MostInFlight, err = s.mostInFlight()
	}
	if err == nil && report.Outcome == check.Safe && s.opts.Certificate != nil {
		err = s.proof.Write(s.opts.Certificate)
	}
	report.Elapsed = time.Since(began)
	return report, err
}

func (s *search) figures(began time.Time) (r check.Report) {
	s.note(func() { r = s.graph.System.NewReport("equal states merged", s.reached, s.cut) })
	r.Reductions = []string{"sent set: whatever was sent stays deliverable, which covers all drops and duplicates"}
	for i, description := range descriptions {
		if reduction := Reductions(1 << i); s.uses(reduction) && (reduction != Noise || s.graph.System.Noise != nil) {
			r.Reductions = append(r.Reductions, description)
		}
	}
	expanded := s.expanded.Load()
	r.States = int64(s.boxes.Len())
	r.Frontier, r.Elapsed = r.States-expanded, time.Since(began)
	r.LocalStates, r.HandlerCalls = s.graph.States(), s.graph.Calls()
	return r
}
