// Package modular proves a system safe by exploring one node at a time. It is the
// search for many ballots, where the states of the whole system are beyond counting.
//
// It looks for a contract: which messages can exist, given which leading messages
// have been sent (see [check.System.Leads]). It begins with one that allows
// nothing, and adds whatever some node then does, until all of them keep it. The
// verifier goes on from there by cases, one for each quorum that can be the first
// to decide. docs/checker.md gives the argument.
//
// That takes in more runs than there are, so it can neither show a violation nor
// reach a goal. Samples look for the goals first. If they miss one or the proof fails,
// as it does wherever a promise is about the order of events, package merge takes
// over. So the outcome means what it does in any complete search.
package modular

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/contract"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/machine"
	"github.com/verdict-project/verdict/check/internal/watch"
	"github.com/verdict-project/verdict/check/merge"
	"github.com/verdict-project/verdict/check/sample"
)

// Options are the settings of a search. The zero value is fine.
type Options struct {
	check.Options
	// Certificate, if set, is given one when the outcome is [check.Safe].
	Certificate io.Writer
	// Alone ends the search as [check.Incomplete] where package merge would take over.
	Alone bool
}

// Name is the [check.Report.Search] of a search that package merge did not take over.
const Name = "one node at a time"

// Search explores sys until it has covered every run, found a violation, or ctx
// has ended. Its error wraps [check.ErrInvalid] if sys breaks a rule.
func Search(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	began := time.Now()
	report, err := witness(ctx, sys, opts)
	if err != nil || report.Outcome == check.Violated {
		return report, err
	}
	doubt := &contract.Doubt{Reason: "the samples missed a goal"}
	if len(report.Missed) == 0 || ctx.Err() != nil {
		if report, err = prove(ctx, sys, opts, report.Reached, began); !errors.As(err, &doubt) {
			return report, err
		}
	}
	if opts.Alone {
		report.Outcome, report.Stopped = check.Incomplete, doubt.Error()
		return report, nil
	}
	report, err = merge.Search(ctx, sys, merge.Options{Options: opts.Options, Certificate: opts.Certificate})
	report.Search += fmt.Sprintf(", for want of a proof of %s: %v", Name, doubt)
	report.Elapsed = time.Since(began)
	return report, err
}

// witness looks for real runs that reach the goals.
func witness(ctx context.Context, sys *check.System, opts Options) (report check.Report, err error) {
	promises := *sys
	promises.Argument, promises.Endings = check.Argument{}, nil
	for runs := int64(200); runs <= 20_000 && len(sys.Goals) > 0; runs *= 10 {
		report, err = sample.Search(ctx, &promises, sample.Options{Options: opts.Options, Runs: runs})
		if err != nil || report.Outcome == check.Violated || len(report.Missed) == 0 {
			break
		}
	}
	return report, err
}

type search struct {
	contract *contract.Contract
	machines []*machine.Machine
	cases    atomic.Int64
	reached  []string
	began    time.Time
}

// prove returns a *contract.Doubt if it ends with no proof.
func prove(ctx context.Context, sys *check.System, opts Options, reached []string, began time.Time) (check.Report, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	graph, err := local.New(sys, fail)
	if err != nil {
		return check.Report{}, err
	}
	s := &search{contract: contract.New(graph), machines: machine.All(graph, opts.Workers)}
	s.reached, s.began = reached, began
	ctx, stop := watch.Start(ctx, opts.Options, s.figures)
	defer stop()
	s.negotiate(ctx)
	cases, err := contract.Argue(ctx, s.machines)
	s.cases.Store(int64(cases))
	report := s.figures()
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, check.ErrInvalid):
		return check.Report{}, cause
	case cause != nil:
		report.Outcome, report.Stopped, err = check.Incomplete, watch.Why(ctx), nil
	case err == nil && opts.Certificate != nil:
		err = s.contract.Write(opts.Certificate, s.machines)
	}
	return report, err
}

// negotiate widens the contract until every node has kept it as it is.
func (s *search) negotiate(ctx context.Context) {
	for turn, kept := 0, 0; kept < len(s.machines) && ctx.Err() == nil; turn++ {
		moves, sends := s.contract.Breaches(ctx, s.machines[turn%len(s.machines)])
		if kept++; len(moves)+len(sends) > 0 {
			s.contract.Allow(moves, sends)
			kept = 0
		}
	}
}

func (s *search) figures() check.Report {
	sys, reached, cut := s.contract.Graph.System, map[string]bool{}, map[string]bool{}
	for _, goal := range s.reached {
		reached[goal] = true
	}
	for budget := range sys.Budgets {
		cut[budget] = true // it does not know, and must not claim that one cut nothing
	}
	r := sys.NewReport(Name, reached, cut)
	r.Reductions = []string{
		"sent set: whatever was sent stays deliverable, which covers all drops and duplicates",
		"stages: a state is only the leading messages sent and the budgets spent, and each node is explored alone against those",
		"cases: only the quorum behind the first event is held to what it said",
	}
	r.States, r.Cases, r.Elapsed = int64(s.contract.Stages()), s.cases.Load(), time.Since(s.began)
	r.LocalStates, r.HandlerCalls = machine.Totals(s.machines)
	return r
}
