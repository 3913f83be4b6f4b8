// Package local remembers what each node does, so that a handler runs once for
// each local state and input, however many global states they occur in.
//
// It is the harness that all searches and verifiers share. It knows
// nothing of reductions: all that it records is what real handlers did.
package local

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// State is the number of a state of one node. Node i starts in State(i).
type State uint32

// Input is the number, at one node, of a message to it or of an action.
type Input uint32

// Step is an input in a state.
type Step struct {
	From  State
	Input Input
}

// Edge is the result of a step that does anything at all.
type Edge struct {
	To     State
	Effect Effect
	Input  Input
	// Delivery is set if the input is a message; otherwise it spends from Budget.
	Delivery bool
	Budget   Budget
}

// Graph is the part of a system's local state graphs that has been asked for.
// It is safe for concurrent use.
type Graph struct {
	System *check.System
	// Budgets names the budgets by number, and Limit is what they allow.
	Budgets []string
	Limit   Spent

	states   Index[stateKey, state]
	inputs   []Index[inputKey, input] // for each node
	outputs  Index[snapshot.Hash, OutputInfo]
	effects  Index[string, []Output]
	monitors Index[snapshot.Hash, monitor]

	// names holds the first message that was seen to print in each way.
	names sync.Map // check.Step to the message's body

	// queued is set if the caller models each link's queue itself. See NewQueued.
	queued bool
	scope  snapshot.Scope
	// steppers has a pool for each node, and then one for the monitor.
	steppers []sync.Pool
	repeats  repeatCounts
	calls    atomic.Int64
	fail     func(error)
}

type stateKey struct {
	node int
	hash snapshot.Hash
}

type state struct {
	stateKey
	origin Step
	depth  int32

	expanding sync.Mutex
	known     atomic.Pointer[moves]
}

// moves is the inputs that have been tried in a state, and their results. It is immutable, so readers need no
// lock.
type moves struct {
	edges     []Edge
	delivered Bits
	// These have a bit for each budget: acted if its actions have been tried, and offered if the state has
	// any.
	acted, offered uint16
}

type inputKey struct {
	action  string
	message snapshot.Hash
}

type input struct {
	action  string
	message Output
}

// New returns the graph of a system, after testing with random runs that the system is deterministic. If the
// system later turns out to break a rule of package check, the graph calls fail with an error that wraps
// [check.ErrInvalid], and its results mean nothing from then on.
func New(system *check.System, fail func(error)) (*Graph, error) {
	return newTested(system, false, fail)
}

// NewQueued is like New, for a caller that keeps the queues of any network but the default
// itself. Messages then have no numbers, and an effect lists them as they were sent.
func NewQueued(system *check.System, fail func(error)) (*Graph, error) {
	return newTested(system, system.Network != check.Duplicating, fail)
}

func newTested(system *check.System, queued bool, fail func(error)) (*Graph, error) {
	repeats := cmp.Or(system.Repeats, defaultRepeats)
	g, err := newGraph(system, repeats, queued, fail)
	if err != nil {
		return nil, err
	}
	return g, compareWithPlainRuns(system, repeats)
}

func newGraph(system *check.System, repeats int, queued bool, fail func(error)) (*Graph, error) {
	g := &Graph{System: system, Budgets: slices.Sorted(maps.Keys(system.Budgets)), queued: queued, fail: fail}
	g.scope.IgnoreCapacity, g.repeats.most = system.IgnoreCapacity, repeats
	if len(system.Nodes) == 0 || system.NewNode == nil || repeats < 0 || system.Network < check.Duplicating || system.Network > check.FIFO {
		return nil, fmt.Errorf("%w: it needs Nodes, NewNode, a known Network, and Repeats that are not negative", check.ErrInvalid)
	}
	if err := validateEndings(system); err != nil {
		return nil, fmt.Errorf("%w: %w", check.ErrInvalid, err)
	}
	if len(g.Budgets) > MostBudgets {
		return nil, fmt.Errorf("%w: it can have at most %d budgets", check.ErrInvalid, MostBudgets)
	}
	for i, name := range g.Budgets {
		limit := system.Budgets[name]
		if limit < 0 || limit > MostSpent {
			return nil, fmt.Errorf("%w: the budget %q must be from 0 to %d, not %d", check.ErrInvalid, name, MostSpent, limit)
		}
		g.Limit += Budget(i).One() * Spent(limit)
	}
	g.inputs = make([]Index[inputKey, input], len(system.Nodes))
	g.EffectOf(nil)
	g.steppers = make([]sync.Pool, len(system.Nodes)+1)
	for id := range g.steppers {
		g.steppers[id].New = func() any { return g.newStepper(id) }
		hash, err := g.start(id)
		if err != nil {
			return nil, err
		} else if id == len(system.Nodes) {
			g.monitors.Intern(hash, func(_ uint32, m *monitor) { m.hash = hash })
		} else {
			g.states.Intern(stateKey{id, hash}, func(_ uint32, s *state) { s.stateKey = stateKey{id, hash} })
		}
	}
	return g, g.requireApart()
}

