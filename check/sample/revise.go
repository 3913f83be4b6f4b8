package sample

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// revise plays a known run again, with one thing in its past changed: a fault or a
// call is put in, or a step is left out. Of the later steps, it takes those that still
// can be. Going on from a world can never do that, yet a backup, or a message that
// was not delivered, matters only much later.
func (p *player) revise(path []local.Move) {
	p.set(&p.archive.start)
	at := p.random.IntN(len(path) + 1)
	p.retracing = true
	p.repeat(path[:at])
	p.retracing = false
	p.doubt()
	rest := path[at:]
	switch {
	case p.chance(K("X", 0)):
		other := p.archive.floors[0].choose(p.random)
		if other != nil {
			rest = other.path[p.random.IntN(len(other.path)+1):]
		}
	case p.chance(K("PHS", 0)):
		p.playPhase()
	case len(rest) > 1 && p.chance(K("MOVE", 0)):
		to := 1 + p.random.IntN(len(rest))
		rest = slices.Concat(rest[1:to], rest[:1], rest[to:])
	case len(rest) > 1 && p.chance(K("NODE", 0)):
		node, n := rest[0].Node, 1+p.random.IntN(6)
		rest = slices.DeleteFunc(slices.Clone(rest), func(m local.Move) bool {
			if m.Node == node {
				n--
			}
			return m.Node == node && n >= 0
		})
	default:
		if node, opening, found := p.opening(); found && p.chance(K("INS", 0.6)) {
			p.take(node, opening)
		} else if len(rest) > 0 {
			rest = rest[1:]
		}
	}
	p.repeat(rest)
}

func (p *player) repeat(path []local.Move) {
	for _, m := range path {
		if !p.going() {
			return
		}
		node := int(m.Node)
		if action, message := p.graph.Input(node, m.Input); action == "" {
			if message, ok := p.likeliest(message); ok {
				p.pending = slices.DeleteFunc(p.pending, func(o local.Output) bool { return o == message })
				p.deliver(message)
			}
			continue
		}
		edges, _ := p.graph.Edges(p.states[node], nil, p.spent)
		if i := slices.IndexFunc(edges, func(e local.Edge) bool { return e.Input == m.Input }); i >= 0 && p.affords(edges[i].Budget) {
			p.take(node, edges[i])
		}
	}
}

// likeliest returns the message if it has been sent, or else the latest of its kind between the same nodes.
func (p *player) likeliest(message local.Output) (local.Output, bool) {
	if slices.Contains(p.sent, message) {
		return message, true
	}
	if K("FUZ", 1) == 0 {
		return 0, false
	}
	want := p.graph.Output(message)
	kind := p.traits.input(want.Message.To, want.Input)
	for _, o := range slices.Backward(p.sent) {
		if info := p.graph.Output(o); info.Message.From == want.Message.From && info.Message.To == want.Message.To && p.traits.input(info.Message.To, info.Input) == kind {
			return o, true
		}
	}
	return 0, false
}
