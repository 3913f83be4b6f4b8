package check

import (
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Run is one execution of a system, with no reduction. It defines what the
// searches explore. On the default network, any message that was ever sent can be
// delivered at any time. One that is never delivered was dropped, and one that is
// delivered again was duplicated. On any other, each link is a queue.
type Run struct {
	Nodes   []Node
	Monitor Monitor // nil if the system has none
	// Left is what remains of each budget.
	Left map[string]int

	sent       map[Step]Message
	deliveries []Step // the keys of sent, oldest first
	network    Network
	queued     []Step   // what is in flight, oldest first, unless the network is Duplicating
	endings    []Ending `check:"-"`
	ended      bool
	inEnding   bool
	invalid    *Violation // the first rule that an ending has broken
	broken     *Violation // the first promise that a step of an ending has broken

	sys   *System         `check:"-"`
	scope *snapshot.Scope `check:"-"`
	twins []twin
}

// twin repeats the steps of a node whose messages or events hold pointers. Those that
// both of them produce lead to shared objects, such as sentinel errors, which a copy
// must leave as they are.
type twin struct {
	node Node
	// behind holds the steps that the node has taken, and the twin has not.
	behind []input
}

// input is an action, or else a message.
type input struct {
	action  string
	message Message
}

// ErrNotEnabled is wrapped by the error for a step that cannot be taken now.
var ErrNotEnabled = errors.New("step is not enabled")

// Start returns a run in which nothing has happened yet.
func (s *System) Start() *Run {
	r := &Run{Left: map[string]int{}, sent: map[Step]Message{}, network: s.Network, endings: s.Argument.endings(s.Endings)}
	r.sys, r.scope, r.twins = s, new(snapshot.Scope), make([]twin, len(s.Nodes))
	for id := range s.Nodes {
		r.Nodes = append(r.Nodes, s.NewNode(id))
	}
	if s.NewMonitor != nil {
		r.Monitor = s.NewMonitor()
	}
	for name, limit := range s.Budgets {
		r.Left[name] = limit
	}
	return r
}

// Try takes the steps in a new run, and returns the first violation, if any.
func (s *System) Try(steps []Step) *Violation {
	run := s.Start()
	for i, step := range steps {
		_, err := run.Do(step)
		if violation, broken := errors.AsType[*Violation](err); broken {
			violation.Steps = steps[:i+1]
			return violation
		}
	}
	return nil
}

// Enabled returns every step that can be taken now: the actions by node, and
// then the deliveries in the order in which their messages were first sent.
func (r *Run) Enabled() []Step {
	var steps []Step
	for id, node := range r.Nodes {
		if node == nil {
			continue
		}
		for _, action := range node.Actions() {
			if r.affords(action) {
				steps = append(steps, Step{Node: id, Action: action.Name})
			}
		}
	}
	if r.network == Duplicating {
		steps = append(steps, r.deliveries...)
	}
	for i, delivery := range r.queued {
		if _, ok := r.network.deliver(r.queued, delivery); ok && !slices.Contains(r.queued[:i], delivery) {
			steps = append(steps, delivery)
		}
	}
	return slices.DeleteFunc(steps, func(step Step) bool { return r.Nodes[step.Node] == nil })
}

// InFlight returns the delivery of each message that the network holds, oldest first.
func (r *Run) InFlight() []Step {
	if r.network == Duplicating {
		return slices.Clone(r.deliveries)
	}
	return slices.Clone(r.queued)
}

func (r *Run) affords(action Action) bool { return action.Budget == "" || r.Left[action.Budget] > 0 }

// Do takes a step. Its error wraps [ErrNotEnabled] if nothing was done, and is
// a [*Violation], which ends the run, if the step broke a promise.
func (r *Run) Do(step Step) (Effects, error) {
	if step.Node == Everyone && !r.ended {
		return r.end(step.Action)
	}
	effects, ok := r.handle(step)
	if !ok {
		return effects, fmt.Errorf("%w: %+v", ErrNotEnabled, step)
	}
	if effects = effects.Addressed(len(r.Nodes)); effects.Panic != nil {
		return effects, r.breaks(effects.Panic)
	}
	r.detach(step, &effects)
	for _, m := range effects.Sent {
		delivery := m.Delivery()
		if earlier, known := r.sent[delivery]; known {
			r.requireOwnName(earlier, m)
		} else {
			r.sent[delivery] = m
			r.deliveries = append(r.deliveries, delivery)
		}
		if r.network != Duplicating {
			r.queued = append(r.queued, delivery)
		}
	}
	if violation := Judge(r.Monitor, step.Node, r.copyOf(effects.Events).([]any)); violation != nil {
		return effects, r.breaks(violation)
	}
	return effects, nil
}

// breaks keeps a violation that an ending might pass over.
func (r *Run) breaks(violation *Violation) *Violation {
	if r.inEnding && r.broken == nil {
		r.broken = violation
	}
	return violation
}

func (r *Run) handle(step Step) (Effects, bool) {
	if r.ended || step.Node < 0 || step.Node >= len(r.Nodes) || r.Nodes[step.Node] == nil {
		return Effects{}, false
	}
	node := r.Nodes[step.Node]
	if step.Action == "" {
		m, ok := r.sent[step]
		if r.network != Duplicating {
			r.queued, ok = r.network.deliver(r.queued, step)
		}
		if !ok {
			return Effects{}, false
		}
		m.Body = r.copyOf(m.Body)
		return Deliver(node, m), true
	}
	actions := node.Actions()
	i := slices.IndexFunc(actions, func(a Action) bool { return a.Name == step.Action })
	if i < 0 || !r.affords(actions[i]) {
		return Effects{}, false
	}
	if budget := actions[i].Budget; budget != "" {
		r.Left[budget]--
	}
	return Act(node, step.Node, step.Action), true
}

func (r *Run) copyOf(v any) any {
	if !snapshot.Mutable(v) {
		return v
	}
	return snapshot.Clone(r.scope, v)
}

// detach replaces what a step has sent and shown with copies.
func (r *Run) detach(step Step, effects *Effects) {
	t := &r.twins[step.Node]
	t.behind = append(t.behind, input{step.Action, r.sent[step]})
	if !slices.ContainsFunc(effects.Events, snapshot.Mutable) && !slices.ContainsFunc(effects.Sent, func(m Message) bool { return snapshot.Mutable(m.Body) }) {
		return
	}
	if r.scope.HasUnknown(*effects) {
		if t.node == nil {
			t.node = r.sys.NewNode(step.Node)
		}
		var again Effects
		for _, in := range t.behind {
			if m := in.message; in.action == "" {
				m.Body = r.copyOf(m.Body)
				again = Deliver(t.node, m)
			} else {
				again = Act(t.node, step.Node, in.action)
			}
		}
		t.behind = nil
		r.scope.Learn(*effects, again)
		r.requireFaithfulTwin(*effects, again)
	}
	for i := range effects.Sent {
		effects.Sent[i].Body = r.copyOf(effects.Sent[i].Body)
	}
	for i := range effects.Events {
		effects.Events[i] = r.copyOf(effects.Events[i])
	}
}

// Network says what the links between nodes guarantee. There is a link from each node
// to each node, itself included. It outlives their crashes, and may delay a message for
// any time, which covers partitions.
type Network int

// To safety, a message that is lost is the same as one that is delayed for ever. So
// [AtMostOnce] and [ExactlyOnce] have the same runs, and [FIFO] and [LossyFIFO] differ only
// in whether later messages can pass a lost one.
//
// Every network but the first keeps count of copies, so an action that only sends, such as
// a retransmission, needs a budget: without one a link could hold any number of messages.
const (
	// Duplicating may lose, reorder and duplicate messages, any number of times. It is the default.
	Duplicating Network = iota
	// AtMostOnce may lose and reorder messages.
	AtMostOnce
	// ExactlyOnce may reorder messages.
	ExactlyOnce
	// LossyFIFO may lose messages, and delivers the rest once each and in order, like a
	// TCP connection that breaks and is made again.
	LossyFIFO
	// FIFO delivers each message once and in order.
	FIFO
)

// Ordered reports whether each link keeps its messages in order.
func (n Network) Ordered() bool { return n == FIFO || n == LossyFIFO }

// Lossy reports whether a link may lose messages.
func (n Network) Lossy() bool { return n != FIFO && n != ExactlyOnce }

func (n Network) String() string {
	switch n {
	case Duplicating:
		return "links that lose, reorder and duplicate messages"
	case AtMostOnce:
		return "links that lose and reorder messages, but never duplicate one"
	case ExactlyOnce:
		return "links that deliver each message exactly once, in any order"
	case LossyFIFO:
		return "first-in-first-out links that lose messages"
	case FIFO:
		return "first-in-first-out links that lose nothing"
	}
	return "an unknown network"
}

// deliver returns the messages that are in flight, oldest first, after one of them has
// been delivered. It reports false if the network cannot deliver that one now.
func (n Network) deliver(inFlight []Step, delivery Step) ([]Step, bool) {
	// Of equal messages the oldest will do: a lossy link can still lose what follows it.
	i := slices.Index(inFlight, delivery)
	sameLink := func(other Step) bool { return other.From == delivery.From && other.Node == delivery.Node }
	if i < 0 || n == FIFO && slices.ContainsFunc(inFlight[:i], sameLink) {
		return inFlight, false
	}
	earlier := slices.Clone(inFlight[:i])
	if n == LossyFIFO {
		earlier = slices.DeleteFunc(earlier, sameLink)
	}
	return append(earlier, inFlight[i+1:]...), true
}
