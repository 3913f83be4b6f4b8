package search

import (
	"context"
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
)

// The proof by cases is abstraction and refinement, and never combines the states of different
// nodes. It first lets every node send all that it might, and tells runs apart only by their
// events, marks and leading messages ([check.System.Leads], or else broadcasts). That is quick,
// and raises false alarms. It then splits each alarm: either some reply is sent, which holds
// its sender to the paths that send it, or it is not, and its receiver must do without. That
// goes on until each case is impossible, or until one leaves a real run.
//
// The rules are in package proof, and the verifier applies them again. The search only chooses
// the splits and looks for runs (cases_run.go), so a mistake here can cost time but no verdict.

type caseSearch struct {
	ctx         context.Context
	stop        context.CancelCauseFunc
	graph       *local.Graph
	abstraction proof.Abstraction
	began       time.Time

	mu           sync.Mutex
	proof        proof.Cases
	cases        int64
	reached, cut map[string]bool
	mostInFlight int
	// unresolved describes an alarm that was neither refuted nor real, and unresolvedGoals has
	// the goals of which the same is true.
	unresolved      string
	unresolvedGoals map[string]bool
}

// ByCases is the [Method] for protocols in which a few broadcasts are answered by quorums, when
// the ways to answer are too many for [Merge]. It may end as [check.Incomplete] with time to spare.
func ByCases(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	return supervise(ctx, sys, opts, searchByCases)
}

