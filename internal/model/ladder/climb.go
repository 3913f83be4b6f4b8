package ladder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// The standard ladder is searched several rungs at a time, since one small search keeps only about half of six cores busy.
// The rungs that lead up to a goal are searched in turn, since the last needs all the cores and all the memory.

const (
	// mostPursuits, for each size of group, bounds the time spent on a lemma whose breach may do no harm.
	mostPursuits = 2
	// memoryPerLane is about what the largest rungs need.
	memoryPerLane = 512 << 20
)

// climb is a check under way.
type climb struct {
	Plan
	lanes int
	// waiting has the rungs that have not begun, and running counts those that have not ended.
	waiting []attempt
	running int
	ended   chan attempt

	searched []attempt
	// pursuits counts them by the size of the group, and by whether the rung is narrow.
	pursuits map[rung]int
	failure  error

	// telling keeps the plan's callbacks apart, and guards doubted.
	telling sync.Mutex
	doubted bool
}

// attempt is the search of a rung.
type attempt struct {
	rung
	// place is the rung's in the ladder, or that of the rung whose lemma it pursues.
	place int
	// pursues is set if the search follows a broken lemma, and alone if no other may run beside it.
	pursues, alone bool

	report check.Report
	err    error
}

// Climb searches the rungs, up to the first broken promise. A bug can make
// one search endless or trip it up, and must not keep the others from showing it.
func (p Plan) Climb(ctx context.Context) (Result, error) {
	ladder := p.rungs()
	if len(ladder) == 0 {
		return Result{}, fmt.Errorf("the ladder has no rung %q", p.Rung)
	}
	return p.climb(ctx, ladder)
}

func (p Plan) climb(ctx context.Context, ladder []rung) (Result, error) {
	c := &climb{Plan: p, lanes: p.lanes(), ended: make(chan attempt), pursuits: map[rung]int{}}
	for place, r := range ladder {
		c.waiting = append(c.waiting, attempt{rung: r, place: place, alone: c.lanes == 1 || r.basic})
	}
	ctx, cancel := context.WithTimeout(ctx, p.Budget)
	defer func() {
		for cancel(); c.running > 0; c.running-- {
			<-c.ended
		}
	}()
	for c.begin(ctx); c.running > 0; c.begin(ctx) {
		a := <-c.ended
		c.running--
		if a.report.Stopped == search.OutOfMemory {
			runtime.GC() // until then the memory of that search counts against the next
		}
		switch {
		case a.err != nil && (p.Goal != nil || errors.Is(a.err, check.ErrInvalid)):
			return Result{}, a.err
		case a.err != nil:
			c.failure = cmp.Or(c.failure, a.err)
		case a.report.Stopped == search.OutOfMemory && !a.alone: // perhaps another search took it
			c.waiting = append(c.waiting, attempt{rung: a.rung, place: a.place, pursues: a.pursues, alone: true})
		case a.report.Outcome == check.Violated:
			c.record(a)
			return Result{a.report, c.reports()}, nil
		case a.report.Outcome == check.Incomplete && ctx.Err() != nil:
			c.record(a)
			c.waiting = nil // only with such a report, or the rungs that are left would pass for searched
		default:
			c.pursue(a)
			c.record(a)
		}
	}
	report, err := p.conclude(c.reports(), c.failure)
	return Result{report, c.reports()}, err
}

func (p Plan) cores() int { return cmp.Or(p.Options.Workers, runtime.GOMAXPROCS(0)) }

// lanes returns how many searches may run at one time.
func (p Plan) lanes() int {
	switch {
	case p.Goal != nil || p.Rung != "":
		return 1
	case p.Options.MemoryBytes == 0:
		return p.cores()
	}
	return max(min(p.cores(), int(p.Options.MemoryBytes/memoryPerLane)), 1)
}

// begin starts as many of the waiting searches as may run now.
func (c *climb) begin(ctx context.Context) {
	for len(c.waiting) > 0 && c.running < c.lanes && (c.running == 0 || !c.waiting[0].alone) {
		a, plan, last := c.waiting[0], c.Plan, len(c.waiting) == 1
		c.waiting, plan.Options.Progress = c.waiting[1:], c.progress
		// A search keeps to its share of the cores, unless it is long or urgent, or few are left.
		if c.running++; !a.extra && !a.pursues && !a.alone && len(c.waiting) >= c.lanes {
			plan.Options.Workers = (c.cores() + c.lanes - 1) / c.lanes
		}
		go func() {
			a.report, a.err = plan.attempt(ctx, a.rung, last)
			c.ended <- a
		}()
		if a.alone {
			return
		}
	}
}

// attempt gives a rung a quarter of the budget, unless it is the last.
func (p Plan) attempt(ctx context.Context, r rung, last bool) (check.Report, error) {
	if !last {
		var stop context.CancelFunc
		ctx, stop = context.WithTimeout(ctx, p.Budget/4)
		defer stop()
	}
	report, err := p.search(ctx, r, last)
	if report.Outcome == check.Sampled && report.Stopped != "" {
		report.Outcome = check.Incomplete
	}
	return report, err
}

// pursue adds the searches that may make a broken promise of a broken lemma. Those of a narrow rung mostly do, and come next.
// The others come last.
func (c *climb) pursue(a attempt) {
	more, like := a.pursuit(), rung{Scenario: Scenario{Replicas: a.Replicas}, narrow: a.narrow}
	if a.report.Outcome != check.Doubtful || more == nil || a.pursues || c.pursuits[like] == mostPursuits || c.Goal != nil {
		return
	}
	c.pursuits[like]++
	at := len(c.waiting)
	if a.narrow {
		at = 0
	}
	for i, r := range more {
		c.waiting = slices.Insert(c.waiting, at+i, attempt{rung: r, place: a.place, pursues: true, alone: c.lanes == 1})
	}
}

func (c *climb) record(a attempt) {
	c.searched = append(c.searched, a)
	c.telling.Lock()
	defer c.telling.Unlock()
	c.Searched(a.report, len(c.waiting)+c.running)
	c.noteDoubt(a.report)
}

func (c *climb) progress(r check.Report) {
	c.telling.Lock()
	defer c.telling.Unlock()
	if c.noteDoubt(r); c.Options.Progress != nil {
		c.Options.Progress(r)
	}
}

func (c *climb) noteDoubt(r check.Report) {
	if r.Outcome == check.Doubtful && !c.doubted && c.Doubted != nil {
		c.doubted = true
		c.Doubted(r)
	}
}

// reports returns them in the order of the ladder.
func (c *climb) reports() (reports []check.Report) {
	slices.SortStableFunc(c.searched, func(a, b attempt) int { return a.place - b.place })
	for _, a := range c.searched {
		reports = append(reports, a.report)
	}
	return reports
}
