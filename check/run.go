package check

import (
	"errors"
	"fmt"
	"slices"
)

// Run is one execution of a system, with no reduction. It defines what the
// searches explore: any message that was ever sent can be delivered at any
// time. One that is never delivered was dropped, and one that is delivered
// again was duplicated.
type Run struct {
	Nodes   []Node
	Monitor Monitor // nil if the system has none
	// Left is what remains of each budget.
	Left map[string]int

	sent       map[Step]Message
	deliveries []Step   // the keys of sent, oldest first
	endings    []Ending `check:"-"`
	ended      bool
}

// ErrNotEnabled is wrapped by the error for a step that cannot be taken now.
var ErrNotEnabled = errors.New("step is not enabled")

// Start returns a run in which nothing has happened yet.
func (s *System) Start() *Run {
	r := &Run{Left: map[string]int{}, sent: map[Step]Message{}, endings: s.Argument.endings(s.Endings)}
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
		for _, action := range node.Actions() {
			if r.affords(action) {
				steps = append(steps, Step{Node: id, Action: action.Name})
			}
		}
	}
	return append(steps, r.deliveries...)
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
	if effects.Panic != nil {
		return effects, effects.Panic
	}
	for _, m := range effects.Sent {
		delivery := m.Delivery()
		if _, known := r.sent[delivery]; !known {
			r.sent[delivery] = m
			r.deliveries = append(r.deliveries, delivery)
		}
	}
	if violation := Judge(r.Monitor, step.Node, effects.Events); violation != nil {
		return effects, violation
	}
	return effects, nil
}

func (r *Run) handle(step Step) (Effects, bool) {
	if r.ended || step.Node < 0 || step.Node >= len(r.Nodes) {
		return Effects{}, false
	}
	node := r.Nodes[step.Node]
	if step.Action == "" {
		m, ok := r.sent[step]
		if !ok {
			return Effects{}, false
		}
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
