// Package check describes a distributed system to a model checker, and runs it
// one step at a time. It knows nothing of any protocol.
//
// A [System] is a few [Node] values that run your real handlers, and a
// [Monitor] that judges what they tell the outside world. The network may
// delay, reorder, drop and duplicate any message. Everything else that can
// happen, such as a timer, a client's call, a flush or a crash, is an [Action]
// that a node offers.
//
// The searches are in the packages below this one, and each returns a [Report]. Begin
// with checktest, which runs the first of them from a Go test:
//
//	merge    complete; merges equal states. The general one, and the first to try
//	dpor     complete; stores no states, and so checks merge by another method
//	cases    a proof for quorums with too many ways to answer, as after a lost disk
//	modular  a proof for many ballots, one node at a time
//	exhaust  complete, state by state; for progress in small systems
//	sample   random schedules at any size; finds bugs, and proves nothing
//
// Package trace shrinks, shows and replays a violation, and package certificate
// confirms a proof of merge, cases or modular without searching.
package check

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
	// Budgets limits how often, over all nodes, actions of each kind are taken.
	Budgets map[string]int
	// Goals must each be reached by some run (see [Env.Reach]). They expose a
	// search that is safe only because nothing happened in it.
	Goals []string
	// Bounds states, for the report, any limits that the nodes apply themselves.
	Bounds []string
	// Endings test progress. Only packages exhaust and sample play them.
	Endings []Ending
	// Argument, if given, lets sampling find deep bugs by their first signs.
	Argument Argument
	// Noise, if set, picks out messages that probably change nothing that
	// matters, such as a refusal to a node that will not try again. It can make
	// a search much smaller. It is checked, so a wrong guess only costs time.
	Noise func(message any) bool
	// Leads, if set, picks out the few messages that begin something, such as a
	// ballot or its second phase, as opposed to replies. Packages cases and modular
	// keep apart the runs that differ in those. No choice makes a proof wrong.
	Leads func(message any) bool
}

// Node is one process, together with whatever outlives its crashes.
//
// It must be a pointer, and its methods must be deterministic: no clock,
// chance, goroutine, map order or state outside the node. It needs no methods
// to copy or compare it. The checker does both by reflection, through
// unexported fields too. A field tagged `check:"-"` is neither compared nor
// copied deeply, which suits loggers and fixed configuration; [Ignore] does the
// same in other people's types. What a func captures is not compared, so it must
// be fixed or reachable by another field. A node that holds a func is not copied
// at all, but made anew and given the same inputs again.
//
// A node that is a [fmt.Stringer] is shown that way in traces.
type Node interface {
	// Actions lists what the node could do next of its own accord. It must not
	// change the node.
	Actions() []Action
	// Act takes the action of that name.
	Act(env *Env, action string)
	// Receive handles a message, which it must not change.
	Receive(env *Env, from int, message any)
}

// Action is something that happens at a node without a message.
type Action struct {
	// Name is unique among those that the node offers at one time.
	Name string
	// Budget is the key in [System.Budgets] from which the action spends one,
	// or empty if it is free. A budget that is not listed there is zero.
	Budget string
}

// Monitor judges the events of all nodes, in the real-time order in which they
// happen. It is copied and compared as a [Node] is, so it should remember only
// what it needs.
type Monitor interface {
	// Observe returns an error if the event breaks a promise. A [*Violation]
	// can name the promise.
	Observe(node int, event any) error
}

// Env collects what a node does in one step.
type Env struct {
	self    int
	effects Effects
}

// Send sends a message, which must not be changed afterwards. Traces name a
// message by how fmt's %+v prints it, so different messages must print
// differently, each on one line.
func (e *Env) Send(to int, message any) {
	e.effects.Sent = append(e.effects.Sent, Message{From: e.self, To: to, Body: message})
}

// Observe shows an event to the [Monitor], such as an answer to a client.
func (e *Env) Observe(event any) { e.effects.Events = append(e.effects.Events, event) }

// Reach records that this run has reached one of [System.Goals].
func (e *Env) Reach(goal string) { e.effects.Goals = append(e.effects.Goals, goal) }

// Mark names a step after which the node says things that it must never have heard
// before, such as the start of a new incarnation. It is a hint for the proof by cases,
// which then keeps the runs before that step apart from those after. No verdict
// depends on it.
func (e *Env) Mark(name string) { e.effects.Marks = append(e.effects.Marks, name) }
