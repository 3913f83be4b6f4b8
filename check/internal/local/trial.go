package local

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// keepEvery is the distance between the states whose nodes are kept in memory.
const keepEvery = 4

// trial runs real handlers from one state.
type trial struct {
	*Graph
	from State
	// original is a node in that state, which is only read. Spare is another,
	// left over from a step that changed nothing.
	original, spare check.Node
	calls           int64
}

// newTrial rebuilds a state by repeating steps that were taken before, and so
// also tests that they are deterministic. The first states, and a share of the
// rest, are rebuilt from the start as well, which tests that copies are true.
func (g *Graph) newTrial(s State) *trial {
	t := &trial{Graph: g, from: s}
	st := g.states.At(uint32(s))
	if t.original = st.kept; t.original == nil {
		t.original = t.rebuild(s)
	}
	if st.known.Load() == nil && (snapshot.Sum(t.original) != st.hash || (s < 256 || s%256 == 0) && snapshot.Sum(t.replay(s)) != st.hash) {
		g.fail(fmt.Errorf("%w: node %s is not in the same state after the same %d steps",
			check.ErrNondeterministic, g.System.Nodes[st.node], st.depth))
	}
	return t
}

// replay returns a node in state s, without copying any.
func (t *trial) replay(s State) check.Node {
	st := t.states.At(uint32(s))
	if st.depth == 0 {
		return t.System.NewNode(st.node)
	}
	node := t.replay(st.origin.From)
	t.run(node, st.node, st.origin.Input)
	return node
}

// rebuild returns a node in state s that shares nothing with any other.
func (t *trial) rebuild(s State) check.Node {
	st := t.states.At(uint32(s))
	if st.kept != nil {
		if node, ok := snapshot.Clone(st.kept); ok {
			return node
		}
		return t.replay(s)
	}
	node := t.rebuild(st.origin.From)
	t.run(node, st.node, st.origin.Input)
	return node
}

func (t *trial) run(node check.Node, id int, in Input) check.Effects {
	t.calls++
	action, message := t.Input(id, in)
	if action != "" {
		return check.Act(node, id, action)
	}
	return check.Deliver(node, t.Output(message).Message)
}

// take returns the result of one input.
func (t *trial) take(in Input) (State, Effect) {
	from := t.states.At(uint32(t.from))
	node, copied := t.spare, true
	if node == nil {
		node, copied = snapshot.Clone(t.original)
	}
	if t.spare = nil; !copied {
		node = t.rebuild(t.from)
	}
	step := Step{t.from, in}
	effects := t.run(node, from.node, in)
	effect := t.record(step, effects)
	if effects.Panic != nil {
		return t.from, effect
	}
	key := stateKey{from.node, snapshot.Sum(node)}
	if key == from.stateKey {
		t.spare = node
		return t.from, effect
	}
	return State(t.states.Intern(key, func(_ uint32, s *state) {
		s.stateKey, s.origin, s.depth = key, step, from.depth+1
		if s.depth%keepEvery == 0 {
			s.kept = node
		}
	})), effect
}

// Take returns the state that a step leads to, or false if the step is an action
// that is not on offer.
func (g *Graph) Take(step Step) (State, bool) {
	t := g.newTrial(step.From)
	action, _ := g.Input(g.Node(step.From), step.Input)
	if action != "" && !slices.ContainsFunc(t.original.Actions(), func(a check.Action) bool { return a.Name == action }) {
		return 0, false
	}
	to, _ := t.take(step.Input)
	g.calls.Add(t.calls)
	return to, true
}
