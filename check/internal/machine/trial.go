package machine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/sets"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// trial runs real handlers for one goroutine. It keeps a single node, which it
// takes to any state by undoing all that it did and repeating the state's path.
type trial struct {
	*Machine
	node check.Node
	// path has led node from the start. If the node is undoable, start and here
	// mark it before and after that.
	path        []local.Input
	start, here snapshot.Mark
	undoable    bool
	calls       int64

	// These only spare the locks of shared tables, and allocations.
	effects map[snapshot.Hash]local.Effect
	kinds   map[string]uint32
	steps   []step
	edges   []Edge
	old     table.Bits
	key     []byte
}

type step struct {
	trigger Trigger
	to      State
	effect  local.Effect
}

func newTrial(m *Machine) *trial {
	return &trial{Machine: m, effects: map[snapshot.Hash]local.Effect{}, kinds: map[string]uint32{}}
}

// try returns the edges from s for the triggers of all that are not in old.
func (t *trial) try(s State, all, old sets.Set) []Edge {
	t.visit(s)
	t.steps = t.steps[:0]
	clear(t.old)
	for trigger := range t.triggers.All(old) {
		t.old.Add(trigger)
	}
	actions := sync.OnceValue(t.node.Actions)
	for trigger := range t.triggers.Outside(all, t.old) {
		if trigger >= FirstMessage {
			t.take(s, trigger, local.Input(trigger-FirstMessage))
			continue
		}
		for _, action := range actions() {
			if budget, ok := t.Graph.Budget(action.Budget); ok && Trigger(budget) == trigger {
				t.take(s, trigger, t.Graph.Action(t.Node, action.Name))
			}
		}
	}
	t.confirm(s)
	t.Machine.calls.Add(t.calls)
	t.calls = 0
	return t.group(s)
}

// visit takes the node to s.
func (t *trial) visit(s State) {
	t.path = t.pathTo(s, t.path[:0])
	if t.undoable && s%256 != 0 { // a share are made anew, in case undoing hides some state
		t.start.Undo()
	} else {
		t.node = t.Graph.System.NewNode(t.Node)
		t.undoable = t.start.Set(t.node)
	}
	t.calls += int64(len(t.path))
	for _, in := range t.path {
		t.Run(t.node, in)
	}
	t.undoable = t.undoable && t.here.Set(t.node)
}

// confirm tests that the handlers are deterministic, and that undoing is true:
// each state is computed anew for its trial, and must still be the same after it.
func (t *trial) confirm(s State) {
	if snapshot.Fingerprint(t.node) != t.states.At(s).hash {
		t.fail(fmt.Errorf("%w: node %s is not in the same state after the same %d steps",
			check.ErrNondeterministic, t.Graph.System.Nodes[t.Node], len(t.path)))
	}
}

// take notes the result of one input in s, where the node is and stays.
func (t *trial) take(s State, trigger Trigger, in local.Input) {
	t.calls++
	effects := t.Run(t.node, in)
	result := step{trigger, s, t.effectOf(&effects, origin{s, in})}
	if !t.undoable || t.here.Touched() {
		if hash := snapshot.Fingerprint(t.node); effects.Panic == nil && hash != t.states.At(s).hash {
			result.to = t.states.Intern(hash, func(_ uint32, next *state) { next.hash, next.origin = hash, origin{s, in} })
		}
		if t.undoable {
			t.here.Undo()
		} else {
			t.visit(s)
		}
	}
	if result.to != s || result.effect != local.NoEffect {
		t.steps = append(t.steps, result)
	}
}

func (t *trial) effectOf(effects *check.Effects, by origin) local.Effect {
	if len(effects.Sent)+len(effects.Events) == 0 && effects.Panic == nil {
		return local.NoEffect
	}
	outside := &check.Effects{Sent: effects.Sent, Events: effects.Events, Panic: effects.Panic}
	hash := snapshot.Fingerprint(outside)
	effect, ok := t.effects[hash]
	if !ok {
		// What was sent may share memory with the node, which undoing will overwrite.
		copied, _ := snapshot.Clone(outside)
		effect = t.Graph.Record(t.Node, *copied)
		t.effects[hash] = effect
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, o := range t.Graph.Outputs(effect) {
			if _, known := t.origins[o]; !known {
				t.origins[o] = by
			}
		}
	}
	return effect
}

// group makes one edge of all the deliveries with the same result.
func (t *trial) group(s State) []Edge {
	order := func(a, b step) int {
		return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.effect, b.effect), cmp.Compare(min(a.trigger, FirstMessage), min(b.trigger, FirstMessage)))
	}
	slices.SortStableFunc(t.steps, order)
	t.edges = t.edges[:0]
	for rest := t.steps; len(rest) > 0; {
		n := 1
		for n < len(rest) && order(rest[0], rest[n]) == 0 {
			n++
		}
		t.edges, rest = append(t.edges, Edge{rest[0].to, t.kindOf(rest[:n], rest[0].to == s)}), rest[n:]
	}
	return t.edges
}

func (t *trial) kindOf(steps []step, stays bool) uint32 {
	t.key = binary.AppendUvarint(t.key[:0], uint64(steps[0].effect))
	for _, s := range steps {
		t.key = binary.AppendUvarint(t.key, uint64(s.trigger)+1)
	}
	if stays {
		t.key = append(t.key, 0)
	}
	id, ok := t.kinds[string(t.key)]
	if !ok {
		id = t.Machine.kinds.Intern(string(t.key), func(_ uint32, k *Kind) {
			k.Effect, k.Stays = steps[0].effect, stays
			for _, s := range steps {
				k.Triggers = append(k.Triggers, s.trigger)
			}
		})
		t.kinds[string(t.key)] = id
	}
	return id
}
