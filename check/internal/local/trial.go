package local

import (
	"fmt"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// keepEvery is the distance between the states whose nodes are kept in memory.
const keepEvery = 4

// trial runs real handlers from one state.
type trial struct {
	*Graph
	from State
	// node is in that state between steps. If it is undoable, mark takes it back there.
	node     check.Node
	mark     snapshot.Mark
	undoable bool
	calls    int64
}

var trials = sync.Pool{New: func() any { return new(trial) }}

// newTrial rebuilds a state by repeating steps that were taken before.
func (g *Graph) newTrial(s State) *trial {
	t := trials.Get().(*trial)
	t.Graph, t.from, t.calls = g, s, 0
	t.node = t.rebuild(s)
	t.undoable = t.mark.Set(t.node)
	return t
}

// end tests, in a state's first trial, that the steps that led there are deterministic
// and that undoing is true. The first states, and a share of the rest, are rebuilt
// from the start as well, which tests that copies are true.
func (t *trial) end() {
	s, st := t.from, t.states.At(uint32(t.from))
	if st.known.Load() == nil && (snapshot.Sum(t.node) != st.hash || (s < 256 || s%256 == 0) && snapshot.Sum(t.replay(s)) != st.hash) {
		t.fail(fmt.Errorf("%w: node %s is not in the same state after the same %d steps",
			check.ErrNondeterministic, t.System.Nodes[st.node], st.depth))
	}
	t.Graph.calls.Add(t.calls)
	t.Graph = nil
	trials.Put(t)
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
	from, step := t.states.At(uint32(t.from)), Step{t.from, in}
	effects := t.run(t.node, from.node, in)
	effect := t.record(step, effects)
	if t.undoable && !t.mark.Touched() {
		return t.from, effect
	}
	if effects.Panic != nil {
		t.restore()
		return t.from, effect
	}
	key := stateKey{from.node, snapshot.Sum(t.node)}
	if t.undoable || key != from.stateKey { // a node that cannot be undone is dear to rebuild
		defer t.restore()
	}
	return State(t.states.Intern(key, func(_ uint32, s *state) {
		s.stateKey, s.origin, s.depth = key, step, from.depth+1
		if s.depth%keepEvery == 0 {
			if kept, ok := snapshot.Clone(t.node); ok {
				s.kept = kept
			}
		}
	})), effect
}

func (t *trial) restore() {
	if t.undoable {
		t.mark.Undo()
	} else {
		t.node = t.rebuild(t.from)
	}
}

// Take returns the state that a step leads to, or false if the step is an action
// that is not on offer.
func (g *Graph) Take(step Step) (State, bool) {
	t := g.newTrial(step.From)
	defer t.end()
	action, _ := g.Input(g.Node(step.From), step.Input)
	if action != "" && !slices.ContainsFunc(t.node.Actions(), func(a check.Action) bool { return a.Name == action }) {
		return 0, false
	}
	to, _ := t.take(step.Input)
	return to, true
}
