package contract

import (
	"context"
	"iter"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/machine"
	"github.com/verdict-project/verdict/check/internal/sets"
	"github.com/verdict-project/verdict/check/internal/table"
)

// fact is a class of the steps that the monitor judges, such as "b announces v,
// having heard d and e vote in ballot 2".
type fact struct {
	node   int
	effect local.Effect
	// needs holds the replies that the node receives on every path to the step.
	needs sets.Set
}

// part is one node's table, with the facts on its edges.
type part struct {
	*machine.Machine
	kinds []kind
	// needs holds, for each state, the replies that are received on every path to it.
	needs sets.Column

	store   *sets.Store
	facts   *table.Index[fact, fact]
	factIDs *sets.Cache
}

// kind spells out a kind of edge.
type kind struct {
	// receives has the messages of which any one will do, or none for an action.
	receives, sends []local.Output
	// consumes has, for each of the edge's triggers, the reply that it is, if any.
	// Always is the one without which the edge cannot be taken.
	consumes []sets.Set
	always   sets.Set
	// firstWay numbers the first of its triggers, among those of all kinds.
	firstWay uint32
	judged   bool
}

func newPart(ctx context.Context, m *machine.Machine, store *sets.Store, facts *table.Index[fact, fact]) *part {
	p := &part{Machine: m, store: store, facts: facts, factIDs: sets.NewCache(m.States()/16 + 16*m.Kinds())}
	var ways uint32
	for id := range uint32(m.Kinds()) {
		k := p.spell(m.Kind(id))
		k.firstWay, ways = ways, ways+uint32(len(k.consumes))
		p.kinds = append(p.kinds, k)
	}
	p.needs.Grow(m.States())
	p.needs.Add(0, sets.Empty, store.Meet)
	flow := m.Flow(func(from machine.State, e machine.Edge) bool {
		return e.To != from && p.needs.At(e.To) != sets.Empty &&
			p.needs.Add(e.To, store.Union(p.needs.At(from), p.kinds[e.Kind].always), store.Meet)
	})
	flow.Settle(ctx)
	m.Each(ctx, func(s machine.State) { // so that all facts have their numbers
		for _, e := range m.Edges(s) {
			for range p.factsOf(s, e) {
			}
		}
	})
	return p
}

func (p *part) spell(edge *machine.Kind) (k kind) {
	for _, o := range p.Graph.Outputs(edge.Effect) {
		if p.Graph.Output(o).Kind == local.Message {
			k.sends = append(k.sends, o)
		} else {
			k.judged = true
		}
	}
	for _, trigger := range edge.Triggers {
		reply := sets.Empty
		if trigger >= machine.FirstMessage {
			_, message := p.Graph.Input(p.Node, local.Input(trigger-machine.FirstMessage))
			if k.receives = append(k.receives, message); !p.Graph.Output(message).Leads {
				reply = p.store.Of(table.BitsOf([]local.Output{message}))
			}
		}
		k.consumes = append(k.consumes, reply)
	}
	if len(k.consumes) == 1 {
		k.always = k.consumes[0]
	}
	return k
}

// factsOf yields the place of each of an edge's triggers, and the number of the fact
// that it makes. It yields nothing if the monitor ignores the edge.
func (p *part) factsOf(from machine.State, e machine.Edge) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		k := &p.kinds[e.Kind]
		for i := 0; k.judged && i < len(k.consumes); i++ {
			needs := p.needs.At(from)
			f := p.factIDs.Get(uint32(needs), k.firstWay+uint32(i), func() sets.Set {
				return sets.Set(note(p.facts, fact{p.Node, p.Kind(e.Kind).Effect, p.store.Union(needs, k.consumes[i])}))
			})
			if !yield(i, uint32(f)) {
				return
			}
		}
	}
}
