package dpor

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// graph is what the handlers did with each input, in the form that bursts need: with
// sets of messages across all nodes, and a hash of the content of everything.
type graph struct {
	*local.Graph
	states table.Index[local.State, state]
	events table.Index[local.Output, event]
}

// state is a state of one node.
type state struct {
	id   local.State
	node int
	hash hash

	learning sync.Mutex
	known    atomic.Pointer[reactions]
}

// reactions lists a state's actions, and its response to the messages tried so
// far. A message that does nothing has no edge.
type reactions struct {
	tried set
	edges []*edge
}

// edge is one step of one node.
type edge struct {
	local.Edge
	// message is what is delivered, if Delivery is set.
	message uint32

	to    *state // nil after a panic
	sent  set
	event *event
	goals []string
	panic *check.Violation
}

// event is all that one step showed the monitor.
type event struct {
	output local.Output
	hash   hash
}

// set is a set of messages, by their number as outputs. It is never changed once made,
// so searches share it freely.
type set = table.Bits

// cost holds a count for each budget.
type cost = local.Spent

func (g *graph) message(id uint32) *local.OutputInfo { return g.Output(local.Output(id)) }

func (g *graph) state(id local.State) *state {
	return g.states.At(g.states.Intern(id, func(_ uint32, s *state) {
		s.id, s.node = id, g.Node(id)
		s.hash = hashOf(g.Hash(id)).then(hash{uint64(s.node)})
	}))
}

func (g *graph) start(node int) *state { return g.state(local.State(node)) }

// edges returns the steps from s, among them those for every message in inbox.
func (g *graph) edges(s *state, inbox set) []*edge {
	if known := s.known.Load(); known != nil && inbox.Within(known.tried) {
		return known.edges
	}
	s.learning.Lock()
	defer s.learning.Unlock()
	var next reactions
	if known := s.known.Load(); known != nil {
		next = reactions{known.tried, slices.Clip(known.edges)}
	}
	var inputs table.Bits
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

func (g *graph) newEdge(node int, step local.Edge) *edge {
	_, message := g.Input(node, step.Input)
	e := &edge{Edge: step, message: uint32(message), to: g.state(step.To)}
	for _, o := range g.Outputs(step.Effect) {
		switch info := g.Output(o); {
		case info.Kind == local.Message:
			e.sent = e.sent.With(uint32(o))
		case info.Kind == local.Events && g.System.NewMonitor != nil:
			e.event = g.events.At(g.events.Intern(o, func(_ uint32, e *event) { *e = event{o, hashOf(info.Hash)} }))
		case info.Kind == local.Goal && info.Mark == "":
			e.goals = append(e.goals, info.Goal)
		case info.Kind == local.Panic:
			e.to, e.panic = nil, info.Panic
		}
	}
	return e
}

func (e *edge) enabled(inbox set) bool { return !e.Delivery || inbox.Has(e.message) }

// judgement is a state of the monitor.
type judgement struct {
	monitor local.Monitor
	broken  bool
}

// judge returns the state in which e, which may be nil, leaves the monitor.
func (g *graph) judge(j judgement, e *event) judgement {
	if e == nil || j.broken {
		return j
	}
	next, violation := g.Judge(j.monitor, e.output)
	return judgement{next, violation != nil}
}

// commute reports whether, from j, the order of a and b makes no difference.
// The order in real time is thus kept exactly where the monitor cares about it.
func (g *graph) commute(j judgement, a, b *event) bool {
	ab, ba := g.judge(g.judge(j, a), b), g.judge(g.judge(j, b), a)
	return ab == ba && !ab.broken
}

// hash identifies a value by its content, in 128 bits. That of a set is the sum
// of its members', so it does not depend on the order in which they were met.
type hash [2]uint64

func hashOf(sum snapshot.Hash) hash {
	return hash{binary.LittleEndian.Uint64(sum[:8]), binary.LittleEndian.Uint64(sum[8:])}
}

func (h hash) plus(other hash) hash { return hash{h[0] + other[0], h[1] + other[1]} }

// then returns the hash of the ordered pair of h and next.
func (h hash) then(next hash) hash {
	a := scramble(scramble(h[0]+0x9e3779b97f4a7c15) + next[0])
	b := scramble(scramble(h[1]+0xd1b54a32d192ed03) + next[1] + a)
	return hash{a + b, b}
}

// scramble is the bijection that ends SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
