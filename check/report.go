package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Outcome is the result of a search. Only Safe is a proof.
type Outcome string

const (
	// Safe: no run within the bounds breaks a promise, and every goal was reached.
	Safe Outcome = "safe"
	// Violated: see [Report.Violation].
	Violated Outcome = "violated"
	// Incomplete: time or memory ran out first.
	Incomplete Outcome = "incomplete"
	// Sampled: the runs that were tried broke no promise.
	Sampled Outcome = "sampled"
	// Doubtful: no run that was tried broke a promise, but [Report.Violation] breaks
	// a [Lemma]. Either the system or its [Argument] is wrong.
	Doubtful Outcome = "doubtful"
	// Vacuous: no run breaks a promise, but some goal is never reached.
	Vacuous Outcome = "vacuous"
)

// Report is the whole claim that a search makes.
type Report struct {
	System  string  `json:"system"`
	Search  string  `json:"search"`
	Outcome Outcome `json:"outcome"`
	// Stopped says why an incomplete search ended, or why sampling ended before its last run.
	Stopped   string     `json:"stopped,omitempty"`
	Violation *Violation `json:"violation,omitempty"`

	// Bounds are the system's, and any that the search adds.
	Bounds     []string `json:"bounds"`
	Budgets    []Budget `json:"budgets"`
	Reductions []string `json:"reductions"`
	Reached    []string `json:"goals_reached"`
	Missed     []string `json:"goals_missed"`

	// States is the number that a merging search stored, and Frontier the
	// number of those whose successors it had yet to compute.
	States   int64 `json:"states,omitempty"`
	Frontier int64 `json:"frontier,omitempty"`
	// LocalStates is the number of different states of single nodes.
	LocalStates int64 `json:"local_states,omitempty"`
	// Alarms is the number of seeming violations that a proof by cases met, and
	// Cases the number into which it split those and the goals.
	Alarms int64 `json:"alarms,omitempty"`
	Cases  int64 `json:"cases,omitempty"`
	// Runs is the number that a stateless or sampling search executed.
	Runs int64 `json:"runs,omitempty"`
	// Endings is the number that were played.
	Endings int64 `json:"endings,omitempty"`
	// UnreducedRuns estimates how many there would be with no reduction.
	UnreducedRuns float64 `json:"unreduced_runs_estimate,omitempty"`
	// HandlerCalls counts the steps that the real code executed.
	HandlerCalls int64 `json:"handler_calls"`
	// MostInFlight is the most messages that were deliverable at one time.
	MostInFlight int           `json:"most_in_flight"`
	Elapsed      time.Duration `json:"elapsed_ns"`
}

// Budget reports on one of [System.Budgets].
type Budget struct {
	Name  string `json:"name"`
	Limit int    `json:"limit"`
	// Cut is set if some action was left out because the budget was spent.
	Cut bool `json:"cut"`
}

// NewReport starts the report of a search of s, given the goals that it reached
// and the budgets that cut something. The outcome is that of a search that
// finished and found no violation; any other must overwrite it.
func (s *System) NewReport(search string, reached, cut map[string]bool) Report {
	r := Report{System: s.Name, Search: search, Outcome: Safe, Bounds: slices.Clone(s.Bounds)}
	if s.Network != Duplicating {
		r.Bounds = append(r.Bounds, s.Network.String())
	}
	if s.IgnoreCapacity {
		r.Bounds = append(r.Bounds, "assumed: no handler depends on what lies beyond the length of a slice")
	}
	for _, name := range slices.Sorted(maps.Keys(s.Budgets)) {
		r.Budgets = append(r.Budgets, Budget{Name: name, Limit: s.Budgets[name], Cut: cut[name]})
	}
	for _, goal := range s.Goals {
		if reached[goal] {
			r.Reached = append(r.Reached, goal)
		} else {
			r.Missed, r.Outcome = append(r.Missed, goal), Vacuous
		}
	}
	return r
}

// String states the claim for a person to read.
func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n", r.System, r.headline())
	row := func(label string, lines ...string) {
		for _, line := range lines {
			if line != "" {
				fmt.Fprintf(&b, "  %-12s%s\n", label, line)
				label = ""
			}
		}
	}
	if r.Violation != nil {
		row("stack", strings.Split(r.Violation.Stack, "\n")...)
	}
	row("search", r.Search)
	row("bounds", r.Bounds...)
	for _, budget := range r.Budgets {
		cut := map[bool]string{true: "cut some runs short", false: "cut nothing"}[budget.Cut]
		row("budget", fmt.Sprintf("%s: at most %d (%s)", budget.Name, budget.Limit, cut))
	}
	row("reductions", r.Reductions...)
	row("reached", strings.Join(r.Reached, ", "))
	row("NOT reached", strings.Join(r.Missed, ", "))
	row("covered", r.Figures())
	if r.UnreducedRuns > 0 {
		row("unreduced", fmt.Sprintf("about %.0e runs (an estimate from random probes, which tends to be low)", r.UnreducedRuns))
	}
	return b.String()
}

func (r Report) headline() string {
	switch r.Outcome {
	case Safe:
		return "safe, and complete within these bounds"
	case Violated:
		return "VIOLATION of " + r.Violation.Error()
	case Doubtful:
		return "no promise was broken in these samples, but the argument for them FAILS at " + r.Violation.Error()
	case Incomplete:
		return "no violation so far, but NOT complete: " + r.Stopped
	case Sampled:
		return "no violation in these samples, which is not a proof"
	default:
		return "no violation, but NOT a pass: some goals were never reached"
	}
}

// Figures says on one line how much was covered.
func (r Report) Figures() string {
	var parts []string
	add := func(n int64, what string) {
		if n > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", n, what))
		}
	}
	add(r.States, "states")
	add(r.Frontier, "of them unexplored")
	add(r.LocalStates, "local states")
	add(r.Alarms, "alarms")
	add(r.Cases, "cases")
	add(r.Runs, "runs")
	add(r.Endings, "endings")
	add(r.HandlerCalls, "handler calls")
	add(int64(r.MostInFlight), "messages in flight at most")
	return strings.Join(append(parts, r.Elapsed.Round(time.Millisecond).String()), ", ")
}
