// Package toy holds small protocols for the checker's own tests.
package toy

import (
	"bytes"
	"context"
	"fmt"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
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

// Verify checks a certificate against a system, whichever it names.
func Verify(ctx context.Context, file []byte, system *check.System) error {
	_, err := certificate.Verify(ctx, bytes.NewReader(file), func(string) (*check.System, error) { return system, nil })
	return err
}

// LockRequest is what a client sends. It is written to trip up a page that fails to escape it.
const LockRequest = "lock </script>"

// Locks is a server that grants one lock, and two clients that want it.
// Unless durable is set, the server forgets the holder when it crashes.
func Locks(durable bool) *check.System {
	return &check.System{
		Name:    "lock service",
		Nodes:   []string{"server", "ann", "bob"},
		Budgets: map[string]int{"crashes": 2},
		NewNode: func(id int) check.Node {
			if id == 0 {
				return &server{durable: durable}
			}
			return &client{}
		},
		NewMonitor: func() check.Monitor { return &oneHolder{} },
	}
}

type server struct {
	durable bool `check:"-"`
	holder  int
}

func (s *server) String() string          { return fmt.Sprintf("role: server\nholder: %d", s.holder) }
func (s *server) Actions() []check.Action { return []check.Action{{Name: "crash", Budget: "crashes"}} }

func (s *server) Act(*check.Env, string) {
	if !s.durable {
		s.holder = 0
	}
}

func (s *server) Receive(env *check.Env, from int, _ any) {
	if s.holder == 0 || s.holder == from {
		s.holder = from
		env.Send(from, "granted")
	}
}

type client struct{ holds bool }

func (c *client) Actions() []check.Action      { return []check.Action{{Name: "ask"}} }
func (c *client) Act(env *check.Env, _ string) { env.Send(0, LockRequest) }

func (c *client) Receive(env *check.Env, _ int, _ any) {
	if !c.holds {
		c.holds = true
		env.Observe("holds the lock")
	}
}

type oneHolder struct{ taken bool }

func (m *oneHolder) Observe(int, any) error {
	if m.taken {
		return &check.Violation{Property: "exclusion", Detail: "two clients hold the lock"}
	}
	m.taken = true
	return nil
}
