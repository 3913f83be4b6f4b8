// Package cases proves a system safe by cases, without ever combining the states
// of its nodes. It is the search for protocols in which a few broadcasts are
// answered by quorums, when the ways to answer are too many for package merge.
//
// It first lets every node say all that it might, and tells runs apart only by their
// events, marks and leading messages ([check.System.Leads], or else broadcasts). That
// is quick, and raises alarms that no run would. It then takes each alarm apart: either
// some reply is sent, which holds its sender to the paths that send it, or it is not,
// and its receiver must do without. That goes on until each case is impossible, or
// until one leaves a real run (refute.go).
//
// The rules are in package deduce, which the verifier applies again. This package
// only chooses the cases (sketch.go) and looks for runs (witness.go), so a mistake
// here can cost time but no verdict. An alarm may also be neither refuted nor real,
// and the search then says that it is incomplete.
package cases

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/deduce"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/watch"
)

// Options are the settings of a search. The zero value is fine.
type Options struct {
	check.Options
	// Certificate, if set, is given one when the outcome is [check.Safe].
	Certificate io.Writer
}

type search struct {
	ctx    context.Context
	stop   context.CancelCauseFunc
	graph  *local.Graph
	survey deduce.Survey
	began  time.Time

	mu           sync.Mutex
	proof        deduce.Proof
	cases        int64
	reached, cut map[string]bool
	mostInFlight int
	// doubt describes an alarm that was neither refuted nor real, and doubted has
	// the goals of which the same is true.
	doubt   string
	doubted map[string]bool
}

// Search goes on until it has refuted every alarm, found a violation, or ctx has
// ended. Its error wraps [check.ErrInvalid] if sys breaks a rule.
func Search(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	graph, err := local.New(sys, fail)
	if err != nil {
		return check.Report{}, err
	}
	s := &search{stop: fail, graph: graph, survey: deduce.Survey{Graph: graph}, began: time.Now(),
		proof:   deduce.Proof{System: sys.Name, Alarms: map[string]*deduce.Split{}},
		reached: map[string]bool{}, cut: map[string]bool{}, doubted: map[string]bool{}}
	var unwatch func()
	s.ctx, unwatch = watch.Start(ctx, opts.Options, s.figures)
	defer unwatch()
	report, err := s.conclude(s.survey.Run(s.ctx, opts.Workers, s.visit))
	if err == nil && report.Outcome == check.Safe && opts.Certificate != nil {
		err = s.proof.Write(opts.Certificate)
	}
	return report, err
}

func (s *search) visit(o *deduce.Outline) {
	for node, name := range s.graph.System.Nodes {
		if alarms := o.Alarms(s.graph, node); alarms != nil {
			splits, refuted := s.refute(o, node, alarms, func() bool { return false })
			s.note(func() {
				if s.proof.Alarms[o.AlarmName(s.graph, node)] = splits; !refuted {
					s.doubt = "a violation at " + name + " was neither ruled out nor reached, " + o.Describe(s.graph)
				}
			})
		}
		for _, goal := range s.graph.System.Goals {
			s.seek(o, node, goal)
		}
	}
	s.note(func() {
		for i, name := range s.graph.Budgets {
			s.cut[name] = s.cut[name] || o.Cut&(1<<i) != 0
		}
	})
}

// seek looks for a real run that reaches a goal. An outline that might is no evidence.
func (s *search) seek(o *deduce.Outline, node int, goal string) {
	reached := func() (reached bool) {
		s.note(func() { reached = s.reached[goal] })
		return reached
	}
	if reached() {
		return
	}
	effects := o.NextWith(s.graph, node, func(output local.Output) bool {
		return s.graph.Output(output).Kind == local.Goal && s.graph.Output(output).Goal == goal
	})
	if effects == nil {
		return
	}
	if _, refuted := s.refute(o, node, effects, reached); !refuted {
		s.note(func() { s.doubted[goal] = true })
	}
}

func (s *search) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// conclude makes the report, given why the survey ended.
func (s *search) conclude(cause error) (check.Report, error) {
	report := s.figures()
	violation, violated := errors.AsType[*check.Violation](cause)
	missed := slices.IndexFunc(report.Missed, func(goal string) bool { return s.doubted[goal] })
	switch {
	case errors.Is(cause, check.ErrInvalid):
		return check.Report{}, cause
	case violated:
		report.Outcome, report.Violation = check.Violated, violation
	case errors.Is(cause, deduce.ErrEndless):
		report.Outcome, report.Stopped = check.Incomplete, cause.Error()
	case cause != nil:
		report.Outcome, report.Stopped = check.Incomplete, watch.Why(s.ctx)
	case s.doubt != "":
		report.Outcome, report.Stopped = check.Incomplete, s.doubt
	case missed >= 0:
		report.Outcome, report.Stopped = check.Incomplete, "the goal \""+report.Missed[missed]+"\" was neither ruled out nor reached"
	}
	return report, nil
}

func (s *search) figures() (r check.Report) {
	s.note(func() {
		r = s.graph.System.NewReport("proof by cases", s.reached, s.cut)
		r.Alarms, r.Cases, r.MostInFlight = int64(len(s.proof.Alarms)), s.cases, s.mostInFlight
	})
	r.Reductions = []string{
		"sent set: whatever was sent stays deliverable, which covers all drops and duplicates",
		"outlines: runs with the same leading messages and events are one state, in which every possible reply is sent",
		"cases: a false alarm is refuted by supposing that a reply is sent, and that it is not",
	}
	visited := s.survey.Visited.Load()
	r.States = s.survey.Found.Load()
	r.Frontier, r.Elapsed = r.States-visited, time.Since(s.began)
	r.LocalStates, r.HandlerCalls = s.graph.States(), s.graph.Calls()
	return r
}
