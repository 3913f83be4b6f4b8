// Package locks is a small system with a known bug, for the checker's own tests.
package locks

import (
	"fmt"

	"github.com/verdict-project/verdict/check"
)

// Request is what a client sends. It is written to trip up a page that fails to escape it.
const Request = "lock </script>"

// Service is a server that grants one lock, and two clients that want it.
// Unless durable is set, the server forgets the holder when it crashes.
func Service(durable bool) *check.System {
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
func (c *client) Act(env *check.Env, _ string) { env.Send(0, Request) }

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
