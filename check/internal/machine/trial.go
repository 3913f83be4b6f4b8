package machine

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/sets"
	"github.com/verdict-project/verdict/check/internal/table"
)

// trial runs real handlers for one goroutine.
type trial struct {
	*Machine
	stepper *local.Stepper
	path    []local.Input

	// These only spare the locks of shared tables, and allocations.
	effects map[local.Effect]bool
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
	return &trial{Machine: m, stepper: m.Graph.NewStepper(m.Node, true), effects: map[local.Effect]bool{}, kinds: map[string]uint32{}}
}

// try returns the edges from s for the triggers of all that are not in old.
func (t *trial) try(s State, all, old sets.Set) []Edge {
	t.path = t.pathTo(s, t.path[:0])
	t.stepper.Visit(t.path)
	t.stepper.Confirm(t.states.At(s).hash)
	defer t.stepper.Done()
	t.steps = t.steps[:0]
	clear(t.old)
	for trigger := range t.triggers.All(old) {
		t.old.Add(trigger)
	}
	actions := sync.OnceValue(t.stepper.Actions)
	for trigger := range t.triggers.Outside(all, t.old) {
		if trigger >= FirstMessage {
			t.take(s, trigger, local.Input(trigger-FirstMessage))
			continue
		}
		for _, offer := range actions() {
			if Trigger(offer.Budget) == trigger {
				t.take(s, trigger, offer.Input)
			}
		}
	}
	return t.group(s)
}

// take notes the result of one input in s.
func (t *trial) take(s State, trigger Trigger, in local.Input) {
	result := t.stepper.Take(local.Step{From: local.State(t.Node), Input: in})
	to := s
	if result.Touched && result.Hash != t.states.At(s).hash {
		to = t.states.Intern(result.Hash, func(_ uint32, next *state) { next.hash, next.origin = result.Hash, origin{s, in} })
	}
	if result.Effect != local.NoEffect && !t.effects[result.Effect] {
		t.effects[result.Effect] = true
		t.noteOrigin(result.Effect, origin{s, in})
	}
	if to != s || result.Effect != local.NoEffect {
		t.steps = append(t.steps, step{trigger, to, result.Effect})
	}
}

func (m *Machine) noteOrigin(effect local.Effect, by origin) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, o := range m.Graph.Outputs(effect) {
		if _, known := m.origins[o]; !known {
			m.origins[o] = by
		}
	}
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
