package main

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/model"
)

// mostPursuits, for each size of group, bounds the time spent on a lemma whose breach may do no harm.
const mostPursuits = 2

// climb searches each rung in turn, up to the first broken promise. A bug can make
// one search endless or trip it up, and must not keep the others from showing it.
func (c *checker) climb(ctx context.Context, ladder []model.Rung, out *checkOutput) error {
	var failure error
	pursuits := map[int]int{}
	for i := 0; i < len(ladder); i++ {
		rung := ladder[i]
		report, err := c.attempt(ctx, rung, i == len(ladder)-1)
		if err != nil && (c.bounded || errors.Is(err, check.ErrNondeterministic)) {
			return err
		} else if failure = cmp.Or(failure, err); err != nil {
			continue
		}
		out.add(report)
		if report.Outcome == check.Violated {
			return c.explain(out, report)
		} else if ctx.Err() != nil && report.Outcome != check.Safe {
			break
		}
		if more := rung.Pursuit(); report.Outcome == check.Doubtful && more != nil && pursuits[rung.Replicas] < mostPursuits && !c.bounded {
			ladder = slices.Insert(ladder, i+1, more...)
			pursuits[rung.Replicas]++
		}
	}
	// Within bounds that were given and proved safe, a doubt about the argument is no violation.
	if doubt, ok := out.firstDoubt(); ok && (!c.bounded || !out.endedSafe()) {
		return c.explain(out, doubt)
	} else if failure != nil {
		return failure
	}
	return out.conclude()
}

// attempt gives a rung a quarter of the budget, unless it is the last.
func (c *checker) attempt(ctx context.Context, rung model.Rung, last bool) (check.Report, error) {
	if !last {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(ctx, c.budget/4)
		defer stop()
	}
	report, err := c.search(ctx, rung.System(), rung.Samples, last)
	if report.Outcome == check.Sampled && report.Runs < rung.Samples {
		report.Outcome, report.Stopped = check.Incomplete, "it was stopped before all samples were taken"
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			report.Stopped = "the time budget was spent before all samples were taken"
		}
	}
	return report, err
}
