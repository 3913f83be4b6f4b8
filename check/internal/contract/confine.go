package contract

import (
	"context"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/machine"
	"github.com/verdict-project/verdict/check/internal/table"
)

// confine returns, for each state, the cases in which the node can ever be in it.
//
// A case is a fact, and stands for the runs that have a step of that fact. In
// those, the fact's node takes such a step, and the sender of each reply that it
// needs sends that. These steps are landmarks. A node that passes a landmark is at
// all times in a state that has it ahead or behind.
func (p *part) confine(ctx context.Context, cases []uint32) confinement {
	marks := p.landmarks(cases)
	ahead, behind := table.NewMatrix(p.States(), len(marks.cases)), table.NewMatrix(p.States(), len(marks.cases))
	forwards := p.Flow(func(from machine.State, e machine.Edge) bool { return behind.Row(e.To).Absorb(behind.Row(from)) })
	p.Each(ctx, func(s machine.State) {
		for _, e := range p.Edges(s) {
			marks.on(s, e, func(landmark table.Bits) {
				ahead.Row(s).Absorb(landmark)
				behind.Row(e.To).Absorb(landmark)
				forwards.Again(e.To)
			})
		}
	})
	forwards.Settle(ctx)
	p.Backwards(ctx, func(from machine.State, e machine.Edge) bool { return ahead.Row(from).Absorb(ahead.Row(e.To)) })

	var distinct table.Index[string, table.Bits]
	rows := make([]uint32, p.States())
	p.Each(ctx, func(s machine.State) {
		near := ahead.Row(s)
		near.AddAll(behind.Row(s))
		rows[s] = distinct.Intern(near.Key(), func(_ uint32, within *table.Bits) { *within = marks.met(near, len(cases)) })
	})
	kept := make([]table.Bits, distinct.Len())
	for i := range kept {
		kept[i] = *distinct.At(uint32(i))
	}
	return func(s machine.State) table.Bits { return kept[rows[s]] }
}

// confinement returns the cases in which a node can be in a state.
type confinement func(machine.State) table.Bits

// landmarks numbers those of one node.
type landmarks struct {
	*part
	// cases lists, for each, the cases that require it.
	cases [][]uint32
	// byFact and byMessage hold the landmark, if any, that a fact or a sending is.
	byFact, byMessage []table.Bits
}

func (p *part) landmarks(cases []uint32) *landmarks {
	l := &landmarks{part: p, byFact: make([]table.Bits, p.facts.Len()), byMessage: make([]table.Bits, p.Graph.OutputCount())}
	for c, f := range cases {
		if p.facts.At(f).node == p.Node {
			l.require(&l.byFact[f], uint32(c))
		}
		for message := range p.store.All(p.facts.At(f).needs) {
			if p.Graph.Output(local.Output(message)).Message.From == p.Node {
				l.require(&l.byMessage[message], uint32(c))
			}
		}
	}
	return l
}

func (l *landmarks) require(landmark *table.Bits, c uint32) {
	if *landmark == nil {
		landmark.Add(uint32(len(l.cases)))
		l.cases = append(l.cases, nil)
	}
	for number := range landmark.All() {
		l.cases[number] = append(l.cases[number], c)
	}
}

// met returns those of all cases whose landmarks are all near.
func (l *landmarks) met(near table.Bits, cases int) table.Bits {
	met := table.FullMatrix(1, cases).Row(0)
	for landmark, requiring := range l.cases {
		for i := 0; !near.Has(uint32(landmark)) && i < len(requiring); i++ {
			met.Remove(requiring[i])
		}
	}
	return met
}

// on calls pass for each landmark that an edge is.
func (l *landmarks) on(from machine.State, e machine.Edge, pass func(landmark table.Bits)) {
	for _, f := range l.factsOf(from, e) {
		if l.byFact[f] != nil {
			pass(l.byFact[f])
		}
	}
	for _, message := range l.kinds[e.Kind].sends {
		if l.byMessage[message] != nil {
			pass(l.byMessage[message])
		}
	}
}
