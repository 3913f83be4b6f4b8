// Package toy holds a small protocol for the tests of the verifiers.
package toy

import (
	"fmt"

	"github.com/verdict-project/verdict/check"
)

// Ballots is a small Paxos, large enough to need every kind of box. Two of its
// three members propose their own id, each with that id plus one as its ballot.
// With forgetful set, a crash loses a member's vote, and it is not safe.
func Ballots(forgetful bool) *check.System {
	return &check.System{
		Name: "ballots", Nodes: []string{"a", "b", "c"}, Budgets: map[string]int{"crashes": 1},
		Repeats:    1, // it is deterministic, and tests search it thousands of times
		NewNode:    func(id int) check.Node { return &member{id: id, forgetful: forgetful} },
		NewMonitor: func() check.Monitor { return new(agreement) },
		Leads:      func(message any) bool { return message.(note).Kind == "prepare" || message.(note).Kind == "accept" },
	}
}

type note struct {
	Kind                 string
	Ballot, Voted, Value int
}

type member struct {
	id                     int
	forgetful              bool
	proposed               bool
	promised, voted, value int
	round                  round
}

type round struct {
	awaits       string
	acks         [3]bool
	voted, value int
}

func (m *member) Actions() []check.Action {
	actions := []check.Action{{Name: "crash", Budget: "crashes"}}
	if m.id < 2 && !m.proposed {
		actions = append(actions, check.Action{Name: "propose"})
	}
	return actions
}

func (m *member) Act(env *check.Env, action string) {
	if action == "propose" {
		m.proposed = true
		m.ask(env, note{Kind: "prepare", Ballot: m.id + 1, Value: m.id + 1}, "promise")
	} else if m.round = (round{}); m.forgetful {
		m.voted, m.value = 0, 0
	}
}

func (m *member) ask(env *check.Env, n note, reply string) {
	m.round = round{awaits: reply, value: n.Value}
	for to := range 3 {
		env.Send(to, n)
	}
}

func (m *member) Receive(env *check.Env, from int, message any) {
	switch n, r := message.(note), &m.round; {
	case n.Kind == "prepare" && n.Ballot >= m.promised:
		m.promised = n.Ballot
		env.Send(from, note{"promise", n.Ballot, m.voted, m.value})
	case n.Kind == "accept" && n.Ballot >= m.promised:
		m.promised, m.voted, m.value = n.Ballot, n.Ballot, n.Value
		env.Send(from, note{Kind: "accepted", Ballot: n.Ballot})
	case n.Kind == r.awaits && !r.acks[from]:
		if n.Voted > r.voted {
			r.voted, r.value = n.Voted, n.Value
		}
		if first := r.acks == [3]bool{}; first {
			r.acks[from] = true
		} else if n.Kind == "promise" {
			m.ask(env, note{Kind: "accept", Ballot: n.Ballot, Value: r.value}, "accepted")
		} else {
			env.Observe(r.value)
			*r = round{}
		}
	}
}

type agreement int

func (a *agreement) Observe(_ int, event any) error {
	if *a != 0 && int(*a) != event {
		return fmt.Errorf("both %d and %d were decided", *a, event)
	}
	*a = agreement(event.(int))
	return nil
}
