// Package check describes a distributed system to a model checker, and runs it
// one step at a time. It knows nothing of any protocol.
//
// A [System] is a few [Node] values that run your real handlers, and a [Monitor] that
// judges what they tell the outside world, such as the ready [Linearizable]. By default
// the [Network] may delay, reorder, drop and duplicate any message. Everything else that
// can happen, such as a timer, a client's call, a flush or a crash, is an [Action] that a
// node offers.
//
// To check a system, call checktest.Safe from a Go test, or search.Run from a program.
// Package trace shrinks, shows and replays a violation, and package certificate confirms
// a proof without searching.
package check

import (
	"reflect"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// System is the thing to be checked.
type System struct {
	// Name identifies the system in reports, traces and certificates.
	Name string
	// Nodes names the nodes. A node's id is its index.
	Nodes []string
	// NewNode returns a node in its first state, sharing nothing that changes
	// with any other. It is called often, and from many goroutines.
	NewNode func(id int) Node
	// NewMonitor returns the monitor in its first state. Without one, only a
	// panic is a violation.
	NewMonitor func() Monitor
	// Network is what the links guarantee. By default that is nothing.
	// A guarantee spares a protocol the faults that it need not bear; no gain was measured. None is assumed, since "safe" then
	// says less. Choose one only if the real links give it (journal/choosing-the-search.md, "Other networks").
	Network Network
	// Budgets limits how often, over all nodes, actions of each kind are taken. It
	// lists every budget that an action names, even those that are zero.
	Budgets map[string]int
	// Goals must each be reached by some run (see [Env.Reach]). They expose a
	// search that is safe only because nothing happened in it.
	Goals []string
	// Bounds states, for the report, any limits that the nodes apply themselves.
	Bounds []string
	// Glossary explains, on the page of a trace, the notation in which nodes and messages print.
	Glossary []Term
	// Endings test progress. A search of a system that has any visits every state.
	Endings []Ending
	// Argument, if given, lets sampling find deep bugs by their first signs.
	Argument Argument
	// Noise, if set, picks out messages that probably change nothing that
	// matters, such as a refusal to a node that will not try again. It can make
	// a search much smaller. It is checked, so a wrong guess only costs time.
	// It is off since only the protocol's author can guess. Set it if a search is too large (journal/choosing-the-search.md).
	Noise func(message any) bool
	// Leads, if set, picks out the few messages that begin something, such as a
	// ballot or its second phase, as opposed to replies. A proof by cases
	// keeps apart the runs that differ in those. No choice makes a proof wrong.
	Leads func(message any) bool

	// Repeats is how often a step of a new kind is executed, to see whether it always
	// does the same; 0 means 100. More expose rarer nondeterminism.
	Repeats int
	// IgnoreCapacity is a promise that no handler depends on what lies beyond the length
	// of a slice, as it would by appending twice to the same one. States that differ
	// only there are then one, which can make a search much smaller. The report says so.
	// It is off since a false promise can hide a bug. Set it only if a search is too large, and you have read every handler. Its
	// gain was not measured by itself (journal/comparing-go-values.md).
	IgnoreCapacity bool
}

// Term is a piece of notation, such as the way in which a ballot is printed.
type Term struct {
	// Pattern is a regular expression that finds it. Where two terms overlap, the earlier counts.
	Pattern string
	// Meaning explains it, and may quote the pattern's groups as $1, $2 and so on.
	Meaning string
}

// Node is one process, together with whatever outlives its crashes.
//
// It must be a pointer, and its methods must be deterministic: no clock, chance,
// goroutine, map order or state outside the node. Only the order in which a step sends
// to different nodes may vary.
//
// It needs no methods to copy or compare it. The checker compares all that it leads to,
// by reflection and through unexported fields. Two states are the same only if Go code
// could not tell them apart: nil is not empty, 0 is not -0, and capacity, what lies
// beyond a slice's length, and which pointers, slices and maps share memory all count.
// What a node shares with others, such as a sentinel error or a table of settings, is
// compared by identity and must never change. Nor may the monitor look into a node.
//
// A field tagged `check:"-"` is left out, which suits loggers and statistics; [Ignore]
// does the same in other people's types. Without the tag, a search ends in an error
// that names the field if it holds a channel, an unsafe.Pointer (as sync.Map and
// atomic.Pointer do), or a closure. Plain funcs are fine, and so are method values of
// pointers that the node also holds.
//
// # What the checker cannot see
//
// A search tests the rules above, and its error then wraps [ErrInvalid]. It executes
// each new kind of step [System.Repeats] times and later ones less often, and before it
// begins it compares random runs from the start with what it would have remembered.
// Those are tests and no proof, so "safe" rests on your word for these:
//
//   - No handler or monitor depends on changing state that no compared field leads to: a
//     global, a file, or whatever is tagged or ignored.
//   - No handler differs from one execution to the next too rarely to be seen, as by a
//     chance of one in a thousand, a slow clock or a goroutine that it left running. The
//     order of a small map is seen, unless it matters in only a few of very many states.
//   - Nothing depends on an address as a number, or is reached through package unsafe.
//   - No two of the states have the same 128-bit hash.
//
// A node that is a [fmt.Stringer] is shown that way in traces.
type Node interface {
	// Actions lists what the node could do next of its own accord. It must not
	// change the node.
	Actions() []Action
	// Act takes the action of that name.
	Act(env *Env, action string)
	// Receive handles a message. It is given a copy, which it may keep and change.
	Receive(env *Env, from int, message any)
}

// Action is something that happens at a node without a message.
type Action struct {
	// Name is not empty, and is unique among those that the node offers at one time.
	Name string
	// Budget is the key in [System.Budgets] from which the action spends one,
	// or empty if it is free.
	Budget string
}

// Monitor judges the events of all nodes, in the real-time order in which they
// happen. It keeps the same rules as a [Node] and is compared as one, so it should
// remember only what it needs. It is given a copy of each event.
type Monitor interface {
	// Observe returns an error if the event breaks a promise. A [*Violation]
	// can name the promise.
	Observe(node int, event any) error
}

// Env collects what a node does in one step. It must not be used after that step.
type Env struct {
	self int
	// effects is nil once the step is over. It is no part of a node that keeps its Env.
	effects *Effects `check:"-"`
}

func (e *Env) step() *Effects {
	if e.effects == nil {
		panic("check: the Env of an earlier step was used")
	}
	return e.effects
}

// Send sends a message. When the handler returns, the message is copied as a network
// would copy it, and from then on shares no memory with its sender. Only pointers to
// what all nodes share, such as a sentinel error, stay as they are.
//
// Traces name a message by its String method, or else much as fmt's %+v prints it. That
// must differ for different messages between the same two nodes.
func (e *Env) Send(to int, message any) {
	e.step().Sent = append(e.step().Sent, Message{From: e.self, To: to, Body: message})
}

// Observe shows an event to the [Monitor], such as an answer to a client. It is copied as a message is.
func (e *Env) Observe(event any) { e.step().Events = append(e.step().Events, event) }

// Reach records that this run has reached one of [System.Goals].
func (e *Env) Reach(goal string) { e.step().Goals = append(e.step().Goals, goal) }

// Mark names a step after which the node says things that it must never have heard
// before, such as the start of a new incarnation. It is a hint for the proof by cases,
// which then keeps the runs before that step apart from those after. No verdict
// depends on it.
func (e *Env) Mark(name string) { e.step().Marks = append(e.step().Marks, name) }

// Ignore leaves fields of a type that you cannot edit out of every comparison of
// states, as the tag `check:"-"` does in your own. It suits loggers, statistics,
// and random numbers that nothing in the scenario looks at. Ignoring a field
// that does affect a handler makes a search miss runs.
//
// Each path leads from T through exported or unexported fields, as in
// "log.stats". It holds in every T, and nowhere else: another field of log's type keeps its
// stats. If two paths lead to the very same memory, give both.
//
// Call Ignore before any search. It panics if a field does not
// exist, so that a new version of a library cannot silently undo it.
func Ignore[T any](paths ...string) {
	for _, path := range paths {
		if err := snapshot.Ignore(reflect.TypeFor[T](), path); err != nil {
			panic("check.Ignore: " + err.Error())
		}
	}
}
