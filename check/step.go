package check

import (
	"errors"
	"fmt"
)

// Message is a message on the network.
type Message struct {
	From, To int
	Body     any
}

// Delivery returns the step that delivers m.
func (m Message) Delivery() Step {
	return Step{Node: m.To, From: m.From, Message: fmt.Sprintf("%+v", m.Body)}
}

// Step names one step by its content, so that it means the same in another run
// and after a change to the code.
type Step struct {
	Node int `json:"node"`
	// Action is the name of the action taken, or empty for a delivery.
	Action string `json:"action,omitempty"`
	// From and Message are the sender and the printed body of a delivery.
	From    int    `json:"from,omitempty"`
	Message string `json:"message,omitempty"`
}

// Effects is all that one step did outside its node.
type Effects struct {
	Sent   []Message
	Events []any
	Goals  []string
	Marks  []string
	// Panic is set if the handler panicked. The step then has no other effect,
	// and the node must not be used again.
	Panic *Violation
}

// Act makes node, whose id is given, take an action. Act and [Deliver] are the
// only ways in which any search, replay or verifier runs a handler.
func Act(node Node, id int, action string) Effects {
	return run(id, func(env *Env) { node.Act(env, action) })
}

// Deliver hands m to node, which must be the one that m is addressed to.
func Deliver(node Node, m Message) Effects {
	return run(m.To, func(env *Env) { node.Receive(env, m.From, m.Body) })
}

func run(id int, handler func(*Env)) (effects Effects) {
	defer func() {
		if cause := recover(); cause != nil {
			effects = Effects{Panic: &Violation{Property: NoPanic, Detail: fmt.Sprint(cause)}}
		}
	}()
	env := Env{self: id}
	handler(&env)
	return env.effects
}

// Judge shows the events of one step to monitor, which may be nil, and returns
// the first violation, if any.
func Judge(monitor Monitor, id int, events []any) *Violation {
	if monitor == nil {
		return nil
	}
	for _, event := range events {
		err := monitor.Observe(id, event)
		if named := (*Violation)(nil); errors.As(err, &named) {
			return &Violation{Property: named.Property, Detail: named.Detail}
		} else if err != nil {
			return &Violation{Property: Invariant, Detail: err.Error()}
		}
	}
	return nil
}

// Properties that the checker names itself.
const (
	NoPanic   = "no panic"
	Invariant = "invariant" // a monitor's error that names no property
)

// Violation is a broken promise.
type Violation struct {
	// Property names the promise. Shrinking keeps it the same.
	Property string `json:"property"`
	// Detail says in words what happened.
	Detail string `json:"detail"`
	// Steps lead from the start to the violation, when given to [Run.Do] in
	// order. A search fills them in.
	Steps []Step `json:"steps,omitempty"`
}

func (v *Violation) Error() string { return v.Property + ": " + v.Detail }

// ErrNondeterministic is wrapped by the error of a search that saw the same
// inputs lead to different results.
var ErrNondeterministic = errors.New("the handlers are not deterministic (look for map order, clocks, chance, and state shared between nodes)")
