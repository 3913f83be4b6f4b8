package search

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// A random run is a series of phases, each with a fault or a call and its own partition.

const (
	maxSteps = 400
	// A run that resumes from the corpus adds at most resumedPhases.
	resumedPhases = 2
	// A run ends after this many phases with no budget left to spend.
	finalPhases = 3
)

// runner plays runs, one after another.
type runner struct {
	*sampler
	runState
	source *rand.PCG
	random *rand.Rand
	rates  faultRates
	phase  phase
	// retracing is set while the steps of an earlier run are replayed, which need not be offered to the corpus
	// again.
	retracing bool

	runResult
	tally runTotals
	// These are the arguments of the lemmas. sentAbstracts is extended lazily, so it covers a prefix of
	// runState.sent.
	nodeAbstracts, sentAbstracts []any
	sentHash                     uint64
	inbox                        local.Bits // scratch
}

// runResult is what came of one run.
type runResult struct {
	candidates        []candidate
	breach, violation *check.Violation
}

func newRunner(s *sampler) *runner {
	source := rand.NewPCG(0, 0)
	return &runner{sampler: s, source: source, random: rand.New(source), tally: newRunTotals()}
}

// play plays the nth run of the seed, and returns what it found.
func (p *runner) play(n int64) runResult {
	p.source.Seed(p.seed, mix(uint64(n), 0))
	p.runResult, p.rates, p.phase.active = runResult{}, newFaultRates(p.random), 0
	p.sentAbstracts, p.sentHash = p.sentAbstracts[:0], 0
	phases := maxSteps
	if from := p.corpus.choose(p.random); from != nil && p.chance(0.9) {
		if p.set(from); p.chance(0.4) {
			p.mutate(from.path)
		}
		phases = 1 + p.random.IntN(resumedPhases)
	} else {
		p.set(&p.corpus.start)
	}
	for idle := 0; phases > 0 && idle < finalPhases && p.going(); phases-- {
		if !p.playPhase() {
			idle++
		}
		p.offer(byNodes, p.nodesFeature())
	}
	if p.violation == nil && len(p.sys.Endings) > 0 {
		p.playEnding()
	}
	p.count()
	return p.runResult
}

// playEnding repeats the run on real nodes, and lets the faults stop.
func (p *runner) playEnding() {
	ending := p.sys.Endings[p.random.IntN(len(p.sys.Endings))]
	p.violation = p.sys.Try(append(p.steps(), ending.Step()))
}

func (p *runner) going() bool { return p.violation == nil && len(p.path) < maxSteps }

func (p *runner) chance(of float64) bool { return p.random.Float64() < of }

func (p *runner) count() {
	p.tally.runs++
	p.tally.mostInFlight = max(p.tally.mostInFlight, len(p.sent))
	for b, name := range p.graph.Budgets {
		if !p.affords(local.Budget(b)) && !p.tally.cut[name] {
			p.tally.cut[name] = true
		}
	}
}

func (p *runner) affords(b local.Budget) bool { return (p.spent + b.One()).Within(p.graph.Limit) }

// offer shows the corpus the present state, with one of its features.
func (p *runner) offer(kind featureKind, hash uint64) {
	if f, ok := p.corpus.consider(feature{bucket{kind, p.monitor, p.spent, p.broken}, hash}, &p.runState, p.random); ok && p.violation == nil {
		p.candidates = append(p.candidates, f)
	}
}

func (p *runner) nodesFeature() (hash uint64) {
	var kinds [maxNodes]uint64
	for _, o := range p.sent {
		info := p.graph.Output(o)
		kinds[info.Message.From] |= 1 << (p.signatures.input(info.Message.To, info.Input) % 64)
	}
	for node, state := range p.states {
		hash += mix(p.signatures.state(state), kinds[node])
	}
	return hash
}

func (p *runner) deliver(message local.Output) {
	info := p.graph.Output(message)
	node := info.Message.To
	clear(p.inbox)
	p.inbox.Add(uint32(info.Input))
	edges, _ := p.graph.Edges(p.states[node], p.inbox, p.graph.Limit)
	if i := slices.IndexFunc(edges, func(e local.Edge) bool { return e.Input == info.Input }); i >= 0 {
		p.take(node, edges[i])
	}
}

