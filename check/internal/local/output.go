package local

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Output is the number of one thing that a step does outside its node.
type Output uint32

// Kind says which fields of an OutputInfo are set.
type Kind uint8

// The kinds of output.
const (
	Message Kind = iota // Message, Input
	Events              // Node, Events: all those of one step
	Goal                // Goal; or else Node, Mark, which no system has as a goal
	Panic               // Panic
)

// OutputInfo describes an Output.
type OutputInfo struct {
	Kind    Kind
	Message check.Message
	Node    int
	Events  []any
	Goal    string
	Mark    string
	Panic   *check.Violation
	// Number is a message's place in its series, if links are numbered (see linked).
	Number int
	series string

	// Input is the message's number at its receiver.
	Input Input `check:"-"`
	// Noise is the system's guess about the message.
	Noise bool `check:"-"`
	// Leads is whether the system takes it for a leading message.
	Leads bool `check:"-"`
	// Hash identifies the content, in any process.
	Hash snapshot.Hash `check:"-"`
	// Origin is the first step that was seen to have this output.
	Origin Step `check:"-"`
	// mutable is set if each delivery of the message needs a copy of its own.
	mutable bool `check:"-"`
}

// Effect is the number of a set of outputs: all those of one step.
type Effect uint32

// NoEffect is the empty set.
const NoEffect Effect = 0

// Output describes an output.
func (g *Graph) Output(o Output) *OutputInfo { return g.outputs.At(uint32(o)) }

// Maker returns the node that produced an output: a message, a mark or some events.
func (g *Graph) Maker(o Output) int { return g.Node(g.Output(o).Origin.From) }

// FindOutput returns the output with that hash, if any step has had it.
func (g *Graph) FindOutput(hash snapshot.Hash) (Output, bool) {
	id, ok := g.outputs.Find(hash)
	return Output(id), ok
}

// Outputs returns the members of an effect.
func (g *Graph) Outputs(e Effect) []Output { return *g.effects.At(uint32(e)) }

// EffectOf returns the effect that has the given members.
func (g *Graph) EffectOf(outputs []Output) Effect {
	if g.queued { // the order on each link matters, and so do repeats
		slices.SortStableFunc(outputs, func(a, b Output) int { return cmp.Compare(g.Output(a).Message.To, g.Output(b).Message.To) })
	} else {
		slices.SortFunc(outputs, g.CompareOutputs)
		outputs = slices.Compact(outputs)
	}
	return Effect(g.effects.Intern(string(AppendKey(nil, outputs)), func(_ uint32, e *[]Output) { *e = outputs }))
}

// CompareOutputs orders outputs by their content.
func (g *Graph) CompareOutputs(a, b Output) int {
	return slices.Compare(g.Output(a).Hash[:], g.Output(b).Hash[:])
}

// CompareEffects orders effects by their content.
func (g *Graph) CompareEffects(a, b Effect) int {
	return slices.CompareFunc(g.Outputs(a), g.Outputs(b), g.CompareOutputs)
}

// AppendKey appends a list of numbers to a key.
func AppendKey[T ~uint32](key []byte, list []T) []byte {
	key = binary.AppendUvarint(key, uint64(len(list)))
	for _, n := range list {
		key = binary.AppendUvarint(key, uint64(n))
	}
	return key
}

// Record returns the effect of a step that a real handler took.
func (g *Graph) Record(step Step, effects check.Effects) Effect {
	var outputs []Output
	encoder := g.scope.NewEncoder()
	add := func(info OutputInfo) {
		info = snapshot.Clone(&g.scope, info) // it may share memory with the node, which undoing will overwrite
		info.Hash, info.Origin = encoder.Sum(&info), step
		if encoder.Problem != "" { // such as a method, whose receiver would stay with the sender
			g.fail(fmt.Errorf("%w: in the copy of a message or event, %s", check.ErrInvalid, encoder.Problem))
		}
		outputs = append(outputs, g.internOutput(&info))
	}
	for _, m := range effects.Sent {
		info := OutputInfo{Kind: Message, Message: m}
		if n, ok := m.Body.(numbered); ok {
			info.Message.Body, info.Number, info.series = n.body, n.number, n.series
		}
		add(info)
	}
	if len(effects.Events) > 0 {
		add(OutputInfo{Kind: Events, Node: g.Node(step.From), Events: effects.Events})
	}
	for _, goal := range effects.Goals {
		add(OutputInfo{Kind: Goal, Goal: goal})
	}
	for _, mark := range effects.Marks {
		add(OutputInfo{Kind: Goal, Node: g.Node(step.From), Mark: mark})
	}
	if effects.Panic != nil {
		add(OutputInfo{Kind: Panic, Panic: effects.Panic})
	}
	return g.EffectOf(outputs)
}

