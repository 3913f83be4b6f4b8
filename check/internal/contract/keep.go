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
	k := &keeper{Contract: c, node: m, labels: sets.NewStore(size), afters: sets.NewCache(size)}
	results, wanted := sets.NewCache(size), sets.NewCache(size/4)
	var label sets.Column
	flow := m.Flow(func(from machine.State, e machine.Edge) bool {
		before := label.At(from)
		after := results.Get(uint32(before), e.Kind, func() sets.Set { return k.step(before, e.Kind) })
		return after != sets.Empty && label.Add(e.To, after, k.labels.Union)
	})
	label.Grow(1)
	label.Add(0, k.meanwhile([]Stage{0}), nil)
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

// keeper holds one node to a contract.
type keeper struct {
	*Contract
	node   *machine.Machine
	labels *sets.Store
	afters *sets.Cache
	// moves and sends are the breaches.
	moves table.Index[Move, Move]
	sends table.Index[Send, Send]
}

// triggers returns all that any of the stages enables.
func (k *keeper) triggers(stages sets.Set) sets.Set {
	var inbox table.Bits
	var triggers []machine.Trigger
	for b := range local.Free + 1 {
		if slices.ContainsFunc(k.labels.Members(stages), k.affords(b.One())) {
			triggers = append(triggers, machine.Trigger(b))
		}
	}
	for _, at := range k.labels.Members(stages) {
		inbox.AddAll(k.stages.At(at).inboxes[k.node.Node])
	}
	for in := range inbox.All() {
		triggers = append(triggers, machine.FirstMessage+in)
	}
	return k.node.Triggers(triggers)
}

func (k *keeper) affords(cost local.Spent) func(Stage) bool {
	return func(at Stage) bool { return (k.stages.At(at).spent + cost).Within(k.Graph.Limit) }
}

// enabled returns those of the stages in which an edge can be taken.
func (k *keeper) enabled(stages sets.Set, kind *machine.Kind) sets.Set {
	if kind.Triggers[0] < machine.FirstMessage {
		return k.labels.Where(stages, k.affords(kind.Cost()))
	}
	when := make([]table.Bits, 0, 16)
	for _, trigger := range kind.Triggers {
		when = append(when, k.stagesOf(k.node.Node, local.Input(trigger-machine.FirstMessage)))
	}
	return k.labels.Where(stages, func(at Stage) bool {
		return slices.ContainsFunc(when, func(stages table.Bits) bool { return stages.Has(at) })
	})
}

// step returns the stages that can follow a kind of edge from any of the given ones.
// If it leaves the node as it was, that leaves out the stages that it also leaves so.
func (k *keeper) step(stages sets.Set, id uint32) sets.Set {
	kind := k.node.Kind(id)
	stages = k.enabled(stages, kind)
	messages, leads := k.sentBy(kind)
	if len(leads) == 0 && kind.Cost() == 0 {
		if k.send(k.labels.Members(stages), messages); kind.Stays {
			return sets.Empty
		}
		return stages
	}
	var next []Stage
	for _, from := range k.labels.Members(stages) {
		to := Stage(k.afters.Get(from, id, func() sets.Set { return k.move(from, k.after(from, leads, kind), messages) }))
		if to != 0 && (to-1 != from || !kind.Stays) {
			next = append(next, to-1)
		}
	}
	return k.meanwhile(next)
}

func (k *keeper) sentBy(kind *machine.Kind) (messages, leads []local.Output) {
	for _, o := range k.Graph.Outputs(kind.Effect) {
		if info := k.Graph.Output(o); info.Kind == local.Message {
			if messages = append(messages, o); info.Leads {
				leads = append(leads, o)
			}
		}
	}
	return messages, leads
}

// move returns one more than to, or 0 if the contract does not let the node go there.
func (k *keeper) move(from, to Stage, messages []local.Output) sets.Set {
	k.send([]Stage{to}, messages)
	if move := (Move{from, to, k.node.Node}); to != from && !slices.Contains(k.stages.At(from).moves, move) {
		note(&k.moves, move)
		return 0
	}
	return sets.Set(to + 1)
}

// after returns the stage that a step leads to. One that changes nothing, such
// as sending the same again, is not charged for, which spares many stages.
func (k *keeper) after(from Stage, leads []local.Output, kind *machine.Kind) Stage {
	s := k.stages.At(from)
	leads = slices.Concat(s.leads, leads)
	slices.Sort(leads)
	if leads = slices.Compact(leads); len(leads) == len(s.leads) && (kind.Stays || kind.Cost() == 0) {
		return from
	}
	return k.stage(leads, s.spent+kind.Cost())
}

func (k *keeper) send(stages []Stage, messages []local.Output) {
	for _, message := range messages {
		info := k.Graph.Output(message)
		allowed := k.stagesOf(info.Message.To, info.Input)
		for _, at := range stages {
			if !allowed.Has(at) {
				note(&k.sends, Send{at, message})
			}
		}
	}
}

// meanwhile adds the stages to which the other nodes can move on.
func (k *keeper) meanwhile(stages []Stage) sets.Set {
	seen := table.BitsOf(stages)
	for i := 0; i < len(stages); i++ {
		for _, move := range k.stages.At(stages[i]).moves {
			if move.Node != k.node.Node && !seen.Has(move.To) {
				seen.Add(move.To)
				stages = append(stages, move.To)
			}
		}
	}
	return k.labels.Of(slices.AppendSeq(stages[:0], seen.All()))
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
