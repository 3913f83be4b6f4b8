package sample

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// revise plays a known run again with one thing in its past changed: a phase or a
// single fault is put in, or a step is left out. Going on from a world can never do
// that, yet a backup, or a message that did not arrive, matters only much later.
func (p *player) revise(path []local.Move) {
	at := p.random.IntN(len(path) + 1)
	p.set(&p.archive.start)
	p.retracing = true
	p.repeat(path[:at])
	p.retracing = false
	p.doubt()
	if p.chance(0.3) {
		p.playPhase()
	} else if node, opening, found := p.opening(); found && p.chance(0.6) {
		p.take(node, opening)
	} else {
		at = min(at+1, len(path))
	}
	p.repeat(path[at:])
}

// repeat takes those of the steps that are still possible.
func (p *player) repeat(path []local.Move) {
	for _, m := range path {
		if !p.going() {
			return
		}
		node := int(m.Node)
		if action, message := p.graph.Input(node, m.Input); action != "" {
			p.act(node, m.Input)
		} else if slices.Contains(p.sent, message) {
			p.pending = slices.DeleteFunc(p.pending, func(o local.Output) bool { return o == message })
			p.deliver(message)
		}
	}
}

func (p *player) act(node int, action local.Input) {
	edges, _ := p.graph.Edges(p.states[node], nil, p.spent)
	if i := slices.IndexFunc(edges, func(e local.Edge) bool { return e.Input == action }); i >= 0 && p.affords(edges[i].Budget) {
		p.take(node, edges[i])
	}
}