func searchByCases(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	if len(sys.Endings) > 0 {
		return check.Report{}, errEndings
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	graph, err := local.New(sys, fail)
	if err != nil {
		return check.Report{}, err
	}
	s := &caseSearch{stop: fail, graph: graph, abstraction: proof.Abstraction{Graph: graph}, began: time.Now(),
		proof:   proof.Cases{System: sys.Name, Alarms: map[string]*proof.Split{}},
		reached: map[string]bool{}, cut: map[string]bool{}, unresolvedGoals: map[string]bool{}}
	var unwatch func()
	s.ctx, unwatch = watch(ctx, opts, s.figures)
	defer unwatch()
	report, err := s.conclude(s.abstraction.Run(s.ctx, opts.Workers, s.visit))
	if err == nil && report.Outcome == check.Safe && opts.Certificate != nil {
		err = s.proof.Write(opts.Certificate)
	}
	return report, err
}

func (s *caseSearch) visit(o *proof.AbstractState) {
	for node, name := range s.graph.System.Nodes {
		if alarms := o.Alarms(s.graph, node); alarms != nil {
			splits, refuted := s.refute(o, node, alarms, func() bool { return false })
			s.note(func() {
				if s.proof.Alarms[o.AlarmName(s.graph, node)] = splits; !refuted {
					s.unresolved = "a violation at " + name + " was neither ruled out nor reached, " + o.Describe(s.graph)
				}
			})
		}
		for _, goal := range s.graph.System.Goals {
			s.seek(o, node, goal)
		}
	}
	s.note(func() {
		for i, name := range s.graph.Budgets {
			s.cut[name] = s.cut[name] || o.Cut&(1<<i) != 0
		}
	})
}

// seek looks for a real run that reaches a goal. The abstraction over-approximates, so a goal that it reaches
// may be unreachable.
func (s *caseSearch) seek(o *proof.AbstractState, node int, goal string) {
	reached := func() (reached bool) {
		s.note(func() { reached = s.reached[goal] })
		return reached
	}
	if reached() {
		return
	}
	effects := o.NextWith(s.graph, node, func(output local.Output) bool {
		return s.graph.Output(output).Kind == local.Goal && s.graph.Output(output).Goal == goal
	})
	if effects == nil {
		return
	}
	if _, refuted := s.refute(o, node, effects, reached); !refuted {
		s.note(func() { s.unresolvedGoals[goal] = true })
	}
}

func (s *caseSearch) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// conclude makes the report, given why the abstraction ended.
func (s *caseSearch) conclude(cause error) (check.Report, error) {
	report := s.figures()
	violation, violated := errors.AsType[*check.Violation](cause)
	missed := slices.IndexFunc(report.Missed, func(goal string) bool { return s.unresolvedGoals[goal] })
	switch {
	case errors.Is(cause, check.ErrInvalid):
		return check.Report{}, cause
	case violated:
		report.Outcome, report.Violation = check.Violated, violation
	case errors.Is(cause, proof.ErrEndless):
		report.Outcome, report.Stopped = check.Incomplete, cause.Error()
	case cause != nil:
		report.Outcome, report.Stopped = check.Incomplete, whyStopped(s.ctx)
	case s.unresolved != "":
		report.Outcome, report.Stopped = check.Incomplete, s.unresolved
	case missed >= 0:
		report.Outcome, report.Stopped = check.Incomplete, "the goal \""+report.Missed[missed]+"\" was neither ruled out nor reached"
	}
	return report, nil
}

func (s *caseSearch) figures() (r check.Report) {
	s.note(func() {
		r = s.graph.System.NewReport("proof by cases", s.reached, s.cut)
		r.Alarms, r.Cases, r.MostInFlight = int64(len(s.proof.Alarms)), s.cases, s.mostInFlight
	})
	r.Reductions = []string{
		"sent set: whatever was sent stays deliverable, which covers all drops and duplicates",
		"abstraction: runs with the same leading messages and events are one state, in which every possible reply is sent",
		"cases: a false alarm is refuted by supposing that a reply is sent, and that it is not",
	}
	visited := s.abstraction.Visited.Load()
	r.States = s.abstraction.Found.Load()
	r.Frontier, r.Elapsed = r.States-visited, time.Since(s.began)
	r.LocalStates, r.HandlerCalls = s.graph.States(), s.graph.Calls()
	return r
}

// mostMisses is how many cases of one alarm may look real, and yield no run,
// before it is given up.
const mostMisses = 64

// refuter splits one alarm, or one way to a goal, into cases.
type refuter struct {
	*caseSearch
	// reached reports whether a real run has reached the goal meanwhile, so that the search for it can stop.
	reached func() bool
	misses  int
}

// refute returns the splits which show that no run in an abstract state goes on with one of
// a node's effects, or false. It runs the real handlers through any that seems to.
func (s *caseSearch) refute(o *proof.AbstractState, node int, effects local.Bits, reached func() bool) (*proof.Split, bool) {
	r := refuter{caseSearch: s, reached: reached}
	c := o.Ending(s.ctx, s.graph, node, effects)
	if c != nil {
		for id, paths := range c.Paths {
			c.Paths[id] = paths.Merged(bisimilar(paths))
		}
	}
	return r.split(c, local.BitsOf(o.Leads))
}

// split tries to refute a case. certain holds the messages that every run of the case sends.
func (r *refuter) split(c *proof.Case, certain local.Bits) (*proof.Split, bool) {
	if r.note(func() { r.cases++ }); c == nil {
		return nil, true
	}
	if r.misses == mostMisses || r.ctx.Err() != nil || r.reached() {
		return nil, false
	}
	doubts := uncertainMessages(c, certain)
	if doubts == nil {
		r.misses++
		r.seekRun(c, certain)
		if doubts = anyUncertain(c, certain); doubts == nil {
			return nil, false
		}
	}
	message, having := mostTelling(c, doubts)
	more := slices.Clone(certain)
	more.Add(uint32(message))
	// The second half is worth trying even if the first is unresolved: it may hold a run.
	first, refuted := r.split(having, more)
	second, too := r.split(c.Lacking(message), certain)
	return &proof.Split{Message: r.graph.Output(message).Hash[:], Having: first, Lacking: second}, refuted && too
}

// mostTelling picks the message to split on: the one whose sending leaves the smallest case. It returns that
// case too.
func mostTelling(c *proof.Case, messages []local.Output) (best local.Output, left *proof.Case) {
	least := math.Inf(1)
	for _, message := range messages {
		having := c.Having(message)
		if having == nil {
			return message, nil
		}
		size := 1.0
		for _, paths := range having.Paths {
			size *= float64(paths.Size() + 1)
		}
		if size < least {
			best, left, least = message, having, size
		}
	}
	return best, left
}

// anyUncertain returns one message that some path takes in, and that is not certain.
func anyUncertain(c *proof.Case, certain local.Bits) []local.Output {
	for node, paths := range c.Paths {
		for v := range paths.Vertices {
			for _, arc := range paths.Arcs(uint32(v)) {
				if _, message := c.Graph.Input(node, arc.Input); arc.Delivery && !certain.Has(uint32(message)) {
					return []local.Output{message}
				}
			}
		}
	}
	return nil
}

// bisimilar numbers the vertices of some paths from 0, so that those from which the
// same steps can follow share a number. Merging them about halves the work of every
// later split. It can only add paths, so the verifier need not do it.
func bisimilar(p *proof.Paths) (classes []uint32) {
	type signature struct {
		spent local.Spent
		final bool
		arcs  uint64
	}
	classes, numbers := make([]uint32, len(p.Vertices)), map[signature]uint32{}
	for count := -1; len(numbers) > count; {
		count = len(numbers)
		clear(numbers)
		finer := make([]uint32, len(classes))
		for v, vertex := range p.Vertices {
			s := signature{spent: vertex.Spent, final: vertex.Final}
			for _, arc := range p.Arcs(uint32(v)) {
				s.arcs += maphash.Comparable(hashSeed, [4]uint32{classes[arc.To], uint32(arc.Input), uint32(arc.Effect), uint32(arc.Turn)})
			}
			if _, known := numbers[s]; !known {
				numbers[s] = uint32(len(numbers))
			}
			finer[v] = numbers[s]
		}
		classes = finer
	}
	return classes
}
