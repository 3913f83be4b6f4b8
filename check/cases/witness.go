package cases

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/deduce"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// attempts is how many schedules of a case are tried.
const attempts = 32

// schedule is a real run in the making. Each node keeps to one of its paths, and
// takes in only messages that are certain, once they have been sent.
type schedule struct {
	*deduce.Case
	certain table.Bits
	random  *rand.Rand

	at    []uint32
	sent  table.Bits
	spent local.Spent
	turns uint8
	steps []check.Step
}

// seekWitness tries to make a run of a case, and notes what the real handlers do in it.
func (s *search) seekWitness(c *deduce.Case, certain table.Bits) {
	sure := &deduce.Case{Graph: c.Graph}
	for node, paths := range c.Paths {
		sure.Paths = append(sure.Paths, paths.Only(nil, func(arc deduce.Arc) bool {
			_, message := c.Graph.Input(node, arc.Input)
			return !arc.Delivery || certain.Has(uint32(message))
		}))
	}
	if slices.Contains(sure.Paths, nil) {
		return
	}
	for attempt := range uint64(attempts) {
		run := schedule{Case: sure, certain: certain, random: rand.New(rand.NewPCG(attempt, 0)), at: make([]uint32, len(c.Paths))}
		for s.ctx.Err() == nil && slices.ContainsFunc(run.random.Perm(len(c.Paths)), run.advance) {
		}
		s.replay(run.steps)
	}
}

// leg is a way from where a node is to one of its vertices.
type leg struct {
	deduce.Arc
	after *leg
	spent local.Spent
}

// advance takes a node to its nearest step that gets the run further, if it has
// one. Steps that spend are tried last.
func (s *schedule) advance(node int) bool {
	paths := s.Paths[node]
	seen := make([]bool, len(paths.Vertices))
	for now, later := []*leg{{Arc: deduce.Arc{To: s.at[node]}, spent: s.spent}}, []*leg(nil); len(now) > 0; now, later = later, nil {
		for i := 0; i < len(now); i++ {
			from := now[i]
			if from.after != nil && s.isProgress(from.Arc) {
				s.take(node, from)
				return true
			} else if seen[from.To] {
				continue
			}
			seen[from.To] = true
			arcs := paths.Arcs(from.To)
			for _, j := range s.random.Perm(len(arcs)) {
				switch next := (&leg{arcs[j], from, from.spent + arcs[j].Budget.One()}); {
				case !s.isOpen(node, next):
				case next.spent == from.spent:
					now = append(now, next)
				default:
					later = append(later, next)
				}
			}
		}
	}
	return false
}

func (s *schedule) isOpen(node int, l *leg) bool {
	_, message := s.Graph.Input(node, l.Input)
	return (!l.Delivery || s.sent.Has(uint32(message))) && l.Turn <= s.turns+1 && l.spent.Within(s.Graph.Limit)
}

func (s *schedule) isProgress(arc deduce.Arc) bool {
	return arc.Turn > s.turns || slices.ContainsFunc(s.Graph.Outputs(arc.Effect), func(o local.Output) bool {
		return s.certain.Has(uint32(o)) && !s.sent.Has(uint32(o))
	})
}

func (s *schedule) take(node int, l *leg) {
	if l.after == nil {
		return
	}
	s.take(node, l.after)
	s.at[node], s.spent, s.turns = l.To, l.spent, max(s.turns, l.Turn)
	s.sent.AddAll(table.BitsOf(s.Graph.Outputs(l.Effect)))
	s.steps = append(s.steps, s.Graph.StepOf(node, l.Input))
}

// replay takes some steps in a plain run, with no cache. Nothing else reaches a
// goal, or finds a violation.
func (s *search) replay(steps []check.Step) {
	run := s.graph.System.Start()
	var goals []string
	for i, step := range steps {
		effects, err := run.Do(step)
		if violation, ok := errors.AsType[*check.Violation](err); ok {
			violation.Steps = steps[:i+1]
			s.stop(violation)
			return
		} else if err != nil {
			s.stop(fmt.Errorf("%w: steps that were taken one by one do not repeat in a row: %v", check.ErrNondeterministic, err))
			return
		}
		goals = append(goals, effects.Goals...)
	}
	inFlight := run.InFlight()
	s.note(func() {
		s.mostInFlight = max(s.mostInFlight, len(inFlight))
		for _, goal := range goals {
			s.reached[goal] = true
		}
	})
}