// States returns the number of local states found, and Calls the number of
// steps that real handlers took to find them.
func (g *Graph) States() int64 { return int64(g.states.Len()) }

// Calls is described at States.
func (g *Graph) Calls() int64 { return g.calls.Load() }

// Node returns the node that s is a state of.
func (g *Graph) Node(s State) int { return g.states.At(uint32(s)).node }

// Origin returns the step that first led to s, unless s is a start.
func (g *Graph) Origin(s State) (Step, bool) {
	st := g.states.At(uint32(s))
	return st.origin, st.depth > 0
}

// Compare orders states by their content, which unlike their numbers does not
// depend on who found them first.
func (g *Graph) Compare(a, b State) int {
	return slices.Compare(g.states.At(uint32(a)).hash[:], g.states.At(uint32(b)).hash[:])
}

// Input returns an action's name, or else "" and a message.
func (g *Graph) Input(node int, in Input) (action string, message Output) {
	i := g.inputs[node].At(uint32(in))
	return i.action, i.message
}

// StepOf returns the step of a plain run that gives a node an input.
func (g *Graph) StepOf(node int, in Input) check.Step {
	action, message := g.Input(node, in)
	if action != "" {
		return check.Step{Node: node, Action: action}
	}
	return g.Output(message).Message.Delivery()
}

// Action returns the input for an action.
func (g *Graph) Action(node int, name string) Input {
	return Input(g.inputs[node].Intern(inputKey{action: name}, func(_ uint32, in *input) { in.action = name }))
}

// Edges returns the edges from s for every message in inbox and every action
// that is affordable after spent. It may return others too. Offered has a bit
// for each budget that some action in s would spend.
func (g *Graph) Edges(s State, inbox Bits, spent Spent) (edges []Edge, offered uint16) {
	st := g.states.At(uint32(s))
	m := st.known.Load()
	if m == nil || !inbox.Within(m.delivered) || Affordable(m.offered&^m.acted, spent, g.Limit) != 0 {
		m = g.expand(s, inbox, spent)
	}
	return m.edges, m.offered
}

// Prefetch loads the edges of the first few points into the processor's cache, and returns how many. A large
// walk mostly waits for memory, three times in a row for each state. Here the waits of many states overlap.
func (g *Graph) Prefetch(points []Point) int {
	var known [16]*moves
	points = points[:min(len(points), len(known))]
	for i, p := range points {
		known[i] = g.states.At(uint32(p.State)).known.Load()
	}
	const edgesPerLine = 4
	for _, m := range known[:len(points)] {
		if m == nil {
			continue
		}
		if len(m.delivered) > 0 {
			atomic.LoadUint64(&m.delivered[0]) // the compiler would drop a plain load
		}
		for i := 0; i < len(m.edges); i += edgesPerLine {
			atomic.LoadUint32((*uint32)(&m.edges[i].To))
		}
	}
	return len(points)
}

// Affordable returns those of the budgets that have something left after spent.
func Affordable(budgets uint16, spent, limit Spent) uint16 {
	for b := Budget(0); budgets>>b != 0; b++ {
		if !(spent + b.One()).Within(limit) {
			budgets &^= 1 << b
		}
	}
	return budgets
}

// expand tries whatever Edges needs that has not been tried.
func (g *Graph) expand(s State, inbox Bits, spent Spent) *moves {
	st := g.states.At(uint32(s))
	st.expanding.Lock()
	defer st.expanding.Unlock()
	old := cmp.Or(st.known.Load(), &moves{offered: 1 << Free})
	wanted := Affordable((1<<(Free+1)-1)&^old.acted, spent, g.Limit)
	if inbox.Within(old.delivered) && wanted&old.offered == 0 {
		return old
	}
	m := &moves{edges: slices.Clip(old.edges), delivered: slices.Clone(old.delivered), acted: old.acted | wanted, offered: old.offered}
	t := g.visit(s)
	defer g.release(t)
	try := func(edge Edge) {
		if edge.To, edge.Effect = g.take(t, Step{s, edge.Input}); edge.To != s || edge.Effect != NoEffect {
			m.edges = append(m.edges, edge)
		}
	}
	for in := range inbox.All() {
		if !m.delivered.Has(in) {
			m.delivered.Add(in)
			try(Edge{Input: Input(in), Delivery: true, Budget: Free})
		}
	}
	if wanted&old.offered != 0 {
		for _, offer := range t.Actions() {
			if m.offered |= 1 << offer.Budget; wanted&(1<<offer.Budget) != 0 {
				try(Edge{Input: offer.Input, Budget: offer.Budget})
			}
		}
	}
	m.edges = slices.Clone(m.edges)
	st.known.Store(m)
	return m
}

