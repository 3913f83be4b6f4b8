package trace

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
)

// Result is what happened when a trace was replayed. Steps count from 1.
type Result struct {
	// Violation is the promise that broke, or nil if none did.
	Violation *check.Violation
	// Diverged is the first step that did not do what the trace says, or 0.
	Diverged int
	// Impossible is the first step that could not be taken at all, or 0.
	// Replay leaves such steps out and carries on.
	Impossible int

	sys   *check.System
	trace *Trace
	run   execution
}

// Replay runs the trace on the handlers of sys, which may have changed since it
// was written. It does so many times, and its error wraps
// [check.ErrNondeterministic] unless the result is the same each time.
func (t *Trace) Replay(sys *check.System) (Result, error) { return t.replay(sys, repeats) }

func (t *Trace) replay(sys *check.System, times int) (Result, error) {
	steps, err := t.resolve(sys)
	if err != nil {
		return Result{}, err
	}
	run, err := repeat(sys, steps, times)
	if err != nil {
		return Result{}, err
	}
	result := Result{Violation: run.violation, sys: sys, trace: t, run: run}
	for i, done := range slices.Backward(run.steps) {
		if done.skipped {
			result.Impossible = i + 1
		}
		if want := t.Steps[i].State; done.skipped || want != "" && want != done.hash {
			result.Diverged = i + 1
		}
	}
	return result, nil
}

func (t *Trace) resolve(sys *check.System) ([]check.Step, error) {
	steps := make([]check.Step, len(t.Steps))
	for i, step := range t.Steps {
		node, from := slices.Index(sys.Nodes, step.Node), slices.Index(sys.Nodes, step.From)
		switch {
		case node < 0 && step.Node == everyone:
			steps[i] = check.Step{Node: check.Everyone, Action: step.Input}
		case node < 0 || step.From != "" && from < 0:
			return nil, fmt.Errorf("step %d (%v) names a node that is not among %s", i+1, step, strings.Join(sys.Nodes, ", "))
		case step.From == "":
			steps[i] = check.Step{Node: node, Action: step.Input}
		default:
			steps[i] = check.Step{Node: node, From: from, Message: step.Input}
		}
	}
	return steps, nil
}

// String tells the result in a few lines.
func (r Result) String() string {
	lines := []string{r.headline()}
	if r.Violation != nil {
		lines = append(lines, "  "+r.Violation.Error())
	}
	if r.Diverged != r.Impossible {
		lines = append(lines, fmt.Sprintf("The code first behaves differently at step %d:\n  %v", r.Diverged, r.trace.Steps[r.Diverged-1]))
	}
	if r.Impossible != 0 {
		lines = append(lines, fmt.Sprintf("Step %d can no longer happen:\n  %v", r.Impossible, r.trace.Steps[r.Impossible-1]))
	}
	return strings.Join(lines, "\n")
}

func (r Result) headline() string {
	switch {
	case r.Violation == nil:
		return fmt.Sprintf("The violation is gone: these %d steps no longer break %q.", len(r.trace.Steps), r.trace.Property)
	case oneLine(r.Violation.Property) != r.trace.Property:
		return fmt.Sprintf("Another violation happened, at step %d; the trace is of %q.", len(r.run.steps), r.trace.Property)
	default:
		return fmt.Sprintf("The violation happened again, at step %d.", len(r.run.steps))
	}
}

// pairsUpTo is the longest run in which every pair of steps is tried.
const pairsUpTo = 60

// Shrink returns steps that break the same property as found does, and of which
// no single one can be removed. It reports false if found's own steps do not.
func Shrink(sys *check.System, found *check.Violation) ([]check.Step, bool) {
	s := shrinker{sys: sys, property: found.Property}
	if !s.try(found.Steps) {
		return nil, false
	}
	for size := len(s.steps) / 2; size > 1; size /= 2 {
		s.removeRuns(size)
	}
	for {
		before := len(s.steps)
		s.gather()
		s.removeRuns(1)
		if len(s.steps) == before && !s.removePair() {
			return s.steps, true
		}
	}
}

type shrinker struct {
	sys      *check.System
	property string
	steps    []check.Step // the best so far
}

// try adopts candidate if it breaks the property. Steps that are no longer
// enabled are left out, so removing a cause also removes its consequences.
func (s *shrinker) try(candidate []check.Step) bool {
	run := s.sys.Start()
	var taken []check.Step
	for _, step := range candidate {
		_, err := run.Do(step)
		if errors.Is(err, check.ErrNotEnabled) {
			continue
		}
		taken = append(taken, step)
		if violation, broken := errors.AsType[*check.Violation](err); broken {
			if violation.Property != s.property {
				return false
			}
			s.steps = taken
			return true
		}
	}
	return false
}

func (s *shrinker) removeRuns(size int) {
	for i := 0; i+size <= len(s.steps); {
		if !s.try(without(s.steps, i, i+size)) {
			i += size
		}
	}
}

// removePair gets past steps that only go together, such as the end of one
// flush and the start of the next.
func (s *shrinker) removePair() bool {
	if len(s.steps) > pairsUpTo {
		return false
	}
	for j := range s.steps {
		rest := without(s.steps, j, j+1)
		for i := range j {
			if s.try(without(rest, i, i+1)) {
				return true
			}
		}
	}
	return false
}

// gather moves each node's next step up behind its last one wherever it can,
// so that a reader follows one node at a time.
func (s *shrinker) gather() {
	for i := 1; i < len(s.steps); i++ {
		node := s.steps[i-1].Node
		if gap := slices.IndexFunc(s.steps[i:], func(step check.Step) bool { return step.Node == node }); gap > 0 {
			s.try(slices.Insert(without(s.steps, i+gap, i+gap+1), i, s.steps[i+gap]))
		}
	}
}

func without(steps []check.Step, from, to int) []check.Step {
	return slices.Concat(steps[:from], steps[to:])
}
