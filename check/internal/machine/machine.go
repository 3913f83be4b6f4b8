// Package machine tabulates one node as a state machine, by running its real
// handlers, and computes facts about all paths through the table (flow.go).
//
// It does for a hundred million states what package local does for a million,
// by keeping one edge for all the messages that do the same.
package machine

import (
	"context"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/sets"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// State is the number of a state. The node starts in 0.
type State = uint32

// Trigger stands for a message to the node, or for all its actions that spend
// from one budget. Those come first, by the budget's number.
type Trigger = uint32

// FirstMessage is the first Trigger that is a message.
const FirstMessage = Trigger(local.Free) + 1

// TriggerOf returns the trigger for an output, if that is a message to the node.
func TriggerOf(o *local.OutputInfo, node int) (Trigger, bool) {
	return FirstMessage + Trigger(o.Input), o.Kind == local.Message && o.Message.To == node
}

// Edge is the steps from one state that have the same result. A step that does
// nothing at all has no edge.
type Edge struct {
	To   State
	Kind uint32
}

// Kind is what many edges have in common.
type Kind struct {
	// Triggers is one budget, or messages of which any one will do.
	Triggers []Trigger
	Effect   local.Effect
	// Stays is set if the step leaves the node as it was.
	Stays bool
}

// Cost returns what the step spends.
func (k *Kind) Cost() local.Spent { return k.budget().One() }

// Class returns a number that is equal for kinds with the same effect and cost.
func (k *Kind) Class() uint32 { return uint32(k.Effect)*FirstMessage + uint32(k.budget()) }

func (k *Kind) budget() local.Budget { return local.Budget(min(k.Triggers[0], Trigger(local.Free))) }

// Machine is the part of a node's table that has been asked for.
type Machine struct {
	// Graph numbers the messages and effects of all nodes. Its states are not used.
	Graph *local.Graph
	Node  int

	workers int
	states  table.Index[snapshot.Hash, state]
	kinds   table.Index[string, Kind]
	// triggers holds the sets that states have tried.
	triggers *sets.Store
	trials   sync.Pool

	mu      sync.Mutex
	origins map[local.Output]origin
}

type state struct {
	hash snapshot.Hash
	origin
	tried sets.Set
	edges []Edge
}

// origin is the first step that was seen to lead somewhere.
type origin struct {
	from  State
	input local.Input
}

// All returns the machine of each node, with only its start.
func All(g *local.Graph, workers int) (machines []*Machine) {
	for node := range g.System.Nodes {
		m := &Machine{Graph: g, Node: node, workers: workers, triggers: sets.NewStore(1 << 12), origins: map[local.Output]origin{}}
		m.trials.New = func() any { return newTrial(m) }
		hash := g.NewStepper(node, true).Start()
		m.states.Intern(hash, func(_ uint32, s *state) { s.hash = hash })
		machines = append(machines, m)
	}
	return machines
}

// Totals returns the number of states found, and of steps that real handlers took.
func Totals(machines []*Machine) (states, calls int64) {
	for _, m := range machines {
		states += int64(m.States())
	}
	return states, machines[0].Graph.Calls()
}

// States returns the number of states found.
func (m *Machine) States() int { return m.states.Len() }

// Edges returns the edges from s for all the triggers that have been tried there.
func (m *Machine) Edges(s State) []Edge { return m.states.At(s).edges }

// Kinds returns the number of kinds of edge.
func (m *Machine) Kinds() int { return m.kinds.Len() }

// Kind describes a kind of edge.
func (m *Machine) Kind(id uint32) *Kind { return m.kinds.At(id) }

// Triggers returns the set that [Machine.Try] takes for those triggers.
func (m *Machine) Triggers(members table.Bits) sets.Set { return m.triggers.Of(members) }

// Try tries, in each state found so far, whichever of the wanted triggers have not
// been tried there. It calls grew for each state that has more edges for that, and
// reports whether there was any.
func (m *Machine) Try(ctx context.Context, wanted func(State) sets.Set, grew func(State)) bool {
	return m.any(ctx, func(id State) bool {
		s := m.states.At(id)
		all := m.triggers.Union(s.tried, wanted(id))
		if all == s.tried {
			return false
		}
		t := m.trials.Get().(*trial)
		defer m.trials.Put(t)
		edges := t.try(id, all, s.tried)
		if s.tried = all; len(edges) > 0 {
			s.edges = slices.Concat(s.edges, edges)
			grew(id)
		}
		return len(edges) > 0
	})
}

// Witness returns inputs that lead the node from its start to sending a message.
func (m *Machine) Witness(message local.Output) []local.Input {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.origins[message]
	return append(m.pathTo(last.from, nil), last.input)
}

// pathTo appends the inputs that lead from the start to s.
func (m *Machine) pathTo(s State, inputs []local.Input) []local.Input {
	if s == 0 {
		return inputs
	}
	o := m.states.At(s).origin
	return append(m.pathTo(o.from, inputs), o.input)
}