func (g *Graph) internOutput(info *OutputInfo) Output {
	return Output(g.outputs.Intern(info.Hash, func(id uint32, stored *OutputInfo) {
		if *stored = *info; info.Kind == Message {
			stored.Noise = g.System.Noise != nil && g.System.Noise(info.Message.Body)
			stored.Leads = g.System.Leads != nil && g.System.Leads(info.Message.Body)
			stored.mutable = snapshot.Mutable(info.Message.Body)
			inputs := &g.inputs[info.Message.To]
			stored.Input = Input(inputs.Intern(inputKey{message: info.Hash}, func(_ uint32, in *input) { in.message = Output(id) }))
			g.requireOwnName(info.Message)
		}
	}))
}

// requireOwnName fails if another message prints as m does. A run, a trace and a
// certificate all know a message by its name, and would deliver the wrong one.
func (g *Graph) requireOwnName(m check.Message) {
	step := m.Delivery()
	first, taken := g.names.LoadOrStore(step, m.Body)
	if !taken {
		return
	}
	encoder := g.scope.NewEncoder()
	field := encoder.Difference(encoder.Key(first), m.Body)
	difference := "they differ in " + field
	if field == "" { // it is another copy on a numbered link
		return
	} else if reflect.TypeOf(first) != reflect.TypeOf(m.Body) {
		difference = fmt.Sprintf("one is a %T and the other a %T", first, m.Body)
	}
	g.fail(fmt.Errorf("%w: two messages from %s to %s both print as %q, but %s; give them a String method that tells them apart",
		check.ErrInvalid, g.System.Nodes[m.From], g.System.Nodes[m.To], step.Message, difference))
}

// Every reduction rests on a network in which a message, once sent, can be delivered at
// any time and again. A graph builds the other networks on that one, as TCP does on IP:
// a sender numbers its messages, and a receiver ignores those that are out of turn. The
// counters are part of the nodes' states, so searches and verifiers need know nothing of them.
//
// Counters only grow, so a protocol that runs in a circle then has no end of states.
// The exhaustive search keeps real queues instead: see [NewQueued].

// linked is a node with its ends of the links.
type linked struct {
	check.Node
	// sent has the last number that was given in each series, and received the last that was taken.
	sent, received counters
}

// series is a set of messages that share a sequence counter. On an ordered link that is all its messages.
// Otherwise it is the copies of one message, so that a state does not record the order in which different
// messages were sent.
type series struct {
	peer int
	body string
}

// counters is sorted, and never has capacity to spare, so that equal ones have equal keys.
type counters []counter

type counter struct {
	series
	last int
}

// numbered is the body of a message on its way from a linked node into the graph.
type numbered struct {
	body   any
	series string
	number int
}

func (c *counters) of(s series) *int {
	i, found := slices.BinarySearchFunc(*c, s, func(c counter, s series) int {
		return cmp.Or(cmp.Compare(c.peer, s.peer), strings.Compare(c.body, s.body))
	})
	if !found {
		*c = slices.Clip(slices.Concat((*c)[:i], counters{{series: s}}, (*c)[i:]))
	}
	return &(*c)[i].last
}

// expects reports whether a message's sequence number allows it to be delivered now.
func (l *linked) expects(network check.Network, message *OutputInfo) bool {
	s, last := series{message.Message.From, message.series}, 0
	if i := slices.IndexFunc(l.received, func(c counter) bool { return c.series == s }); i >= 0 {
		last = l.received[i].last
	}
	return message.Number == last+1 || network == check.LossyFIFO && message.Number > last
}

// count records that a message has been delivered. A message that had no effect is left in flight instead,
// unless the link is FIFO and others wait behind it. That changes no outcome, and avoids most of the states.
func (l *linked) count(network check.Network, message *OutputInfo, effects check.Effects, unchanged func() bool) {
	idle := len(effects.Sent)+len(effects.Events)+len(effects.Goals)+len(effects.Marks) == 0 && effects.Panic == nil
	if network == check.FIFO || !idle || unchanged == nil || !unchanged() {
		*l.received.of(series{message.Message.From, message.series}) = message.Number
	}
}

func (l *linked) number(network check.Network, sent []check.Message) {
	for i, m := range sent {
		s := series{peer: m.To}
		if !network.Ordered() {
			s.body = snapshot.Text(m.Body)
		}
		last := l.sent.of(s)
		*last++
		sent[i].Body = numbered{m.Body, s.body, *last}
	}
}

// bare returns the node that System.NewNode made.
func bare(subject any) check.Node {
	if l, ok := subject.(*linked); ok {
		return l.Node
	}
	return subject.(check.Node)
}

// Next returns the index of the pending message to deliver when the ith was chosen: the earliest one that is
// ahead of it in the same series, or else i itself.
func (g *Graph) Next(pending []Output, i int) int {
	if g.System.Network == check.Duplicating {
		return i
	}
	for j, o := range pending {
		a, b := g.Output(o), g.Output(pending[i])
		if a.Number < b.Number && a.series == b.series && a.Message.From == b.Message.From && a.Message.To == b.Message.To {
			i = j
		}
	}
	return i
}
