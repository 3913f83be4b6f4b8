package dpor

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/table"
)

// graph runs the handlers, and remembers what each did with each input, since a
// handler is a pure function. It never copies a node: to get one into a state,
// it runs a new one through the steps that first led there.
type graph struct {
	sys     *check.System
	budgets []string // sorted
	fail    func(error)

	states   sync.Map // hash to *state
	events   sync.Map // hash to *event
	naming   sync.Mutex
	byStep   map[check.Step]*message
	messages atomic.Pointer[[]*message] // by id

	handlerCalls, localStates atomic.Int64
}

// state is a state of one node.
type state struct {
	node int
	hash hash
	// parent and via are the step that first led here.
	parent *state
	via    *edge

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
	action  string
	message *message // nil for an action
	budget  string
	cost    cost

	to    *state // nil after a panic
	sent  set
	event *event
	goals []string
	panic *check.Violation
}

type message struct {
	check.Message
	id    uint32
	alone set // the set of just this message
	step  check.Step
	hash  hash
}

// event is all that one step showed the monitor.
type event struct {
	node   int
	values []any
	hash   hash
}

func (g *graph) message(id uint32) *message { return (*g.messages.Load())[id] }

func (g *graph) start(node int) *state { return g.intern(node, g.sys.NewNode(node), nil, nil) }

func (g *graph) intern(id int, node check.Node, parent *state, via *edge) *state {
	s := &state{node: id, hash: hashOf(node).then(hash{uint64(id)}), parent: parent, via: via}
	known, loaded := g.states.LoadOrStore(s.hash, s)
	if !loaded {
		g.localStates.Add(1)
	}
	return known.(*state)
}

// edges returns the steps from s, among them those for every message in inbox.
func (g *graph) edges(s *state, inbox set) []*edge {
	if known := s.known.Load(); known != nil && inbox.Within(known.tried) {
		return known.edges
	}
	s.learning.Lock()
	defer s.learning.Unlock()
	var next reactions
	var untried []*edge
	node := g.rebuild(s)
	if known := s.known.Load(); known != nil {
		next = reactions{known.tried, slices.Clip(known.edges)}
	} else {
		untried = g.actions(node)
	}
	for id := range inbox.Minus(next.tried).All() {
		untried = append(untried, &edge{message: g.message(id)})
	}
	for _, e := range untried {
		if node == nil {
			node = g.rebuild(s)
		}
		if g.learn(s, node, e); e.to != s {
			node = nil
		}
		if e.to != s || e.sent != nil || e.event != nil || e.goals != nil {
			next.edges = append(next.edges, e)
		}
	}
	next.tried = next.tried.Union(inbox)
	s.known.Store(&next)
	return next.edges
}

func (g *graph) actions(node check.Node) (edges []*edge) {
	for _, action := range node.Actions() {
		e := &edge{action: action.Name, budget: action.Budget}
		if i := slices.Index(g.budgets, action.Budget); i >= 0 {
			e.cost = unit(i)
		} else if action.Budget != "" {
			continue
		}
		edges = append(edges, e)
	}
	return edges
}

// learn takes the step e at node, which is in state s, and fills in its result.
func (g *graph) learn(s *state, node check.Node, e *edge) {
	g.handlerCalls.Add(1)
	effects := e.run(node, s.node)
	if e.panic = effects.Panic; e.panic != nil {
		return
	}
	e.to, e.goals = g.intern(s.node, node, s, e), effects.Goals
	for _, m := range effects.Sent {
		e.sent = e.sent.With(g.name(m).id)
	}
	if len(effects.Events) > 0 && g.sys.NewMonitor != nil {
		seen := &event{s.node, effects.Events, hashOf(effects.Events).then(hash{uint64(s.node)})}
		known, _ := g.events.LoadOrStore(seen.hash, seen)
		e.event = known.(*event)
	}
}

func (g *graph) name(m check.Message) *message {
	step := m.Delivery()
	g.naming.Lock()
	defer g.naming.Unlock()
	if g.byStep[step] == nil {
		id := len(g.byStep)
		g.byStep[step] = &message{Message: m, id: uint32(id), alone: set{}.With(uint32(id)), step: step, hash: hashOf(step)}
		all := append(*g.messages.Load(), g.byStep[step])
		g.messages.Store(&all)
	}
	return g.byStep[step]
}

// rebuild returns a node in state s. That it gets there again is also a test of
// the handlers' determinism.
func (g *graph) rebuild(s *state) check.Node {
	var path []*edge
	for at := s; at.parent != nil; at = at.parent {
		path = append(path, at.via)
	}
	node := g.sys.NewNode(s.node)
	for _, e := range slices.Backward(path) {
		e.run(node, s.node)
	}
	g.handlerCalls.Add(int64(len(path)))
	if hashOf(node).then(hash{uint64(s.node)}) != s.hash {
		g.fail(fmt.Errorf("the same %d steps left %s in two different states: %w", len(path), g.sys.Nodes[s.node], check.ErrNondeterministic))
	}
	return node
}

func (e *edge) run(node check.Node, id int) check.Effects {
	if e.message != nil {
		return check.Deliver(node, e.message.Message)
	}
	return check.Act(node, id, e.action)
}

func (e *edge) step(node int) check.Step {
	if e.message != nil {
		return e.message.step
	}
	return check.Step{Node: node, Action: e.action}
}

func (e *edge) enabled(inbox set) bool { return e.message == nil || inbox.Has(e.message.id) }

// set is a set of messages, by id. It is never changed once made, so searches share it freely.
type set = table.Bits
