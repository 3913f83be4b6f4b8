package merge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
)

// parents returns, for each box but the first, the earliest one that leads to it.
// It is worked out only when it is needed, which saves the search a column.
func (s *search) parents() []uint32 {
	parents := make([]uint32, s.boxes.Len())
	for id := uint32(s.expanded.Load()); id > 0; {
		id--
		at := *s.first.At(id)
		for range s.moves(id) {
			parents[*s.next.At(at)] = id
			at++
		}
	}
	return parents
}

// moveBetween returns the move from one box to another.
func (s *search) moveBetween(from, to uint32) move {
	at := *s.first.At(from)
	for m := range s.moves(from) {
		if *s.next.At(at) == to {
			return m
		}
		at++
	}
	panic("check: a box is not a successor of its parent")
}

// legsTo returns the exits that lead from the start to the end of a move.
func (s *search) legsTo(last move) (legs []leg) {
	moves := []move{last}
	for parents := s.parents(); last.box != 0; {
		last = s.moveBetween(parents[last.box], last.box)
		moves = append(moves, last)
	}
	e := s.newExpander()
	e.legs = &legs
	e.start()
	for _, m := range slices.Backward(moves) {
		e.take(m)
	}
	return legs
}

// unfold returns the steps of a run from the start that ends with the given move.
//
// It goes backwards, because only a node's next exit says in which of its roots
// it has to be. Each node takes its silent steps just before its own next exit.
func (s *search) unfold(last move) (steps []check.Step) {
	needed := map[int]local.Point{}
	for _, l := range slices.Backward(s.legsTo(last)) {
		target := s.coreOf(l.exit.to)
		to, ok := needed[target.node]
		if !ok {
			to = target.roots[0]
		}
		w := s.newWalk(s.views.At(l.view))
		ways := w.effects[l.exit.effect].all
		i := slices.IndexFunc(ways, func(way step) bool { return way.to == to })
		for way := ways[i].way; way.from >= 0; way = w.ways[way.from] {
			steps = append(steps, s.graph.StepOf(target.node, way.input))
			needed[target.node] = w.reached.Points[way.from]
		}
		w.release()
	}
	slices.Reverse(steps)
	return steps
}

// mostInFlight runs the real handlers, with no cache, to one of the deepest boxes,
// delivers everything once more, and counts the messages that are then deliverable.
func (s *search) mostInFlight() (int, error) {
	run, last := s.graph.System.Start(), uint32(s.boxes.Len()-1)
	var steps []check.Step
	if last > 0 {
		steps = s.unfold(s.moveBetween(s.parents()[last], last))
	}
	for _, step := range steps {
		if _, err := run.Do(step); err != nil {
			return 0, fmt.Errorf("%w: a run that the search found safe does not repeat: %v", check.ErrNondeterministic, err)
		}
	}
	most := len(run.InFlight())
	for _, step := range run.InFlight() {
		if _, err := run.Do(step); err != nil && !errors.Is(err, check.ErrNotEnabled) {
			return 0, fmt.Errorf("%w: a run breaks a promise, though the search found all safe: %v", check.ErrNondeterministic, err)
		}
	}
	return max(most, len(run.InFlight())), nil
}
