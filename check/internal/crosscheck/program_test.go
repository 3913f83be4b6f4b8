package crosscheck

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
)

// program is a system given as a table: a list of rules for each node.
type program [][]rule

// rule says what a node does on one input in one state. Nodes begin in state 0.
type rule struct {
	in int
	// on is the body of a message, or else action is the name of an action.
	on, action, budget string

	to     int
	send   []send
	show   string // an event for the monitor
	panics bool
}

type send struct {
	to   int
	body string
}

// system makes a goal of every rule, so that a search must fire all that can fire.
func (p program) system(name string, budgets map[string]int, newMonitor func() check.Monitor) *check.System {
	sys := &check.System{
		Name: name, Budgets: budgets, NewMonitor: newMonitor,
		Repeats: 1, // a table is deterministic, and there are thousands of searches
		NewNode: func(id int) check.Node { return &actor{id: id, rules: p[id]} },
	}
	for id, rules := range p {
		sys.Nodes = append(sys.Nodes, string(rune('a'+id)))
		for i := range rules {
			sys.Goals = append(sys.Goals, goal(id, i))
		}
	}
	return sys
}

func goal(node, rule int) string { return fmt.Sprintf("%c%d", 'a'+node, rule) }

type actor struct {
	id, state int
	rules     []rule `check:"-"`
}

func (a *actor) Actions() (actions []check.Action) {
	for _, r := range a.rules {
		if r.in == a.state && r.action != "" {
			actions = append(actions, check.Action{Name: r.action, Budget: r.budget})
		}
	}
	return actions
}

func (a *actor) Act(env *check.Env, action string) { a.fire(env, "", action) }

func (a *actor) Receive(env *check.Env, _ int, body any) { a.fire(env, body.(string), "") }

func (a *actor) fire(env *check.Env, on, action string) {
	i := slices.IndexFunc(a.rules, func(r rule) bool { return r.in == a.state && r.on == on && r.action == action })
	if i < 0 {
		return
	}
	r := a.rules[i]
	if r.panics {
		panic("rule " + goal(a.id, i))
	}
	a.state = r.to
	env.Reach(goal(a.id, i))
	for _, m := range r.send {
		env.Send(m.to, m.body)
	}
	if r.show != "" {
		env.Observe(r.show)
	}
}

// automaton is a monitor given as a function. A negative state is a violation.
type automaton struct {
	state int
	next  func(state int, event string) int `check:"-"`
}

func monitorOf(next func(state int, event string) int) func() check.Monitor {
	return func() check.Monitor { return &automaton{next: next} }
}

func (m *automaton) Observe(_ int, event any) error {
	if m.state = m.next(m.state, event.(string)); m.state < 0 {
		return fmt.Errorf("saw %v", event)
	}
	return nil
}
