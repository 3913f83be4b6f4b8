package exhaust_test

import (
	"context"
	"fmt"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/exhaust"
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
	report, err := exhaust.Search(context.Background(), system, check.Options{})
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
