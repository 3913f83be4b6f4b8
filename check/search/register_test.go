package search_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// This is the ABD register as Stateright's examples have it: servers run the two phases for
// their clients, each of which writes once and then reads.

type registerMessage struct {
	Kind           string
	Request, Count int
	Writer         int
	Value          string
}

type registerServer struct {
	id   int
	held registerMessage
	// open is the client's request that is being served, and awaits the reply that it needs next.
	open   registerMessage
	client int
	awaits string
	// served keeps a duplicated request from being served again.
	served [8]bool
}

func (*registerServer) Actions() []check.Action { return nil }
func (*registerServer) Act(*check.Env, string)  {}

func (s *registerServer) adopt(m registerMessage) {
	if m.Count > s.held.Count || m.Count == s.held.Count && m.Writer > s.held.Writer {
		s.held = registerMessage{Count: m.Count, Writer: m.Writer, Value: m.Value}
	}
}

func (s *registerServer) Receive(env *check.Env, from int, body any) {
	m := body.(registerMessage)
	send := func(to int, kind string, about registerMessage) {
		about.Kind, about.Request = kind, m.Request
		env.Send(to, about)
	}
	switch awaited := m.Kind == s.awaits && m.Request == s.open.Request; {
	case (m.Kind == "put" || m.Kind == "get") && s.awaits == "" && !s.served[m.Request]:
		s.open, s.client, s.awaits, s.served[m.Request] = m, from, "held", true
		send(1-s.id, "query", registerMessage{})
	case m.Kind == "query":
		send(from, "held", s.held)
	case m.Kind == "held" && awaited:
		if s.adopt(m); s.open.Kind == "put" {
			s.held = registerMessage{Count: s.held.Count + 1, Writer: s.id, Value: s.open.Value}
		}
		s.open.Value, s.awaits = s.held.Value, "recorded"
		send(from, "record", s.held)
	case m.Kind == "record":
		s.adopt(m)
		send(from, "recorded", registerMessage{})
	case m.Kind == "recorded" && awaited:
		send(s.client, "done", registerMessage{Value: s.open.Value})
		s.open, s.client, s.awaits = registerMessage{}, 0, ""
	}
}

type registerClient struct{ id, calls int }

func (c *registerClient) Actions() []check.Action {
	if c.calls > 0 {
		return nil
	}
	return []check.Action{{Name: "put"}}
}

func (c *registerClient) Act(env *check.Env, _ string) {
	c.calls = 1
	env.Observe(check.Call{Input: check.Write{Value: fmt.Sprint(c.id)}})
	env.Send(c.id%2, registerMessage{Kind: "put", Request: 2 * c.id, Value: fmt.Sprint(c.id)})
}

func (c *registerClient) Receive(env *check.Env, _ int, body any) {
	m := body.(registerMessage)
	if m.Request != 2*c.id+c.calls-1 {
		return
	}
	if c.calls++; c.calls == 2 {
		env.Observe(check.Return{})
		env.Observe(check.Call{Input: check.Read{}})
		env.Send(1-c.id%2, registerMessage{Kind: "get", Request: 2*c.id + 1})
	} else {
		env.Observe(check.Return{Output: m.Value})
		env.Reach("read " + m.Value)
	}
}

func TestASmallRegisterIsProvedOnEveryNetwork(t *testing.T) {
	skipUnlessHeavy(t)
	for _, network := range networks {
		sys := &check.System{
			Nodes: []string{"s0", "s1", "c2", "c3"}, Network: network, NewMonitor: check.Register(""), Goals: []string{"read 2", "read 3"},
			NewNode: func(id int) check.Node {
				if id < 2 {
					return &registerServer{id: id}
				}
				return &registerClient{id: id}
			},
		}
		t.Log(network, ": ", require(t, check.Safe, sys, search.Options{}).Figures())
	}
}
