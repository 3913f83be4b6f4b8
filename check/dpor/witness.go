package dpor

import (
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
)

// report ends the search with the violation in w or, if panic is set, in the
// burst that follows w. The violation is the one that a plain run then meets.
func (s *search) report(w *world, panic *end) {
	if s.stopped.Load() {
		return
	}
	steps := s.unfold(w, panic)
	run := s.sys.Start()
	for i, step := range steps {
		_, err := run.Do(step)
		if violation, ok := errors.AsType[*check.Violation](err); ok {
			violation.Steps = steps[:i+1]
			s.stop(violation)
			return
		}
	}
	s.stop(fmt.Errorf("a violation did not happen again when its %d steps were repeated: %w", len(steps), check.ErrNondeterministic))
}

// unfold returns plain steps that lead to w. Going backwards, it picks from
// each burst's group the state that the node's next burst began in.
func (s *search) unfold(w *world, panic *end) []check.Step {
	var steps []check.Step
	wanted := make([]point, len(w.nodes))
	for id, p := range w.nodes {
		cheapest := slices.IndexFunc(p.awake.points, func(l point) bool { return l.spent == p.awake.paid })
		wanted[id] = p.awake.points[cheapest]
	}
	retrace := func(e *end) {
		for ; e.from != nil; e = e.from {
			steps = append(steps, s.graph.StepOf(e.from.state.node, e.via.Input))
		}
		wanted[e.state.node] = e.point
	}
	if panic != nil {
		retrace(panic)
	}
	for ; w.parent != nil; w = w.parent {
		output := w.nodes[w.mover].awake.output
		for _, e := range s.burstsOf(w.parent, w.mover).ends {
			if !e.asleep && e.point == wanted[w.mover] && e.output.hash == output.hash {
				retrace(e)
				break
			}
		}
	}
	slices.Reverse(steps)
	return steps
}
