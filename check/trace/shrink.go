package trace

import (
	"errors"
	"slices"

	"github.com/verdict-project/verdict/check"
)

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