func (p *runner) take(node int, e local.Edge) {
	p.path = append(p.path, local.Move{Node: int32(node), Input: e.Input})
	p.states[node], p.spent = e.To, p.spent+e.Budget.One()
	for _, o := range p.graph.Outputs(e.Effect) {
		switch info := p.graph.Output(o); info.Kind {
		case local.Message:
			p.send(o)
		case local.Goal:
			p.tally.reached[info.Goal] = true
		default:
			var broken *check.Violation
			if p.monitor, broken = p.graph.Judge(p.monitor, o); broken != nil {
				p.violation = broken.After(p.steps())
				return
			}
		}
	}
	if p.retracing {
		return
	}
	p.checkLemmas()
	p.offer(byStep, mix(mix(p.signatures.input(node, e.Input), p.signatures.effect(e.Effect)), uint64(node)))
	p.offer(byEffect, uint64(e.Effect))
}

func (p *runner) send(message local.Output) {
	if !slices.Contains(p.sent, message) {
		p.sent = append(p.sent, message)
	}
	if !slices.Contains(p.pending, message) && !p.loses(message, p.rates.drop) {
		p.pending = append(p.pending, message)
	}
}

func (p *runner) loses(message local.Output, chance float64) bool {
	lost := p.chance(chance) && p.sys.Network.Lossy()
	if lost && !slices.Contains(p.lost, message) {
		p.lost = append(p.lost, message)
	}
	return lost
}

func (p *runner) steps() []check.Step { return p.graph.Steps(p.path) }

// faultRates is the chances that hold for one run. Drawing them anew for each run (swarm
// testing) finds more than any one setting does.
type faultRates struct {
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
	// If tidy is set, nodes take their own free actions before they receive a message.
	tidy bool
}

