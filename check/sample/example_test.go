package sample_test

import (
	"context"
	"errors"
	"fmt"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/sample"
	"github.com/verdict-project/verdict/check/trace"
)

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
	report, err := sample.Search(context.Background(), system, sample.Options{Runs: 1000})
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
