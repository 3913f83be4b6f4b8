// Package local remembers what each node does, so that a handler runs once for
// each local state and input, however many global states they occur in.
//
// It is the harness that the merging search and the verifier share. It knows
// nothing of reductions: all that it records is what real handlers did.
package local

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// State is the number of a state of one node. Node i starts in State(i).
type State uint32

// Input is the number, at one node, of a message to it or of an action.
type Input uint32

// Step is an input in a state.
type Step struct {
	From  State
	Input Input
}

// Edge is the result of a step that does anything at all.
type Edge struct {
	To     State
	Effect Effect
	Input  Input
	// Delivery is set if the input is a message; otherwise it spends from Budget.
	Delivery bool
	Budget   Budget
}

// Graph is the part of a system's local state graphs that has been asked for.
// It is safe for concurrent use.
type Graph struct {
	System *check.System
	// Budgets names the budgets by number, and Limit is what they allow.
	Budgets []string
	Limit   Spent

	states   table.Index[stateKey, state]
	inputs   []table.Index[inputKey, input] // for each node
	outputs  table.Index[snapshot.Hash, OutputInfo]
	effects  table.Index[string, []Output]
	monitors table.Index[snapshot.Hash, monitor]

	calls atomic.Int64
	fail  func(error)
}

type stateKey struct {
	node int
	hash snapshot.Hash
}

type state struct {
	stateKey
	origin Step
	depth  int32
	// kept is the node itself, at some depths; the others are rebuilt from it.
	kept check.Node

	expanding sync.Mutex
	known     atomic.Pointer[moves]
}

// moves is what has been tried in a state. It is replaced, never changed.
type moves struct {
	edges     []Edge
	delivered table.Bits
	// acted has the budgets whose actions were tried, and offered those that have any.
	acted, offered uint16
}

type inputKey struct {
	action  string
	message snapshot.Hash
}

type input struct {
	action  string
	message Output
}

// New returns the graph of a system. It calls fail if the handlers turn out not
// to be deterministic, after which its answers mean nothing.
func New(system *check.System, fail func(error)) (*Graph, error) {
	g := &Graph{System: system, Budgets: slices.Sorted(maps.Keys(system.Budgets)), fail: fail}
	if len(g.Budgets) > MostBudgets {
		return nil, fmt.Errorf("a system can have at most %d budgets", MostBudgets)
	}
	for i, name := range g.Budgets {
		limit := system.Budgets[name]
		if limit < 0 || limit > MostSpent {
			return nil, fmt.Errorf("the budget %q must be from 0 to %d", name, MostSpent)
		}
		g.Limit += Budget(i).One() * Spent(limit)
	}
	g.inputs = make([]table.Index[inputKey, input], len(system.Nodes))
	g.EffectOf(nil)
	for id := range system.Nodes {
		node := system.NewNode(id)
		g.states.Intern(stateKey{id, snapshot.Sum(node)}, func(_ uint32, s *state) {
			s.stateKey = stateKey{id, snapshot.Sum(system.NewNode(id))}
			s.kept = node
		})
	}
	g.startMonitor()
	return g, nil
}

// States returns the number of local states found, and Calls the number of
// steps that real handlers took to find them.
func (g *Graph) States() int64 { return int64(g.states.Len()) }

// Calls is described at States.
func (g *Graph) Calls() int64 { return g.calls.Load() }

// Node returns the node that s is a state of.
func (g *Graph) Node(s State) int { return g.states.At(uint32(s)).node }

// Origin returns the step that first led to s, unless s is a start.
func (g *Graph) Origin(s State) (Step, bool) {
	st := g.states.At(uint32(s))
	return st.origin, st.depth > 0
}

// Compare orders states by their content, which unlike their numbers does not
// depend on who found them first.
func (g *Graph) Compare(a, b State) int {
	return slices.Compare(g.states.At(uint32(a)).hash[:], g.states.At(uint32(b)).hash[:])
}

// Inputs returns the number of inputs that a node is known to have.
func (g *Graph) Inputs(node int) int { return g.inputs[node].Len() }

// Input returns an action's name, or else "" and a message.
func (g *Graph) Input(node int, in Input) (action string, message Output) {
	i := g.inputs[node].At(uint32(in))
	return i.action, i.message
}

// StepOf returns the step of a plain run that gives a node an input.
func (g *Graph) StepOf(node int, in Input) check.Step {
	action, message := g.Input(node, in)
	if action != "" {
		return check.Step{Node: node, Action: action}
	}
	return g.Output(message).Message.Delivery()
}

// Action returns the input for an action.
func (g *Graph) Action(node int, name string) Input {
	return Input(g.inputs[node].Intern(inputKey{action: name}, func(_ uint32, in *input) { in.action = name }))
}

// Edges returns the edges from s for every message in inbox and every action
// that is affordable after spent. It may return others too. Offered has a bit
// for each budget that some action in s would spend.
func (g *Graph) Edges(s State, inbox table.Bits, spent Spent) (edges []Edge, offered uint16) {
	st := g.states.At(uint32(s))
	m := st.known.Load()
	if m == nil || !inbox.Within(m.delivered) || Affordable(m.offered&^m.acted, spent, g.Limit) != 0 {
		m = g.expand(s, inbox, spent)
	}
	return m.edges, m.offered
}

// Affordable returns those of the budgets that have something left after spent.
func Affordable(budgets uint16, spent, limit Spent) uint16 {
	for b := Budget(0); budgets>>b != 0; b++ {
		if !(spent + b.One()).Within(limit) {
			budgets &^= 1 << b
		}
	}
	return budgets
}

// expand tries whatever Edges needs that has not been tried.
func (g *Graph) expand(s State, inbox table.Bits, spent Spent) *moves {
	st := g.states.At(uint32(s))
	st.expanding.Lock()
	defer st.expanding.Unlock()
	old := cmp.Or(st.known.Load(), &moves{offered: 1 << Free})
	wanted := Affordable((1<<(Free+1)-1)&^old.acted, spent, g.Limit)
	if inbox.Within(old.delivered) && wanted&old.offered == 0 {
		return old
	}
	m := &moves{edges: slices.Clip(old.edges), delivered: slices.Clone(old.delivered), acted: old.acted | wanted, offered: old.offered}
	t := g.newTrial(s)
	try := func(edge Edge) {
		if edge.To, edge.Effect = t.take(edge.Input); edge.To != s || edge.Effect != NoEffect {
			m.edges = append(m.edges, edge)
		}
	}
	for in := range inbox.All() {
		if !m.delivered.Has(in) {
			m.delivered.Add(in)
			try(Edge{Input: Input(in), Delivery: true, Budget: Free})
		}
	}
	if wanted&old.offered != 0 {
		for _, action := range t.node.Actions() {
			if budget, ok := g.Budget(action.Budget); ok {
				if m.offered |= 1 << budget; wanted&(1<<budget) != 0 {
					try(Edge{Input: g.Action(st.node, action.Name), Budget: budget})
				}
			}
		}
	}
	t.end()
	m.edges = slices.Clone(m.edges)
	st.known.Store(m)
	return m
}

// Budget returns the number of the budget that an action names, or false if there
// is none to spend from.
func (g *Graph) Budget(name string) (Budget, bool) {
	if name == "" {
		return Free, true
	}
	i, ok := slices.BinarySearch(g.Budgets, name)
	return Budget(i), ok
}
