package sample

import (
	"math/rand/v2"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// mood is the chances that hold for one run. Drawing them anew for each run
// finds more than any one setting does.
type mood struct {
	// For each step:
	interrupt float64 // the phase ends early
	duplicate float64 // an old message arrives again
	drop      float64 // a message is lost as it is sent
	// For each phase:
	stall float64 // a kind of action does not happen at a node
	block float64 // a kind of message is held back
	lose  float64 // a message that is still on its way is lost
	late  float64 // one more old message turns up
	// For the run:
	rare float64 // a kind of free action happens only as a phase begins, as a fault does
	salt uint64
	// tidy nodes finish their own work before they take a message.
	tidy bool
}

func newMood(random *rand.Rand) mood {
	// Each trouble is absent from most runs, or a long exchange would never end.
	upTo := func(most float64) float64 {
		if random.Float64() > 0.35 {
			return 0
		}
		return most * random.Float64()
	}
	return mood{
		interrupt: upTo(0.15), duplicate: upTo(0.1), drop: upTo(0.3),
		stall: upTo(0.3), block: upTo(0.4), lose: upTo(1), late: upTo(0.8),
		rare: upTo(0.6), salt: random.Uint64(), tidy: random.IntN(5) > 0,
	}
}

// phase is a stretch of a run in which only some of the nodes are active, and
// only messages between those arrive.
type phase struct {
	active uint64 // a bit for each node
	salt   uint64
	// repeated holds the actions taken that change nothing, and so stay on offer.
	repeated []local.Effect
}

// playPhase begins with a fault or a call, and goes on until the active nodes
// have nothing more to do. It reports false if no budget was left to spend.
func (p *player) playPhase() bool {
	p.phase.salt, p.phase.repeated = p.random.Uint64(), p.phase.repeated[:0]
	p.pending = slices.DeleteFunc(p.pending, func(m local.Output) bool { return p.loses(m, p.mood.lose) })
	for len(p.sent) > 0 && p.chance(p.mood.late) {
		p.pending = append(p.pending, p.sent[p.random.IntN(len(p.sent))])
	}
	node, opening, found := p.opening()
	switch {
	case found && p.chance(0.6):
		p.take(node, opening)
		p.partition(node)
	case len(p.pending) > 0 && p.chance(0.5):
		m := p.graph.Output(p.pending[p.random.IntN(len(p.pending))]).Message
		p.phase.active = 1<<m.From | 1<<m.To
	default:
		p.partition(p.random.IntN(len(p.states)))
	}
	for p.going() && !p.chance(p.mood.interrupt) && p.step() {
	}
	return found
}

// partition chooses the active nodes, including the given one. Bare majorities
// are favoured, since those are what quorums must get right.
func (p *player) partition(node int) {
	n := len(p.states)
	size := n/2 + 1
	switch {
	case p.phase.active != 0 && p.chance(0.2):
		p.phase.active |= 1 << node
		return
	case n > 1 && p.chance(0.6):
		size = 2 + p.random.IntN(n-1)
	}
	for p.phase.active = 1 << node; size > 1; {
		if other := uint64(1) << p.random.IntN(n); p.phase.active&other == 0 {
			p.phase.active, size = p.phase.active|other, size-1
		}
	}
}

// lottery picks the candidate with the highest draw. Draws come from hashes of
// content, so the order in which candidates are listed does not matter.
type lottery struct {
	best uint64
	node int
	edge local.Edge
}

func (l *lottery) enter(draw uint64, node int, e local.Edge) {
	if draw > l.best {
		*l = lottery{draw, node, e}
	}
}

// opening picks a budget, then a node, then one of its actions. Half the time it
// prefers the node that moved last, whose work is the likeliest to be half done.
func (p *player) opening() (int, local.Edge, bool) {
	salt, recent := p.random.Uint64(), len(p.path) > 0 && p.chance(0.5)
	var where lottery
	for node, state := range p.states {
		edges, offered := p.graph.Edges(state, nil, p.graph.Limit)
		rare := slices.ContainsFunc(edges, func(e local.Edge) bool { return isFree(e) && p.isRare(node, e) })
		for b := range local.Free + 1 {
			if b == local.Free && !rare || offered&(1<<b) == 0 || !p.affords(b) {
				continue
			}
			draw := mix(salt, uint64(b))<<32 | mix(salt, uint64(node)<<8)>>33
			if recent && int(p.path[len(p.path)-1].Node) == node {
				draw |= 1 << 31
			}
			where.enter(draw, node, local.Edge{Budget: b})
		}
	}
	var what lottery
	if node, budget := where.node, where.edge.Budget; where.best != 0 {
		edges, _ := p.graph.Edges(p.states[node], nil, p.graph.Limit-budget.One())
		for _, e := range edges {
			if !e.Delivery && e.Budget == budget && (budget != local.Free || p.isRare(node, e)) {
				what.enter(mix(salt, p.traits.input(node, e.Input)), node, e)
			}
		}
	}
	return what.node, what.edge, what.best != 0
}

func isFree(e local.Edge) bool { return !e.Delivery && e.Budget == local.Free }

func (p *player) isRare(node int, e local.Edge) bool {
	return e.To != p.states[node] && drawn(p.mood.rare, p.mood.salt, p.traits.input(node, e.Input))
}

// step takes a free action or delivers a message, and reports false if there is neither.
func (p *player) step() bool {
	if len(p.sent) > 0 && p.chance(p.mood.duplicate) {
		recently := p.random.IntN(1 + p.random.IntN(len(p.sent)))
		p.deliver(p.sent[len(p.sent)-1-recently])
		return true
	}
	salt := p.random.Uint64()
	action := p.nextAction(salt)
	arrival, best := -1, action.best
	for i, o := range p.pending {
		info := p.graph.Output(o)
		ends := uint64(1)<<info.Message.From | 1<<info.Message.To
		if draw := mix(salt, uint64(i)) >> 1; draw > best && p.phase.active&ends == ends &&
			!drawn(p.mood.block, p.phase.salt, p.traits.input(info.Message.To, info.Input)) {
			arrival, best = i, draw
		}
	}
	switch {
	case arrival >= 0:
		arrival = p.graph.Next(p.pending, arrival)
		message := p.pending[arrival]
		p.pending = slices.Delete(p.pending, arrival, arrival+1)
		p.deliver(message)
	case best != 0:
		if action.edge.To == p.states[action.node] {
			p.phase.repeated = append(p.phase.repeated, action.edge.Effect)
		}
		p.take(action.node, action.edge)
	}
	return best != 0
}

// nextAction draws among the free actions. Its draw is of 63 bits, as those of
// messages are, except in a tidy run: there, work that changes a node beats
// every message, and an action that only sends again loses to them all.
func (p *player) nextAction(salt uint64) (next lottery) {
	for node, state := range p.states {
		if p.phase.active&(1<<node) == 0 {
			continue
		}
		edges, _ := p.graph.Edges(state, nil, p.graph.Limit)
		for _, e := range edges {
			if !isFree(e) {
				continue
			}
			name := p.traits.input(node, e.Input) + uint64(node)
			repeats := e.To == state
			if p.isRare(node, e) || drawn(p.mood.stall, p.phase.salt, name) ||
				repeats && slices.Contains(p.phase.repeated, e.Effect) {
				continue
			}
			draw := mix(salt, name) >> 1
			if p.mood.tidy && repeats {
				draw = draw>>32 + 1
			} else if p.mood.tidy {
				draw |= 1 << 63
			}
			next.enter(draw, node, e)
		}
	}
	return next
}
