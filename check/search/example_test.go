package search_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
)

// caller asks node 1 until it has a reply, but gives up after three tries.
type caller struct {
	tries    int
	answered bool
}

func (c *caller) Actions() []check.Action {
	if c.answered || c.tries == 3 {
		return nil
	}
	return []check.Action{{Name: "ask"}}
}

func (c *caller) Act(env *check.Env, _ string) { c.tries++; env.Send(1, "ping") }
func (c *caller) Receive(*check.Env, int, any) { c.answered = true }

type echo struct{}

func (*echo) Actions() []check.Action                 { return nil }
func (*echo) Act(*check.Env, string)                  {}
func (*echo) Receive(env *check.Env, from int, _ any) { env.Send(from, "pong") }

// heal lets the caller ask once more, and loses nothing.
func heal(run *check.Run, _ func(string)) *check.Violation {
	effects, _ := run.Do(check.Step{Node: 0, Action: "ask"})
	for len(effects.Sent) > 0 {
		effects, _ = run.Do(effects.Sent[0].Delivery())
	}
	if !run.Nodes[0].(*caller).answered {
		return &check.Violation{Property: "progress", Detail: "the caller waits for ever"}
	}
	return nil
}

// A caller that gives up is safe, but there is a state from which it makes no progress.
func Example() {
	system := &check.System{
		Name:    "echo",
		Nodes:   []string{"caller", "echo"},
		NewNode: func(id int) check.Node { return []check.Node{&caller{}, &echo{}}[id] },
		Endings: []check.Ending{{Name: "the network heals", Play: heal}},
	}
	report, err := search.Exhaustive(context.Background(), system, search.Options{})
	if err != nil {
		panic(err)
	}
	found, err := trace.New(system, report.Violation)
	if err != nil {
		panic(err)
	}
	fmt.Println(found.Detail, found.Steps)
	// Output: the caller waits for ever [caller: ask caller: ask caller: ask everyone: the network heals]
}

// holder passes a token to the other of two nodes, and takes any token that arrives.
type holder struct {
	id    int
	token bool
}

func (h *holder) Actions() []check.Action {
	if !h.token {
		return nil
	}
	return []check.Action{{Name: "pass", Budget: "passes"}}
}

func (h *holder) Act(env *check.Env, _ string) { h.token = false; env.Send(1-h.id, "token") }
func (h *holder) Receive(*check.Env, int, any) { h.token = true }

// Nothing here shows a monitor anything, so no promise can break. But the lemma
// that any proof would need does, as soon as a message arrives twice.
func Example_lemma() {
	system := &check.System{
		Name:    "token",
		Nodes:   []string{"left", "right"},
		NewNode: func(id int) check.Node { return &holder{id: id, token: id == 0} },
		Budgets: map[string]int{"passes": 2},
		Argument: check.Argument{
			Node:    func(n check.Node) any { return n.(*holder).token },
			Message: func(check.Message) any { return nil },
			Lemmas: []check.Lemma{{Name: "there is one token", Check: func(nodes, _ []any) error {
				if nodes[0].(bool) && nodes[1].(bool) {
					return errors.New("both hold it")
				}
				return nil
			}}},
		},
	}
	report, err := search.Sample(context.Background(), system, search.Options{Runs: 1000})
	if err != nil {
		panic(err)
	}
	found, err := trace.New(system, report.Violation)
	if err != nil {
		panic(err)
	}
	fmt.Println(report.Outcome, "at", found.Property)
	for _, step := range found.Steps {
		fmt.Println(step)
	}
	// Output:
	// doubtful at the lemma that there is one token
	// left: pass
	// right <- left: token
	// right: pass
	// right <- left: token
	// left <- right: token
	// everyone: see whether there is one token
}
