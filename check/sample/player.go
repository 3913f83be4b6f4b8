package sample

import (
	"math/rand/v2"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

const (
	maxSteps = 400
	maxNodes = 64
	// A run that resumes from the archive adds at most resumedPhases.
	resumedPhases = 2
	// A run ends after this many phases with no budget left to spend.
	finalPhases = 3
)

// player plays runs, one after another.
type player struct {
	*search
	world
	source *rand.PCG
	random *rand.Rand
	mood   mood
	phase  phase
	// retracing is set during steps that an earlier run has looked at.
	retracing bool

	result
	tally tally
	// sentGists is for the first of world.sent.
	nodeGists, sentGists []any
	inbox                table.Bits // scratch
}

// result is what came of one run.
type result struct {
	finds             []find
	breach, violation *check.Violation
}

func newPlayer(s *search) *player {
	source := rand.NewPCG(0, 0)
	return &player{search: s, source: source, random: rand.New(source), tally: newTally()}
}

// play plays the nth run of the seed, and returns what it found.
func (p *player) play(n int64) result {
	p.source.Seed(p.seed, mix(uint64(n), 0))
	p.result, p.mood, p.phase.active, p.sentGists = result{}, newMood(p.random), 0, p.sentGists[:0]
	phases := maxSteps
	if from := p.archive.choose(p.random); from != nil && p.chance(0.9) {
		if p.set(from); p.chance(0.4) {
			p.revise(from.path)
		}
		phases = 1 + p.random.IntN(resumedPhases)
	} else {
		p.set(&p.archive.start)
	}
	for idle := 0; phases > 0 && idle < finalPhases && p.going(); phases-- {
		if !p.playPhase() {
			idle++
		}
		p.offer(byNodes, p.sketchNodes())
	}
	if p.violation == nil && len(p.sys.Endings) > 0 {
		p.playEnding()
	}
	p.count()
	return p.result
}

// playEnding repeats the run on real nodes, and lets the faults stop.
func (p *player) playEnding() {
	ending := p.sys.Endings[p.random.IntN(len(p.sys.Endings))]
	p.violation = p.sys.Try(append(p.steps(), ending.Step()))
}

func (p *player) going() bool { return p.violation == nil && len(p.path) < maxSteps }

func (p *player) chance(of float64) bool { return p.random.Float64() < of }

func (p *player) count() {
	p.tally.runs++
	p.tally.mostInFlight = max(p.tally.mostInFlight, len(p.sent))
	for b, name := range p.graph.Budgets {
		if !p.affords(local.Budget(b)) && !p.tally.cut[name] {
			p.tally.cut[name] = true
		}
	}
}

func (p *player) affords(b local.Budget) bool { return (p.spent + b.One()).Within(p.graph.Limit) }

// offer shows the archive the present world, sketched in one way.
func (p *player) offer(way way, sketch uint64) {
	if f, ok := p.archive.consider(situation{shelf{way, p.monitor, p.spent, p.doubts}, sketch}, &p.world, p.random); ok && p.violation == nil {
		p.finds = append(p.finds, f)
	}
}

func (p *player) sketchNodes() (sketch uint64) {
	var kinds [maxNodes]uint64
	for _, o := range p.sent {
		info := p.graph.Output(o)
		kinds[info.Message.From] |= 1 << (p.traits.input(info.Message.To, info.Input) % 64)
	}
	for node, state := range p.states {
		sketch += mix(p.traits.state(state), kinds[node])
	}
	return sketch
}

func (p *player) deliver(message local.Output) {
	info := p.graph.Output(message)
	node := info.Message.To
	clear(p.inbox)
	p.inbox.Add(uint32(info.Input))
	edges, _ := p.graph.Edges(p.states[node], p.inbox, p.graph.Limit)
	if i := slices.IndexFunc(edges, func(e local.Edge) bool { return e.Input == info.Input }); i >= 0 {
		p.take(node, edges[i])
	}
}

func (p *player) take(node int, e local.Edge) {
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
	p.doubt()
	p.offer(byStep, mix(mix(p.traits.input(node, e.Input), p.traits.effect(e.Effect)), uint64(node)))
	p.offer(byEffect, uint64(e.Effect))
}

func (p *player) send(message local.Output) {
	if !slices.Contains(p.sent, message) {
		p.sent = append(p.sent, message)
	}
	if !slices.Contains(p.pending, message) && !p.loses(message, p.mood.drop) {
		p.pending = append(p.pending, message)
	}
}

func (p *player) loses(message local.Output, chance float64) bool {
	lost := p.chance(chance) && p.sys.Network.Lossy()
	if lost && !slices.Contains(p.lost, message) {
		p.lost = append(p.lost, message)
	}
	return lost
}

func (p *player) steps() []check.Step { return p.graph.Steps(p.path) }
