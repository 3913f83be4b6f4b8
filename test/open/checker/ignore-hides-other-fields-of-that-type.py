"""check.Ignore leaves out more than the path that it is given, and a broken system is then "safe, and complete".

A replica has two fields of one type, `stats` and `round`. The user calls check.Ignore[replica]("stats.n"), and truly no handler
looks at that. But `round.n` is then left out too, so the search never gets past round 0, and misses the round in which that
number wraps. A certificate is written, and holds. That breaks check.Ignore ("Each path leads from T through
exported or unexported fields") and docs/check-your-protocol.md ("A search ends in an error, not a verdict, if it could not be
trusted"). Cause: snapshot.Ignore (check/internal/snapshot/plan.go) keeps only the path's last struct and field. The random runs
before a search expose a shallow case as "not deterministic", but have only 40 steps. CONTROL=1 ignores "stats", the same memory.
"""
import sys
from checkerlib import CONTROL, failed, go_program

said = go_program('''package main

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/certificate"
	"github.com/verdict-project/verdict/check/search"
)

type counter struct{ n uint8 }

type replica struct {
	id      int
	waiting bool
	round   counter
	stats   counter // messages received; no handler looks at it
}

func (r *replica) Actions() []check.Action {
	if r.id != 0 || r.waiting {
		return nil
	}
	return []check.Action{{Name: "begin a round"}}
}
func (r *replica) Act(env *check.Env, _ string) {
	r.round.n++
	if r.round.n == 0 { // the bug: it wraps
		panic("round 0 is used again")
	}
	r.waiting = true
	env.Send(1, "ping")
}
func (r *replica) Receive(env *check.Env, from int, m any) {
	if r.stats.n++; m == "ping" {
		env.Send(from, "pong")
	} else {
		r.waiting = false
		env.Reach("a round ends")
	}
}

func main() {
	defer func() {
		if refusal := recover(); refusal != nil {
			fmt.Println("outcome: refused:", refusal)
		}
	}()
	check.Ignore[replica](os.Args[1])
	sys := &check.System{Name: "rounds", Nodes: []string{"a", "b"}, Goals: []string{"a round ends"},
		NewNode: func(id int) check.Node { return &replica{id: id} }}
	var proof bytes.Buffer
	report, err := search.Run(context.Background(), sys, search.Options{Certificate: &proof})
	if err != nil {
		fmt.Println("outcome: error:", err)
		return
	}
	fmt.Printf("%s\\noutcome: %s\\n", report.Figures(), report.Outcome)
	if report.Outcome == check.Safe {
		_, err = certificate.Verify(context.Background(), &proof, func(string) (*check.System, error) { return sys, nil })
		fmt.Println("the certificate holds:", err == nil)
	}
}
''', "stats" if CONTROL else "stats.n")
if "outcome: " not in said: failed("the program gave no outcome")
sys.exit(1 if "outcome: safe" in said else 0)
