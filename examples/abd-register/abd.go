// Package abd is the shared register of Attiya, Bar-Noy and Dolev (1995), for many writers.
// Each operation asks a majority for its latest value, and then stores a value at a majority.
// Its tests show that it is linearizable, and that it is not if a read skips the second phase.
package abd

import (
	"fmt"

	"github.com/verdict-project/verdict/check"
)

// version is a value, with the count and the writer that order it.
type version struct {
	Count, Writer int
	Value         string
}

func latest(a, b version) version {
	if b.Count > a.Count || b.Count == a.Count && b.Writer > a.Writer {
		return b
	}
	return a
}

// The messages. Op numbers the operations of one client.
type (
	query struct{ Op int }
	reply struct {
		Op   int
		Held version
	}
	store struct {
		Op  int
		New version
	}
	stored struct{ Op int }
)

type server struct{ held version }

func (*server) Actions() []check.Action { return nil }
func (*server) Act(*check.Env, string)  {}

func (s *server) Receive(env *check.Env, from int, message any) {
	switch m := message.(type) {
	case query:
		env.Send(from, reply{m.Op, s.held})
	case store:
		s.held = latest(s.held, m.New)
		env.Send(from, stored{m.Op})
	}
}

// Config describes a system. The servers are the first nodes, and the clients follow.
type Config struct {
	Servers, Clients, Writes, Reads int
	Network                         check.Network
	// Hasty is the mistake: a read returns its value without storing it at a majority.
	Hasty bool
}

type client struct {
	Config
	id, op int
	open   *operation
}

type operation struct {
	// write is the value to write, or "" for a read.
	write   string
	storing bool
	best    version
	// answered has the servers that have answered in this phase.
	answered map[int]bool
}

func (c *client) Actions() []check.Action {
	if c.open != nil {
		return nil
	}
	return []check.Action{{Name: "write", Budget: "writes"}, {Name: "read", Budget: "reads"}}
}

func (c *client) Act(env *check.Env, action string) {
	c.op++
	c.open = &operation{answered: map[int]bool{}}
	if action == "write" {
		c.open.write = fmt.Sprintf("v%d.%d", c.id, c.op)
		env.Observe(check.Call{Input: check.Write{Value: c.open.write}})
	} else {
		env.Observe(check.Call{Input: check.Read{}})
	}
	c.broadcast(env, query{c.op})
}

func (c *client) Receive(env *check.Env, from int, message any) {
	o := c.open
	if m, ok := message.(reply); ok && o != nil && m.Op == c.op && !o.storing {
		o.best = latest(o.best, m.Held)
	} else if m, ok := message.(stored); !ok || o == nil || m.Op != c.op {
		return
	}
	if o.answered[from] = true; len(o.answered) <= c.Servers/2 {
		return
	}
	switch {
	case o.storing && o.write != "":
		c.open = nil
		env.Observe(check.Return{})
		env.Reach("written")
	case o.storing || c.Hasty && o.write == "":
		c.open = nil
		env.Observe(check.Return{Output: o.best.Value})
		env.Reach("read")
	default:
		if o.storing, o.answered = true, map[int]bool{}; o.write != "" {
			o.best = version{o.best.Count + 1, c.id, o.write}
		}
		c.broadcast(env, store{c.op, o.best})
	}
}

func (c *client) broadcast(env *check.Env, message any) {
	for id := range c.Servers {
		env.Send(id, message)
	}
}

// System returns the system to check.
func (c Config) System() *check.System {
	sys := &check.System{
		Name:       "ABD register",
		Network:    c.Network,
		Budgets:    map[string]int{"writes": c.Writes, "reads": c.Reads},
		Goals:      []string{"written", "read"},
		NewMonitor: check.Register(""),
		NewNode: func(id int) check.Node {
			if id < c.Servers {
				return &server{}
			}
			return &client{Config: c, id: id}
		},
	}
	for id := range c.Servers {
		sys.Nodes = append(sys.Nodes, fmt.Sprint("server ", id))
	}
	for id := range c.Clients {
		sys.Nodes = append(sys.Nodes, fmt.Sprint("client ", c.Servers+id))
	}
	return sys
}
