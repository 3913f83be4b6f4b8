package check

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Message is a message on the network.
type Message struct {
	From, To int
	Body     any
}

// Delivery returns the step that delivers m.
func (m Message) Delivery() Step {
	return Step{Node: m.To, From: m.From, Message: snapshot.Text(m.Body)}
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
	// Panic is set if the handler panicked or sent to no node. The step then has no
	// other effect, and the node must not be used again.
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

func run(id int, handler func(*Env)) Effects {
	var step struct { // in one allocation
		env     Env
		effects Effects
	}
	step.env = Env{self: id, effects: &step.effects}
	panicked := guard(func() { handler(&step.env) })
	if step.env.effects = nil; panicked != nil {
		return Effects{Panic: panicked}
	}
	return step.effects
}

// guard calls the code being checked, and returns its panic as a violation.
func guard(code func()) (panicked *Violation) {
	returned := false
	defer func() {
		if cause := recover(); cause != nil {
			panicked = &Violation{Property: NoPanic, Detail: fmt.Sprint(cause), Stack: stack()}
		} else if !returned {
			// A search would lose this worker, and could take its share of the work for done.
			panic("check: a handler or monitor ended its goroutine, as t.Fatal does; it must panic instead")
		}
	}()
	code()
	returned = true
	return nil
}

// stack lists the calls from guard down to the panic that it is recovering from.
func stack() string {
	const own = "github.com/verdict-project/verdict/check."
	callers := make([]uintptr, 64)
	var lines []string
	for frames, more := runtime.CallersFrames(callers[:runtime.Callers(3, callers)]), true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); frame.Function == own+"guard" {
			break
		} else if !strings.HasPrefix(frame.Function, "runtime.") && !strings.HasPrefix(frame.Function, own) {
			lines = append(lines, fmt.Sprintf("%s (%s:%d)", frame.Function[strings.LastIndex(frame.Function, "/")+1:], frame.File, frame.Line))
		}
	}
	return strings.Join(lines, "\n")
}

// Addressed returns the effects as they are if each message is for one of so many
// nodes, and otherwise those of a step that broke the promise [ValidDestination].
func (e Effects) Addressed(nodes int) Effects {
	for _, m := range e.Sent {
		if m.To < 0 || m.To >= nodes {
			detail := fmt.Sprintf("node %d sends %s to node %d, but the nodes are 0 to %d", m.From, m.Delivery().Message, m.To, nodes-1)
			return Effects{Panic: &Violation{Property: ValidDestination, Detail: detail}}
		}
	}
	return e
}

// Judge shows the events of one step to monitor, which may be nil, and returns
// the first violation, if any.
func Judge(monitor Monitor, id int, events []any) *Violation {
	if monitor == nil {
		return nil
	}
	for _, event := range events {
		var err error
		if panicked := guard(func() { err = monitor.Observe(id, event) }); panicked != nil {
			return panicked
		} else if errors.Is(err, ErrInvalid) {
			return &Violation{Property: Checkable, Detail: strings.TrimPrefix(err.Error(), ErrInvalid.Error()+": ")}
		} else if named, ok := errors.AsType[*Violation](err); ok && named != nil {
			return &Violation{Property: named.Property, Detail: named.Detail}
		} else if err != nil {
			return &Violation{Property: Invariant, Detail: fmt.Sprint(err)}
		}
	}
	return nil
}

// Properties that the checker names itself.
const (
	NoPanic          = "no panic"
	ValidDestination = "valid destination"
	Invariant        = "invariant" // a monitor's error that names no property
	// Checkable is broken by a run that shows the system to be invalid. A search returns that as [ErrInvalid].
	Checkable = "checkable"
)

// Violation is a broken promise.
type Violation struct {
	// Property names the promise. Shrinking keeps it the same.
	Property string `json:"property"`
	// Detail says in words what happened.
	Detail string `json:"detail"`
	// Stack lists the calls that led to a panic, the innermost first, one on each line.
	Stack string `json:"stack,omitempty" check:"-"`
	// Steps lead from the start to the violation, when given to [Run.Do] in
	// order. A search fills them in.
	Steps []Step `json:"steps,omitempty"`
}

func (v *Violation) Error() string { return v.Property + ": " + v.Detail }

// After returns a copy of v with the steps that lead to it.
func (v *Violation) After(steps []Step) *Violation {
	found := *v
	found.Steps = steps
	return &found
}

var (
	// ErrInvalid is wrapped by the error of a search of a system that breaks a rule of
	// this package, so that no verdict on it could be trusted.
	ErrInvalid = errors.New("the system cannot be checked")
	// ErrNondeterministic is the kind of ErrInvalid in which the same inputs led to different results.
	ErrNondeterministic = fmt.Errorf("%w, because it is not deterministic (look for map order, clocks, chance, and state outside the node)", ErrInvalid)
)

// Offered returns a node's actions, or an error that wraps [ErrInvalid] if they break a rule of [Action].
func (s *System) Offered(id int, node Node) (actions []Action, err error) {
	invalid := func(format string, args ...any) ([]Action, error) {
		return nil, fmt.Errorf("%w: %s %s", ErrInvalid, s.Nodes[id], fmt.Sprintf(format, args...))
	}
	if panicked := guard(func() { actions = node.Actions() }); panicked != nil {
		return invalid("panics in Actions: %s\n%s", panicked.Detail, panicked.Stack)
	}
	for i, action := range actions {
		_, listed := s.Budgets[action.Budget]
		switch {
		case action.Name == "":
			return invalid("offers an action with no name")
		case slices.ContainsFunc(actions[:i], func(a Action) bool { return a.Name == action.Name }):
			return invalid("offers the action %q twice", action.Name)
		case action.Budget != "" && !listed:
			return invalid("offers the action %q, whose budget %q is not in System.Budgets (list it as 0 to turn the action off)", action.Name, action.Budget)
		}
	}
	return actions, nil
}
