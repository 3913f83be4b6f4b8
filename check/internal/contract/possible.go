package contract

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/check/internal/machine"
	"github.com/verdict-project/verdict/check/internal/table"
)

// possible returns, for each fact, the cases in which some run may come to it. In
// a case, a node keeps to the states that within gives it, goes on from a fact
// only if that is allowed, and hears all that any node might say in that case.
// The cases go through the tables together, a bit each.
func (a *argument) possible(ctx context.Context, cases int, within []confinement, allowed table.Matrix) table.Matrix {
	possible, sent := table.NewMatrix(a.facts.Len(), cases), table.NewMatrix(a.graph.OutputCount(), cases)
	var speakers []*speaker
	for node, p := range a.parts {
		s := &speaker{part: p, reached: table.NewMatrix(p.States(), cases), enabled: table.NewMatrix(p.Kinds(), cases),
			heard: table.NewMatrix(a.graph.OutputCount(), cases), within: within[node], allowed: allowed, possible: possible, sent: sent}
		speakers = append(speakers, s.start())
	}
	for _, s := range speakers {
		s.flow.Settle(ctx)
	}
	for turn, quiet := 0, 0; quiet < len(speakers) && ctx.Err() == nil; turn++ {
		s := speakers[turn%len(speakers)]
		if quiet++; s.hear(ctx) {
			s.flow.Settle(ctx)
			quiet = 0
		}
	}
	return possible
}

// scratch is the words of cases that are kept on the stack. More only cost time.
const scratch = 40

// speaker works out what one node may say in each case.
type speaker struct {
	*part
	flow *machine.Flow
	// All these hold cases.
	within            confinement
	reached           table.Matrix // by state
	enabled           table.Matrix // by kind of edge
	allowed, possible table.Matrix // by fact
	sent, heard       table.Matrix // by message; heard is sent as it was when last looked at
}

func (s *speaker) start() *speaker {
	for id, kind := range s.kinds {
		if len(kind.receives) == 0 { // an action needs no message, and budgets are not counted here
			s.enabled.Row(uint32(id)).Absorb(s.within(0))
		}
	}
	s.reached.Row(0).Absorb(s.within(0))
	s.flow = s.Flow(s.follow)
	return s
}

func (s *speaker) follow(from machine.State, e machine.Edge) bool {
	cases := s.reached.Row(from).Load(make(table.Bits, 0, scratch))
	if !cases.Keep(s.enabled.Row(e.Kind)) || !cases.Keep(s.within(e.To)) {
		return false
	}
	if s.kinds[e.Kind].judged {
		s.happen(from, e, cases)
	}
	for _, message := range s.kinds[e.Kind].sends {
		s.sent.Row(uint32(message)).Absorb(cases)
	}
	return s.reached.Row(e.To).Absorb(cases)
}

// happen notes the facts of an edge, and leaves the cases that go on from them.
func (s *speaker) happen(from machine.State, e machine.Edge, cases table.Bits) {
	arriving, one := append(make(table.Bits, 0, scratch), cases...), make(table.Bits, 0, scratch)
	clear(cases)
	for i, f := range s.factsOf(from, e) {
		if one = append(one[:0], arriving...); len(s.kinds[e.Kind].receives) > 0 {
			one.Keep(s.heard.Row(uint32(s.kinds[e.Kind].receives[i])))
		}
		s.possible.Row(f).Absorb(one)
		one.Keep(s.allowed.Row(f))
		cases.Absorb(one)
	}
}

// hear takes in the cases in which each message has been sent, and reports
// whether any is new.
func (s *speaker) hear(ctx context.Context) bool {
	fresh, news := make([]bool, s.Graph.OutputCount()), make([]bool, len(s.kinds))
	for message := range uint32(len(fresh)) {
		fresh[message] = s.heard.Row(message).Absorb(s.sent.Row(message))
	}
	for id, kind := range s.kinds {
		for _, message := range kind.receives {
			grew := s.enabled.Row(uint32(id)).Absorb(s.heard.Row(uint32(message)))
			news[id] = news[id] || grew || kind.judged && fresh[message]
		}
	}
	if !slices.Contains(news, true) {
		return false
	}
	s.Each(ctx, func(state machine.State) {
		if !s.reached.Row(state).Within(nil) && slices.ContainsFunc(s.Edges(state), func(e machine.Edge) bool { return news[e.Kind] }) {
			s.flow.Again(state)
		}
	})
	return true
}
