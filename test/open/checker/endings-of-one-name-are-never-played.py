"""The library calls a system "safe, and complete" although one of its endings fails: of endings with one Name, only the first is played.

Three nodes have an ending for each majority, made in a loop, and all are named "a majority is connected". Only a can lead,
so b and c by themselves never decide. The report says "from each all 3 endings", and "safe". Nothing asks that names differ.
That breaks docs/check-your-protocol.md: endings "are played from every state", and "A search ends in an error, not a verdict,
if it could not be trusted". Cause: playEndings (check/search/exhaustive.go) plays an ending by its name, and Run.end
(check/ending.go) takes the first of that name. With CONTROL=1 the names differ, and the violation is found.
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
	id      int
	decided bool
}

func (n *node) Actions() []check.Action {
	if n.id != 0 { // the bug: nobody takes over from a
		return nil
	}
	return []check.Action{{Name: "lead"}}
}
func (n *node) Act(env *check.Env, _ string) { env.Send(1, "accept"); env.Send(2, "accept") }
func (n *node) Receive(env *check.Env, from int, m any) {
	if m == "accept" {
		env.Send(from, "accepted")
	} else {
		n.decided = true
	}
}

func main() {
	sys := &check.System{Name: "one leader", Nodes: []string{"a", "b", "c"}, NewNode: func(id int) check.Node { return &node{id: id} }}
	for _, pair := range [][]int{{0, 1}, {0, 2}, {1, 2}} {
		name := "a majority is connected"
		if os.Args[1] == "control" {
			name += fmt.Sprint(" ", pair)
		}
		sys.Endings = append(sys.Endings, check.Ending{Name: name, Nodes: pair, Play: func(run *check.Run, _ func(string)) *check.Violation {
			for range 5 {
				for _, step := range run.Enabled() {
					run.Do(step)
				}
			}
			if run.Nodes[pair[0]].(*node).decided || run.Nodes[pair[1]].(*node).decided {
				return nil
			}
			return &check.Violation{Property: "progress", Detail: fmt.Sprint("the nodes ", pair, " never decide")}
		}})
	}
	report, err := search.Run(context.Background(), sys, search.Options{})
	if err != nil {
		fmt.Println("outcome: error:", err)
		return
	}
	fmt.Printf("%voutcome: %s\\n", report, report.Outcome)
}
''', "control" if CONTROL else "one name")
if "outcome: " not in said: failed("the program gave no outcome")
sys.exit(1 if "outcome: safe" in said else 0)