// visit returns a stepper whose node is in state s. The caller must release it.
func (g *Graph) visit(s State) *Stepper {
	st := g.states.At(uint32(s))
	t := g.steppers[st.node].Get().(*Stepper)
	t.wanted = slices.Grow(t.wanted[:0], int(st.depth))[:st.depth]
	for at := st; at.depth > 0; at = g.states.At(uint32(at.origin.From)) {
		t.wanted[at.depth-1] = at.origin.Input
	}
	if t.Visit(t.wanted); st.known.Load() == nil {
		t.Confirm(st.hash)
	}
	return t
}

func (g *Graph) release(t *Stepper) {
	t.Done()
	g.steppers[t.id].Put(t)
}

// take returns the result of a step from the state that t is in.
func (g *Graph) take(t *Stepper, step Step) (State, Effect) {
	from := g.states.At(uint32(step.From))
	result := t.Take(step)
	if !result.Touched || result.Hash == from.hash {
		return step.From, result.Effect
	}
	key := stateKey{from.node, result.Hash}
	return State(g.states.Intern(key, func(_ uint32, s *state) { s.stateKey, s.origin, s.depth = key, step, from.depth+1 })), result.Effect
}

// Take returns the result of a step, or false if it is an action that is not on offer.
func (g *Graph) Take(step Step) (State, Effect, bool) {
	t := g.visit(step.From)
	defer g.release(t)
	action, _ := g.Input(t.id, step.Input)
	if action != "" && !slices.ContainsFunc(t.Actions(), func(o Offer) bool { return o.Input == step.Input }) {
		return 0, 0, false
	}
	to, effect := g.take(t, step)
	return to, effect, true
}

// Hash identifies a state of a node by its content.
func (g *Graph) Hash(s State) snapshot.Hash { return g.states.At(uint32(s)).hash }

// Describe returns a copy of what look makes of a node in state s. It must not change the node.
func (g *Graph) Describe(s State, look func(check.Node) any) any {
	t := g.visit(s)
	defer g.release(t)
	return snapshot.Clone(&g.scope, look(bare(t.subject)))
}

// rebuild returns a node in state s that shares nothing with any other.
func (g *Graph) rebuild(s State) any {
	st := g.states.At(uint32(s))
	if st.depth == 0 {
		return g.newSubject(st.node)
	}
	node := g.rebuild(st.origin.From)
	g.run(node, st.node, st.origin.Input, nil)
	return node
}

// Move is an input at a node.
type Move struct {
	Node  int32
	Input Input
}

// Steps names moves as a [check.Run] takes them.
func (g *Graph) Steps(path []Move) (steps []check.Step) {
	for _, m := range path {
		steps = append(steps, g.StepOf(int(m.Node), m.Input))
	}
	return steps
}

// Monitor is the number of a state of the monitor, which starts in 0.
type Monitor uint32

type monitor struct {
	hash snapshot.Hash
	// history is the outputs whose events first led here.
	history []Output
	after   Memo[Output, judgement]
}

type judgement struct {
	next      Monitor
	violation *check.Violation
}

// History returns outputs that lead the monitor from its start to m.
func (g *Graph) History(m Monitor) []Output { return g.monitors.At(uint32(m)).history }

// Judge returns the monitor's state after any output, or the promise that it breaks.
func (g *Graph) Judge(m Monitor, o Output) (Monitor, *check.Violation) {
	if info := g.Output(o); info.Kind != Events {
		return m, info.Panic
	}
	from := g.monitors.At(uint32(m))
	j := from.after.Get(o, func() judgement {
		t := g.steppers[len(g.System.Nodes)].Get().(*Stepper)
		defer g.release(t)
		t.wanted = t.wanted[:0]
		for _, events := range from.history {
			t.wanted = append(t.wanted, Input(events))
		}
		t.Visit(t.wanted)
		t.Confirm(from.hash)
		result := t.Take(Step{Input: Input(o)})
		if !result.Touched {
			return judgement{m, result.Objection}
		}
		return judgement{next: Monitor(g.monitors.Intern(result.Hash, func(_ uint32, next *monitor) {
			next.hash, next.history = result.Hash, append(slices.Clip(from.history), o)
		}))}
	})
	return j.next, j.violation
}
