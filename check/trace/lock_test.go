package trace_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/trace"
)

// lockService is a server that grants one lock, and two clients that want it.
// Unless durable is set, the server forgets the holder when it crashes.
func lockService(durable bool) *check.System {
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
func (c *client) Act(env *check.Env, _ string) { env.Send(0, "lock </script>") }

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

// rambling is a run of lockService(false) that takes the long way round.
func rambling() *check.Violation {
	ask := func(id int) check.Step { return check.Step{Node: id, Action: "ask"} }
	lock := func(id int) check.Step { return check.Step{From: id, Message: "lock </script>"} }
	granted := func(id int) check.Step { return check.Step{Node: id, Message: "granted"} }
	crash := check.Step{Action: "crash"}
	return &check.Violation{Property: "exclusion", Steps: []check.Step{
		crash, ask(1), ask(2), ask(1), lock(1), lock(2), granted(1), lock(1), granted(1), crash, ask(2), lock(2), lock(1), granted(2), ask(1),
	}}
}

func lockTrace(t testing.TB) *trace.Trace {
	t.Helper()
	found, err := trace.New(lockService(false), rambling())
	if err != nil {
		t.Fatal(err)
	}
	return found
}
