// Package ladder is the logic of "verdict check": which scenarios are searched and in what order (rungs.go, pairs.go),
// by which search (search.go), how many at a time (climb.go), and what their reports add up to (summary.go).
package ladder

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
	"github.com/verdict-project/verdict/internal/model"
)

// Scenario is what a rung searches.
type Scenario = model.Scenario

// DefaultSeed draws the samples of a plain "verdict check".
const DefaultSeed = 1

// Plan describes a check.
type Plan struct {
	// Goal is the scenario to check, after smaller ones that lead up to it. Without
	// one, the check climbs a standard ladder that holds every kind of fault.
	Goal *Scenario
	// Whole, if there is no Goal, adds what the plain ladder leaves out to save time: its costliest rungs, most of
	// its samples, and the full test of determinism.
	Whole bool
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
	// Doubted, if set, is told of the first broken lemma at once. The check goes on, to find a broken promise.
	// It is never called at the same time as Searched or Options.Progress, nor they as each other.
	Doubted func(check.Report)

	// beside has the searches that Serve adds to those that lead up to the goal.
	beside []rung
}

// Result is the report that decides a check, with those of all its searches.
type Result struct {
	check.Report
	Searches []check.Report `json:"searches"`
}

// SaveTrace shrinks and replays the report's violation, and only then writes it to path.
func SaveTrace(r check.Report, path string) (*trace.Trace, error) {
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

func (p Plan) rungs() []rung {
	switch {
	case p.Goal == nil && p.Rung != "":
		return leadingTo(p.Rung)
	case p.Goal == nil:
		return standard(p.Whole)
	case p.Samples > 0:
		return []rung{{Scenario: *p.Goal, samples: p.Samples}}
	}
	ladder := approach(*p.Goal)
	early := slices.DeleteFunc(slices.Clone(p.beside), func(r rung) bool { return slices.Contains(ladder, r) })
	if p.Method != Stateless {
		early = append(early, scouting(*p.Goal)...)
	}
	return slices.Insert(ladder, min(1, len(ladder)-1), early...)
}

// OnLadder reports whether a plain check can come to the named scenario: as a rung, or in pursuit of a lemma that broke in one.
func OnLadder(scenario string) bool { return len(leadingTo(scenario)) > 0 }

func leadingTo(scenario string) []rung {
	named := func(r rung) bool { return r.Scenario.String() == scenario }
	return slices.DeleteFunc(standard(false), func(r rung) bool { return !named(r) && !slices.ContainsFunc(r.pursuit(), named) })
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
