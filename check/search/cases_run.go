package search

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
)

// This file looks for a run in a case: first an abstract one, which shows the messages that are
// worth splitting on, and then a real one.

// abstractRun finds, for each node of a case, the path to a final vertex that needs the fewest uncertain
// messages. Together they need not be a real run, since the messages that they rely on may come from different
// paths of one sender.
type abstractRun struct {
	*proof.Case
	// certain has the messages that every run of the case sends. The rest are uncertain.
	certain local.Bits

	// ways has the step that first reached each vertex, and makers the step that first produced each output.
	ways   [][]*abstractStep
	makers map[local.Output]*abstractStep
	ends   []*abstractStep
	// now queues the steps that need no further uncertain message, and later those that need one more.
	now, later []abstractStep
	waiting    map[local.Output][]abstractStep
	uncertain  []local.Output
}

// abstractStep is an arc of a node, after another.
type abstractStep struct {
	after *abstractStep
	node  int
	proof.Arc
	traced bool
}

// uncertainMessages returns the uncertain messages that the abstract run of a case relies on.
func uncertainMessages(c *proof.Case, certain local.Bits) []local.Output {
	s := abstractRun{Case: c, certain: certain, makers: map[local.Output]*abstractStep{}, waiting: map[local.Output][]abstractStep{}, ends: make([]*abstractStep, len(c.Paths))}
	for node, paths := range c.Paths {
		s.ways, s.now = append(s.ways, make([]*abstractStep, len(paths.Vertices))), append(s.now, abstractStep{node: node})
	}
	for ; len(s.now) > 0 && slices.Contains(s.ends, nil); s.now, s.later = s.later, s.now[:0] {
		for at := 0; at < len(s.now); at++ {
			s.take(s.now[at])
		}
	}
	for _, end := range s.ends {
		s.trace(end)
	}
	return s.uncertain
}

// trace collects the uncertain messages that were delivered on the path to w, and then those on the paths that
// sent to it.
func (s *abstractRun) trace(w *abstractStep) {
	var senders []*abstractStep
	for ; w != nil && !w.traced; w = w.after {
		if w.traced = true; w.Delivery {
			_, message := s.Graph.Input(w.node, w.Input)
			if !s.certain.Has(uint32(message)) && !slices.Contains(s.uncertain, message) {
				s.uncertain = append(s.uncertain, message)
			}
			senders = append(senders, s.makers[message])
		}
	}
	for _, sender := range slices.Backward(senders) {
		s.trace(sender)
	}
}

func (s *abstractRun) take(next abstractStep) {
	if !s.isNews(next) {
		return
	}
	w := new(next)
	for _, o := range s.Graph.Outputs(w.Effect) {
		if s.makers[o] == nil {
			s.makers[o] = w
			for _, waited := range s.waiting[o] {
				s.offer(waited)
			}
		}
	}
	if s.ways[w.node][w.To] != nil {
		return
	}
	s.ways[w.node][w.To] = w
	if s.Paths[w.node].Vertices[w.To].Final && s.ends[w.node] == nil {
		s.ends[w.node] = w
	}
	for _, arc := range s.Paths[w.node].Arcs(w.To) {
		s.offer(abstractStep{after: w, node: w.node, Arc: arc})
	}
}

func (s *abstractRun) isNews(w abstractStep) bool {
	return s.ways[w.node][w.To] == nil || w.Effect != local.NoEffect &&
		slices.ContainsFunc(s.Graph.Outputs(w.Effect), func(o local.Output) bool { return s.makers[o] == nil })
}

// offer queues a step, or parks it until its message is sent. The delivery of an uncertain message waits until
// no other step is left.
func (s *abstractRun) offer(w abstractStep) {
	if !s.isNews(w) {
		return
	}
	switch _, message := s.Graph.Input(w.node, w.Input); {
	case !w.Delivery:
		s.now = append(s.now, w)
	case s.makers[message] == nil:
		s.waiting[message] = append(s.waiting[message], w)
	case s.certain.Has(uint32(message)):
		s.now = append(s.now, w)
	default:
		s.later = append(s.later, w)
	}
}

// scheduleAttempts is how many schedules of a case are tried.
const scheduleAttempts = 32

// schedule is a real run in the making. Each node keeps to one of its paths, and
// takes in only messages that are certain, once they have been sent.
type schedule struct {
	*proof.Case
	certain local.Bits
	random  *rand.Rand

	at    []uint32
	sent  local.Bits
	spent local.Spent
	turns uint8
	steps []check.Step
}

// seekRun tries to make a run of a case, and notes what the real handlers do in it.
func (s *caseSearch) seekRun(c *proof.Case, certain local.Bits) {
	sure := &proof.Case{Graph: c.Graph}
	for node, paths := range c.Paths {
		sure.Paths = append(sure.Paths, paths.Only(nil, func(arc proof.Arc) bool {
			_, message := c.Graph.Input(node, arc.Input)
			return !arc.Delivery || certain.Has(uint32(message))
		}))
	}
	if slices.Contains(sure.Paths, nil) {
		return
	}
	for attempt := range uint64(scheduleAttempts) {
		run := schedule{Case: sure, certain: certain, random: rand.New(rand.NewPCG(attempt, 0)), at: make([]uint32, len(c.Paths))}
		for s.ctx.Err() == nil && slices.ContainsFunc(run.random.Perm(len(c.Paths)), run.advance) {
		}
		s.replay(run.steps)
	}
}

// scheduleStep is the last arc of a path from a node's present vertex. It links to the arcs before it.
type scheduleStep struct {
	proof.Arc
	after *scheduleStep
	spent local.Spent
}

// advance moves a node along the shortest path that sends a new certain message or reaches the next turn, and
// reports whether there is one. Steps that spend from a budget are tried last.
func (s *schedule) advance(node int) bool {
	paths := s.Paths[node]
	seen := make([]bool, len(paths.Vertices))
	for now, later := []*scheduleStep{{Arc: proof.Arc{To: s.at[node]}, spent: s.spent}}, []*scheduleStep(nil); len(now) > 0; now, later = later, nil {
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
				switch next := (&scheduleStep{arcs[j], from, from.spent + arcs[j].Budget.One()}); {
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

func (s *schedule) isOpen(node int, l *scheduleStep) bool {
	_, message := s.Graph.Input(node, l.Input)
	return (!l.Delivery || s.sent.Has(uint32(message))) && l.Turn <= s.turns+1 && l.spent.Within(s.Graph.Limit)
}

func (s *schedule) isProgress(arc proof.Arc) bool {
	return arc.Turn > s.turns || slices.ContainsFunc(s.Graph.Outputs(arc.Effect), func(o local.Output) bool {
		return s.certain.Has(uint32(o)) && !s.sent.Has(uint32(o))
	})
}

func (s *schedule) take(node int, l *scheduleStep) {
	if l.after == nil {
		return
	}
	s.take(node, l.after)
	s.at[node], s.spent, s.turns = l.To, l.spent, max(s.turns, l.Turn)
	s.sent.AddAll(local.BitsOf(s.Graph.Outputs(l.Effect)))
	s.steps = append(s.steps, s.Graph.StepOf(node, l.Input))
}

// replay takes some steps in a plain run, with no cache. Nothing else reaches a
// goal, or finds a violation.
func (s *caseSearch) replay(steps []check.Step) {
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
