// Package mutex is the mutual exclusion of Lamport's "Time, Clocks, and the Ordering of
// Events in a Distributed System" (1978). It is right only on links that keep their order
// and lose nothing, and its tests show both halves of that.
package mutex

import (
	"fmt"

	"github.com/verdict-project/verdict/check"
)

// The messages. Each bears its sender's clock.
type (
	request struct{ At int }
	ack     struct{ At int }
	release struct{ At int }
)

// process is one of those that want the lock.
type process struct {
	id, clock int
	// For each process, requested is the time of its open request or 0, and heard is that
	// of its latest message.
	requested, heard []int
	inside           bool
}

func (p *process) Actions() []check.Action {
	switch {
	case p.inside:
		return []check.Action{{Name: "leave"}}
	case p.requested[p.id] == 0:
		return []check.Action{{Name: "request", Budget: "requests"}}
	case p.isFirst():
		return []check.Action{{Name: "enter"}}
	}
	return nil
}

// isFirst reports whether the process's request is the earliest, and no earlier one can still arrive.
func (p *process) isFirst() bool {
	own := p.requested[p.id]
	before := func(at, id int) bool { return at < own || at == own && id < p.id }
	for id, at := range p.requested {
		if id != p.id && (at != 0 && before(at, id) || before(p.heard[id], id)) {
			return false
		}
	}
	return true
}

func (p *process) Act(env *check.Env, action string) {
	switch action {
	case "request":
		p.clock++
		p.requested[p.id] = p.clock
		p.broadcast(env, request{p.clock})
	case "enter":
		p.inside = true
		env.Observe("enters")
		env.Reach("entered")
	case "leave":
		p.inside, p.requested[p.id] = false, 0
		env.Observe("leaves")
		p.broadcast(env, release{p.clock})
	}
}

func (p *process) Receive(env *check.Env, from int, message any) {
	switch m := message.(type) {
	case request:
		p.hear(from, m.At)
		p.clock++
		p.requested[from] = m.At
		env.Send(from, ack{p.clock})
	case ack:
		p.hear(from, m.At)
	case release:
		p.hear(from, m.At)
		p.requested[from] = 0
	}
}

func (p *process) hear(from, at int) {
	p.heard[from], p.clock = max(p.heard[from], at), max(p.clock, at)
}

func (p *process) broadcast(env *check.Env, message any) {
	for id := range p.requested {
		if id != p.id {
			env.Send(id, message)
		}
	}
}

// exclusion is the promise: one process at most is inside.
type exclusion struct{ held bool }

func (e *exclusion) Observe(node int, event any) error {
	if event == "enters" && e.held {
		return fmt.Errorf("p%d enters while another process is inside", node)
	}
	e.held = event == "enters"
	return nil
}

// System returns some processes that make so many requests between them.
func System(processes, requests int, network check.Network) *check.System {
	sys := &check.System{
		Name:       "Lamport's mutual exclusion",
		Network:    network,
		Budgets:    map[string]int{"requests": requests},
		Goals:      []string{"entered"},
		NewMonitor: func() check.Monitor { return &exclusion{} },
		NewNode: func(id int) check.Node {
			return &process{id: id, requested: make([]int, processes), heard: make([]int, processes)}
		},
	}
	for id := range processes {
		sys.Nodes = append(sys.Nodes, fmt.Sprint("p", id))
	}
	return sys
}
