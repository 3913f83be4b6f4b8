"""Within an ending, Run.Enabled offers a message again and again on a FIFO network, so a system that never makes progress is "safe".

b needs two votes, and only one is ever sent. The ending takes the steps that run.Enabled() lists, which is documented as "every step
that can be taken now". It lists the vote again, b counts it twice, and the report says "safe" under the bound "first-in-first-out links
that lose nothing". In the same way a sound protocol is blamed for a duplicate. That breaks docs/check-your-protocol.md: FIFO does not
duplicate, and a search that could not be trusted "ends in an error". Cause: forEnding (check/ending.go) does not copy the
network. Ending.Play asks for an order that the network would allow, but nothing tests that. CONTROL=1 takes each step only once.
"""
import sys
from checkerlib import CONTROL, failed, go_program

said = go_program('''package main

import (
	"context"
	"fmt"
	"os"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

type node struct {
	id, votes  int
	calm, sent bool
}

func (n *node) Actions() []check.Action {
	if n.id != 0 || n.sent || !n.calm {
		return nil
	}
	return []check.Action{{Name: "vote"}}
}
func (n *node) Act(env *check.Env, _ string) { n.sent = true; env.Send(1, "vote") }
func (n *node) Receive(*check.Env, int, any) { n.votes++ }

func main() {
	sys := &check.System{Name: "one vote short", Nodes: []string{"a", "b"}, Network: check.FIFO, NewNode: func(id int) check.Node { return &node{id: id} }}
	sys.Endings = []check.Ending{{Name: "all is calm", Play: func(run *check.Run, _ func(string)) *check.Violation {
		run.Nodes[0].(*node).calm = true
		taken := map[check.Step]bool{}
		for range 5 {
			for _, step := range run.Enabled() {
				if !taken[step] {
					run.Do(step)
				}
				taken[step] = os.Args[1] == "control"
			}
		}
		if run.Nodes[1].(*node).votes < 2 {
			return &check.Violation{Property: "progress", Detail: "b never has two votes"}
		}
		return nil
	}}}
	report, err := search.Run(context.Background(), sys, search.Options{})
	if err != nil {
		fmt.Println("outcome: error:", err)
		return
	}
	fmt.Printf("%voutcome: %s\\n", report, report.Outcome)
}
''', "control" if CONTROL else "all that is enabled")
if "outcome: " not in said: failed("the program gave no outcome")
sys.exit(1 if "outcome: safe" in said else 0)
