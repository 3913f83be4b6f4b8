package contract

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/machine"
	"github.com/verdict-project/verdict/check/internal/sets"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Breaches explores one node alone, and returns the terms that it needs and the
// contract lacks. It labels each state with the stages in which the node can be
// in it, while the others make any move and send any message that is allowed.
//
// If no node has a breach then, by induction on any run, the run is at a stage
// that has spent no more than it has, that is in the label of each node's state,
// and that allows each message sent. So each of its steps has been tried.
func (c *Contract) Breaches(ctx context.Context, m *machine.Machine) ([]Move, []Send) {
	size := m.States() + 16*c.Stages()
	k := &keeper{Contract: c, outlook: c.outlook(m.Node), node: m, labels: sets.NewStore(size),
		advances: sets.NewCache(size / 8), nexts: sets.NewCache(4 * c.Stages())}
	steps, wanted := sets.NewCache(size), sets.NewCache(size/8)
	var label sets.Column
	flow := m.Flow(func(from machine.State, e machine.Edge) bool {
		before := label.At(from)
		after := steps.Get(uint32(before), e.Kind, func() sets.Set { return k.step(before, m.Kind(e.Kind)) })
		return after != sets.Empty && label.Add(e.To, after, k.labels.Union)
	})
	label.Grow(1)
	label.Add(0, k.labels.Of(k.meanwhile([]uint32{k.place[0]})), nil)
	for grew := true; grew && ctx.Err() == nil; {
		label.Grow(m.States())
		flow.Settle(ctx)
		grew = m.Try(ctx, func(s machine.State) sets.Set {
			if label.At(s) == sets.None {
				return sets.Empty
			}
			return wanted.Get(uint32(label.At(s)), 0, func() sets.Set { return k.triggers(label.At(s)) })
		}, flow.Again)
	}
	return all(&k.moves), all(&k.sends)
}

// keeper holds one node to a contract. Its labels hold the places of stages.
type keeper struct {
	*Contract
	*outlook
	node            *machine.Machine
	labels          *sets.Store
	advances, nexts *sets.Cache
	// moves and sends are the breaches.
	moves table.Index[Move, Move]
	sends table.Index[Send, Send]
}

// triggers returns all that is enabled in any stage of a label.
func (k *keeper) triggers(label sets.Set) sets.Set {
	var triggers table.Bits
	for trigger, places := range k.enables {
		if k.labels.Touches(label, places) {
			triggers.Add(machine.Trigger(trigger))
		}
	}
	return k.node.Triggers(triggers)
}

// step returns the label that a kind of edge gives the state at its end.
func (k *keeper) step(label sets.Set, kind *machine.Kind) sets.Set {
	enabling := make([]table.Bits, 0, 16)
	for _, trigger := range kind.Triggers {
		enabling = append(enabling, k.enables[trigger])
	}
	label = k.labels.Within(label, enabling)
	// A step that changes nothing, such as sending the same leads again, is not charged
	// for. That spares many stages, and only lets more happen.
	if (kind.Stays || kind.Cost() == 0) && !k.leadsAnew(label, kind.Effect) {
		if k.send(label, kind.Effect); kind.Stays {
			return sets.Empty
		}
		return label
	}
	return k.advances.Get(uint32(label), kind.Class(), func() sets.Set {
		var places []uint32
		for from := range k.labels.All(label) {
			// A Set is a number too: here, one more than a place, or 0 for none.
			if next := k.nexts.Get(from, kind.Class(), func() sets.Set { return k.next(k.stageAt[from], kind) }); next != 0 {
				places = append(places, uint32(next-1))
			}
		}
		after := k.labels.Of(k.meanwhile(places))
		k.send(after, kind.Effect)
		return after
	})
}

// leadsAnew reports whether an effect has a lead that some stage of a label lacks.
func (k *keeper) leadsAnew(label sets.Set, effect local.Effect) bool {
	for _, o := range k.Graph.Outputs(effect) {
		if k.Graph.Output(o).Leads {
			for range k.labels.Outside(label, at(k.led, o)) {
				return true
			}
		}
	}
	return false
}

// next returns one more than the place of the stage that a step leads to, or 0 if
// the contract does not let the node go there.
func (k *keeper) next(from Stage, kind *machine.Kind) sets.Set {
	s, leads := k.stages.At(from), slices.Clone(k.stages.At(from).leads)
	for _, o := range k.Graph.Outputs(kind.Effect) {
		if i, found := slices.BinarySearch(leads, o); !found && k.Graph.Output(o).Leads {
			leads = slices.Insert(leads, i, o)
		}
	}
	move := Move{from, k.stage(leads, s.spent+kind.Cost()), k.node.Node}
	if move.To == from || slices.Contains(s.moves, move) {
		return sets.Set(k.place[move.To] + 1)
	}
	note(&k.moves, move)
	for _, o := range k.Graph.Outputs(kind.Effect) {
		if k.Graph.Output(o).Kind == local.Message {
			note(&k.sends, Send{move.To, o})
		}
	}
	return 0
}

// send notes the messages of an effect that some stage of a label does not allow.
func (k *keeper) send(label sets.Set, effect local.Effect) {
	for _, o := range k.Graph.Outputs(effect) {
		if k.Graph.Output(o).Kind == local.Message {
			for place := range k.labels.Outside(label, at(k.allows, o)) {
				note(&k.sends, Send{k.stageAt[place], o})
			}
		}
	}
}

func note[T comparable](index *table.Index[T, T], value T) uint32 {
	return index.Intern(value, func(_ uint32, kept *T) { *kept = value })
}

func all[T comparable](index *table.Index[T, T]) []T {
	values := make([]T, index.Len())
	for i := range values {
		values[i] = *index.At(uint32(i))
	}
	return values
}
