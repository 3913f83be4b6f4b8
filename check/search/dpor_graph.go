package search

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// dporGraph is what the handlers did with each input, in the form that macro-steps need: with
// sets of messages across all nodes, and a hash of the content of everything.
type dporGraph struct {
	*local.Graph
	states local.Index[local.State, dporState]
	events local.Index[local.Output, dporEvent]
}

// dporState is a state of one node.
type dporState struct {
	id   local.State
	node int
	hash setHash

	learning sync.Mutex
	known    atomic.Pointer[reactions]
}

// reactions lists a state's actions, and its response to the messages tried so
// far. A message that does nothing has no edge.
type reactions struct {
	tried messageSet
	edges []*dporEdge
}

// dporEdge is one step of one node.
type dporEdge struct {
	local.Edge
	// message is what is delivered, if Delivery is set.
	message uint32

	to    *dporState // nil after a panic
	sent  messageSet
	event *dporEvent
	goals []string
	panic *check.Violation
}

// dporEvent is all that one step showed the monitor.
type dporEvent struct {
	output local.Output
	hash   setHash
}

// messageSet is a set of messages, by their number as outputs. It is never changed once made,
// so searches share it freely.
type messageSet = local.Bits

// cost holds a count for each budget.
type cost = local.Spent

func (g *dporGraph) message(id uint32) *local.OutputInfo { return g.Output(local.Output(id)) }

func (g *dporGraph) state(id local.State) *dporState {
	return g.states.At(g.states.Intern(id, func(_ uint32, s *dporState) {
		s.id, s.node = id, g.Node(id)
		s.hash = setHashOf(g.Hash(id)).then(setHash{uint64(s.node)})
	}))
}

func (g *dporGraph) start(node int) *dporState { return g.state(local.State(node)) }

// edges returns the steps from s, among them those for every message in inbox.
func (g *dporGraph) edges(s *dporState, inbox messageSet) []*dporEdge {
	if known := s.known.Load(); known != nil && inbox.Within(known.tried) {
		return known.edges
	}
	s.learning.Lock()
	defer s.learning.Unlock()
	var next reactions
	if known := s.known.Load(); known != nil {
		next = reactions{known.tried, slices.Clip(known.edges)}
	}
	var inputs local.Bits
	for id := range inbox.All() {
		inputs.Add(uint32(g.message(id).Input))
	}
	edges, _ := g.Edges(s.id, inputs, 0) // which only ever grow at their end
	for _, e := range edges[len(next.edges):] {
		next.edges = append(next.edges, g.newEdge(s.node, e))
	}
	next.tried = next.tried.Union(inbox)
	s.known.Store(&next)
	return next.edges
}

func (g *dporGraph) newEdge(node int, step local.Edge) *dporEdge {
	_, message := g.Input(node, step.Input)
	e := &dporEdge{Edge: step, message: uint32(message), to: g.state(step.To)}
	for _, o := range g.Outputs(step.Effect) {
		switch info := g.Output(o); {
		case info.Kind == local.Message:
			e.sent = e.sent.With(uint32(o))
		case info.Kind == local.Events && g.System.NewMonitor != nil:
			e.event = g.events.At(g.events.Intern(o, func(_ uint32, e *dporEvent) { *e = dporEvent{o, setHashOf(info.Hash)} }))
		case info.Kind == local.Goal && info.Mark == "":
			e.goals = append(e.goals, info.Goal)
		case info.Kind == local.Panic:
			e.to, e.panic = nil, info.Panic
		}
	}
	return e
}

func (e *dporEdge) enabled(inbox messageSet) bool { return !e.Delivery || inbox.Has(e.message) }

// judgement is a state of the monitor.
type judgement struct {
	monitor local.Monitor
	broken  bool
}

// judge returns the state in which e, which may be nil, leaves the monitor.
func (g *dporGraph) judge(j judgement, e *dporEvent) judgement {
	if e == nil || j.broken {
		return j
	}
	next, violation := g.Judge(j.monitor, e.output)
	return judgement{next, violation != nil}
}

// commute reports whether, from j, the order of a and b makes no difference.
// The order in real time is thus kept exactly where the monitor cares about it.
func (g *dporGraph) commute(j judgement, a, b *dporEvent) bool {
	ab, ba := g.judge(g.judge(j, a), b), g.judge(g.judge(j, b), a)
	return ab == ba && !ab.broken
}

// setHash identifies a value by its content, in 128 bits. That of a set is the sum
// of its members', so it does not depend on the order in which they were met.
type setHash [2]uint64

func setHashOf(sum snapshot.Hash) setHash {
	return setHash{binary.LittleEndian.Uint64(sum[:8]), binary.LittleEndian.Uint64(sum[8:])}
}

func (h setHash) plus(other setHash) setHash { return setHash{h[0] + other[0], h[1] + other[1]} }

// then returns the hash of the ordered pair of h and next.
func (h setHash) then(next setHash) setHash {
	a := scramble(scramble(h[0]+0x9e3779b97f4a7c15) + next[0])
	b := scramble(scramble(h[1]+0xd1b54a32d192ed03) + next[1] + a)
	return setHash{a + b, b}
}

// scramble is the bijection that ends SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// deepestProbe is where a probe gives up on a run that may never end.
const deepestProbe = 1000

// EstimateUnreduced estimates the number of runs that a search with no reduction
// would make, counting only steps that change a node or send something new.
//
// It is Knuth's estimate: the mean, over random runs, of the product of the
// number of choices at each step. That is unbiased, but a few rare runs carry
// most of the weight, so it usually comes out low.
func EstimateUnreduced(ctx context.Context, sys *check.System, probes int) (float64, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s, err := newDPOR(sys, Options{}, fail)
	if err != nil {
		return 0, err
	}
	random := rand.New(rand.NewPCG(1, 1))
	sum, done := 0.0, 0
	for ; done < probes && (done == 0 || ctx.Err() == nil); done++ {
		sum += s.probe(random)
	}
	if cause := context.Cause(ctx); errors.Is(cause, check.ErrInvalid) {
		return 0, cause
	}
	return min(sum/float64(done), math.MaxFloat64), nil
}

func (s *dpor) probe(random *rand.Rand) float64 {
	var states []*dporState
	for id := range s.sys.Nodes {
		states = append(states, s.graph.start(id))
	}
	var sent messageSet
	var spent cost
	runs := 1.0
	for range deepestProbe {
		var steps []*dporEdge
		for id, at := range states {
			inbox := s.graph.addressedTo(id, sent)
			for _, e := range s.graph.edges(at, inbox) {
				changes := e.to != nil && (e.to != at || !e.sent.Within(sent))
				if changes && e.enabled(inbox) && (spent + e.Budget.One()).Within(s.limit) {
					steps = append(steps, e)
				}
			}
		}
		if len(steps) == 0 {
			break
		}
		e := steps[random.IntN(len(steps))]
		states[e.to.node], sent, spent = e.to, sent.Union(e.sent), spent+e.Budget.One()
		runs *= float64(len(steps))
	}
	return runs
}
