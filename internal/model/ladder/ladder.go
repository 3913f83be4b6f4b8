// Package ladder is the logic of "verdict check": which scenarios are searched and in what order (rungs.go, pairs.go),
// by which search (search.go), and what their reports add up to (summary.go).
package ladder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
	"github.com/verdict-project/verdict/internal/model"
)

// Scenario is what a rung searches.
type Scenario = model.Scenario

// mostPursuits, for each size of group, bounds the time spent on a lemma whose breach may do no harm.
const mostPursuits = 2

// DefaultSeed draws the samples of a plain "verdict check".
const DefaultSeed = 1

// Plan describes a check.
type Plan struct {
	// Goal is the scenario to check, after smaller ones that lead up to it. Without
	// one, the check climbs a standard ladder that holds every kind of fault.
	Goal *Scenario
	// Rung, if there is no Goal, keeps only that scenario of the standard ladder. See OnLadder.
	Rung   string
	Method Method
	// Samples, if not 0, is the number of random runs of Goal to try, in place of a proof.
	Samples int64
	Seed    uint64
	Budget  time.Duration
	// Certificate names a file for the proof of Goal, or is empty.
	Certificate string
	Options     search.Options
	// Without turns reductions of the merging search off.
	Without search.Reductions
	// Searched is told each search's report as soon as there is one, and how many are still to come.
	Searched func(report check.Report, left int)
}

// Result is the report that decides a check, with those of all its searches.
type Result struct {
	check.Report
	Searches []check.Report `json:"searches"`
}

// SaveTrace shrinks and replays the result's violation, and only then writes it to path.
func (r Result) SaveTrace(path string) (*trace.Trace, error) {
	system, err := model.Open(r.System)
	if err != nil {
		return nil, err
	}
	shrunk, err := trace.New(system, r.Violation)
	if err != nil {
		return nil, err
	}
	return shrunk, shrunk.Save(system, path)
}

// Climb searches each rung in turn, up to the first broken promise. A bug can make
// one search endless or trip it up, and must not keep the others from showing it.
func (p Plan) Climb(ctx context.Context) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, p.Budget)
	defer cancel()
	var reports []check.Report
	var failure error
	ladder, pursuits := p.rungs(), map[int]int{}
	if len(ladder) == 0 {
		return Result{}, fmt.Errorf("the ladder has no rung %q", p.Rung)
	}
	for i := 0; i < len(ladder); i++ {
		rung := ladder[i]
		report, err := p.attempt(ctx, rung, i == len(ladder)-1)
		if err != nil && (p.Goal != nil || errors.Is(err, check.ErrInvalid)) {
			return Result{}, err
		} else if failure = cmp.Or(failure, err); err != nil {
			continue
		}
		reports = append(reports, report)
		p.Searched(report, len(ladder)-i-1)
		if report.Outcome == check.Violated {
			return Result{report, reports}, nil
		} else if ctx.Err() != nil && report.Outcome == check.Incomplete {
			break // only with such a report, or the rungs that are left would pass for searched
		}
		if more := rung.pursuit(); report.Outcome == check.Doubtful && more != nil && pursuits[rung.Replicas] < mostPursuits && p.Goal == nil {
			ladder = slices.Insert(ladder, i+1, more...)
			pursuits[rung.Replicas]++
		}
	}
	report, err := p.conclude(reports, failure)
	return Result{report, reports}, err
}

func (p Plan) rungs() []rung {
	switch {
	case p.Goal == nil && p.Rung != "":
		return leadingTo(p.Rung)
	case p.Goal == nil:
		return standard()
	case p.Samples > 0:
		return []rung{{Scenario: *p.Goal, samples: p.Samples}}
	case p.Method == Stateless:
		return approach(*p.Goal)
	}
	ladder := approach(*p.Goal)
	return slices.Insert(ladder, min(1, len(ladder)-1), scouting(*p.Goal)...)
}

// OnLadder reports whether a plain check can come to the named scenario: as a rung, or in pursuit of a lemma that broke in one.
func OnLadder(scenario string) bool { return len(leadingTo(scenario)) > 0 }

func leadingTo(scenario string) []rung {
	named := func(r rung) bool { return r.Scenario.String() == scenario }
	return slices.DeleteFunc(standard(), func(r rung) bool { return !named(r) && !slices.ContainsFunc(r.pursuit(), named) })
}

// attempt gives a rung a quarter of the budget, unless it is the last.
func (p Plan) attempt(ctx context.Context, r rung, last bool) (check.Report, error) {
	if !last {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(ctx, p.Budget/4)
		defer stop()
	}
	report, err := p.search(ctx, r, last)
	if report.Outcome == check.Sampled && report.Runs < r.samples {
		report.Outcome, report.Stopped = check.Incomplete, "it was stopped before all samples were taken"
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			report.Stopped = "the time budget was spent before all samples were taken"
		}
	}
	return report, err
}

// conclude picks the worst of the reports, none of which is a violation, or else the last complete one.
// Samples taken besides complete searches add to their claim, and take nothing from it.
func (p Plan) conclude(reports []check.Report, failure error) (check.Report, error) {
	doubt := slices.IndexFunc(reports, func(r check.Report) bool { return r.Outcome == check.Doubtful })
	// Within bounds that were given and proved safe, a doubt about the argument is no violation.
	if doubt >= 0 && (p.Goal == nil || reports[len(reports)-1].Outcome != check.Safe) {
		return reports[doubt], nil
	} else if failure != nil {
		return check.Report{}, failure
	}
	for _, outcome := range []check.Outcome{check.Vacuous, check.Incomplete, check.Safe, check.Sampled} {
		for _, r := range slices.Backward(reports) {
			if r.Outcome == outcome {
				return r, nil
			}
		}
	}
	panic("ladder: no search was made, and none failed")
}
