package sample

import (
	"math/bits"

	"github.com/verdict-project/verdict/check/internal/local"
)

// doubts has a bit for each lemma that is broken.
type doubts uint16

const maxLemmas = 16

// depth is 0 if all lemmas hold, and greater the nearer a broken one is to the promises.
func (d doubts) depth() int { return bits.Len16(uint16(d)) }

// gists remembers what the system's argument makes of each state and message.
type gists struct {
	graph            *local.Graph
	states, messages lazy[any]
}

func (g *gists) state(s local.State) any {
	return g.states.get(uint32(s), func() any { return g.graph.Describe(s, g.graph.System.Argument.Node) })
}

func (g *gists) message(o local.Output) any {
	return g.messages.get(uint32(o), func() any { return g.graph.System.Argument.Message(g.graph.Output(o).Message) })
}

// doubt holds the present world against the lemmas, and keeps the run's first breach.
func (p *player) doubt() {
	lemmas := p.sys.Argument.Lemmas
	if len(lemmas) == 0 {
		return
	}
	p.nodeGists = p.nodeGists[:0]
	for _, state := range p.states {
		p.nodeGists = append(p.nodeGists, p.gists.state(state))
	}
	for _, o := range p.sent[len(p.sentGists):] {
		p.sentGists = append(p.sentGists, p.gists.message(o))
	}
	p.doubts = 0
	for i, lemma := range lemmas {
		if lemma.Check(p.nodeGists, p.sentGists) == nil {
			continue
		}
		if p.doubts |= 1 << i; p.breach == nil && p.firstBreach == nil {
			p.breach = lemma.Judge(p.nodeGists, p.sentGists)
			p.breach.Steps = append(p.steps(), lemma.Step())
		}
	}
}