func newFaultRates(random *rand.Rand) faultRates {
	// Each trouble is absent from most runs, or a long exchange would never end.
	upTo := func(most float64) float64 {
		if random.Float64() > 0.35 {
			return 0
		}
		return most * random.Float64()
	}
	return faultRates{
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
func (p *runner) playPhase() bool {
	p.phase.salt, p.phase.repeated = p.random.Uint64(), p.phase.repeated[:0]
	p.pending = slices.DeleteFunc(p.pending, func(m local.Output) bool { return p.loses(m, p.rates.lose) })
	for len(p.sent) > 0 && p.chance(p.rates.late) {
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
	for p.going() && !p.chance(p.rates.interrupt) && p.step() {
	}
	return found
}

// partition chooses the active nodes, including the given one. Bare majorities
// are favoured, since those are what quorums must get right.
func (p *runner) partition(node int) {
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

// opening picks the action that begins a phase: first a budget, then a node, then one of its actions. Half the
// time it prefers the node that moved last, whose work is the likeliest to be half done.
func (p *runner) opening() (int, local.Edge, bool) {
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
				what.enter(mix(salt, p.signatures.input(node, e.Input)), node, e)
			}
		}
	}
	return what.node, what.edge, what.best != 0
}

func isFree(e local.Edge) bool { return !e.Delivery && e.Budget == local.Free }

func (p *runner) isRare(node int, e local.Edge) bool {
	return e.To != p.states[node] && drawn(p.rates.rare, p.rates.salt, p.signatures.input(node, e.Input))
}

// step takes a free action or delivers a message, and reports false if there is neither.
func (p *runner) step() bool {
	if len(p.sent) > 0 && p.chance(p.rates.duplicate) {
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
			!drawn(p.rates.block, p.phase.salt, p.signatures.input(info.Message.To, info.Input)) {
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

// nextAction draws one of the free actions, which then competes with the draws of the pending messages. All
// draws have 63 bits, except in a tidy run. There an action that changes its node beats every message, and one
// that only resends loses to all.
func (p *runner) nextAction(salt uint64) (next lottery) {
	for node, state := range p.states {
		if p.phase.active&(1<<node) == 0 {
			continue
		}
		edges, _ := p.graph.Edges(state, nil, p.graph.Limit)
		for _, e := range edges {
			if !isFree(e) {
				continue
			}
			name := p.signatures.input(node, e.Input) + uint64(node)
			repeats := e.To == state
			if p.isRare(node, e) || drawn(p.rates.stall, p.phase.salt, name) ||
				repeats && slices.Contains(p.phase.repeated, e.Effect) {
				continue
			}
			draw := mix(salt, name) >> 1
			if p.rates.tidy && repeats {
				draw = draw>>32 + 1
			} else if p.rates.tidy {
				draw |= 1 << 63
			}
			next.enter(draw, node, e)
		}
	}
	return next
}

// mutate plays a known run again with one thing in its past changed: a phase or a
// single fault is put in, or a step is left out. Going on from a state can never do
// that, yet a backup, or a message that did not arrive, matters only much later.
func (p *runner) mutate(path []local.Move) {
	at := p.random.IntN(len(path) + 1)
	p.set(&p.corpus.start)
	p.retracing = true
	p.repeat(path[:at])
	p.retracing = false
	p.checkLemmas()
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
func (p *runner) repeat(path []local.Move) {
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

func (p *runner) act(node int, action local.Input) {
	edges, _ := p.graph.Edges(p.states[node], nil, p.spent)
	if i := slices.IndexFunc(edges, func(e local.Edge) bool { return e.Input == action }); i >= 0 && p.affords(edges[i].Budget) {
		p.take(node, edges[i])
	}
}

// lemmaSet has a bit for each lemma that is broken.
type lemmaSet uint16

const maxLemmas = 16

// depth is 0 if all lemmas hold, and greater the nearer a broken one is to the promises.
func (d lemmaSet) depth() int { return bits.Len16(uint16(d)) }

// abstractions remembers what the system's argument makes of each state and message, and what its lemmas make of those.
type abstractions struct {
	graph            *local.Graph
	states, messages lazy[abstract]
	// verdicts caches the lemmas that recent states of the system broke. An entry is the hash of
	// their arguments, with a lemmaSet in place of its low bits, which are the entry's index.
	verdicts [1 << maxLemmas]atomic.Uint64
}

// abstract is one argument of the lemmas.
type abstract struct {
	value any
	hash  uint64
}

func abstractOf(value any) abstract {
	sum := snapshot.Sum(value)
	return abstract{value, binary.LittleEndian.Uint64(sum[:])}
}

func (g *abstractions) state(s local.State) abstract {
	return g.states.get(uint32(s), func() abstract { return abstractOf(g.graph.Describe(s, g.graph.System.Argument.Node)) })
}

func (g *abstractions) message(o local.Output) abstract {
	return g.messages.get(uint32(o), func() abstract { return abstractOf(g.graph.System.Argument.Message(g.graph.Output(o).Message)) })
}

// checkLemmas holds the present state against the lemmas, and keeps the run's first breach.
func (p *runner) checkLemmas() {
	lemmas := p.sys.Argument.Lemmas
	if len(lemmas) == 0 {
		return
	}
	for _, o := range p.sent[len(p.sentAbstracts):] {
		a := p.abstractions.message(o)
		p.sentAbstracts, p.sentHash = append(p.sentAbstracts, a.value), mix(p.sentHash, a.hash)
	}
	hash := p.sentHash
	p.nodeAbstracts = p.nodeAbstracts[:0]
	for _, state := range p.states {
		a := p.abstractions.state(state)
		p.nodeAbstracts, hash = append(p.nodeAbstracts, a.value), mix(hash, a.hash)
	}
	verdict := &p.abstractions.verdicts[lemmaSet(hash)]
	if cached := verdict.Load(); cached>>maxLemmas == hash>>maxLemmas {
		p.broken = lemmaSet(cached)
	} else {
		p.broken = 0
		for i, lemma := range lemmas {
			if lemma.Check(p.nodeAbstracts, p.sentAbstracts) != nil {
				p.broken |= 1 << i
			}
		}
		verdict.Store(hash>>maxLemmas<<maxLemmas | uint64(p.broken))
	}
	if p.broken != 0 && p.breach == nil && p.firstBreach == nil {
		first := lemmas[bits.TrailingZeros16(uint16(p.broken))]
		if breach := first.Judge(p.nodeAbstracts, p.sentAbstracts); breach != nil {
			p.breach = breach.After(append(p.steps(), first.Step()))
		}
	}
}
