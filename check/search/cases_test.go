package search_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

type tally struct{ answers, doubts atomic.Int64 }

// byCases returns the proof by cases, with its certificates verified. That search
// may end in doubt, and a complete one then answers for it: doubt is allowed, but no
// wrong answer is. It counts how often each happens.
func byCases(t *testing.T, count *tally) method {
	return method{name: "cases", run: func(ctx context.Context, sys *check.System) (check.Report, error) {
		var written bytes.Buffer
		report, err := search.ByCases(ctx, sys, search.Options{Workers: 2, Certificate: &written})
		if err == nil && report.Outcome == check.Incomplete && ctx.Err() == nil {
			count.doubts.Add(1)
			return search.Merge(ctx, sys, search.Options{Workers: 2})
		}
		if count.answers.Add(1); err == nil && report.Outcome == check.Safe {
			if err := toy.Verify(ctx, written.Bytes(), sys); err != nil {
				t.Errorf("%s: %v", sys.Name, err)
			}
		}
		return report, err
	}}
}

// In these, many alarms are false, and the choice of leading messages varies.
func TestAProofByCasesAgreesOnProgramsThatCouldChooseEitherValue(t *testing.T) {
	t.Parallel()
	var count tally
	cases := byCases(t, &count)
	for seed := range randomPrograms / 4 {
		if sys, safe := divided(rand.New(rand.NewPCG(uint64(seed), 2))); safe {
			cases.mustPass(t, sys, nil)
		} else {
			cases.mustFind(t, sys, map[string]bool{check.Invariant: true})
		}
	}
	count.requireFewDoubts(t)
}

func (c *tally) requireFewDoubts(t *testing.T) {
	answers, doubts := c.answers.Load(), c.doubts.Load()
	if t.Logf("proofs by cases: %d answers, %d doubts", answers, doubts); doubts > answers/10 {
		t.Error("too many ended in doubt")
	}
}

// Each of two replies would do for a, so it rests on neither. If it were taken to
// rest on b's, then b could not also announce the other value.
func TestAProofByCasesHoldsNobodyToAReplyThatWasNotNeeded(t *testing.T) {
	tell := []send{{b, "s"}}
	for name, rules := range map[string][]rule{
		"on the way to the event":  {{on: "p", to: 1}, {on: "q", to: 1}, {in: 1, action: "announce", to: 2, show: "x", send: tell}},
		"in the step of the event": {{on: "p", to: 1, show: "x", send: tell}, {on: "q", to: 1, show: "x", send: tell}},
	} {
		sys := program{
			a: rules,
			b: {{action: "start", to: 1, send: []send{{c, "r"}}}, {in: 1, action: "reply", to: 2, send: []send{{a, "p"}}}, {in: 1, on: "s", to: 3, show: "w"}},
			c: {{on: "r", to: 1, send: []send{{a, "q"}}}},
		}.system(name, nil, oneValue)
		sys.Goals = nil
		byCases(t, new(tally)).mustFind(t, sys, map[string]bool{check.Invariant: true})
	}
}

// oneValue takes w and y for one value, and x and z for another.
var oneValue = monitorOf(func(known int, event string) int {
	if value := 1 + int(event[0]%2); known == 0 || known == value {
		return value
	}
	return -1
})

// divided returns a random program that has runs for both values, and whether no
// one run has both.
func divided(random *rand.Rand) (sys *check.System, safe bool) {
	for {
		sys = forking(random)
		if want, small := plainSearch(sys, mostStates/10); small && len(want.monitors) == 3 {
			return sys, len(want.broken) == 0
		}
	}
}

// forking returns a program with many dead ends, so that what a node does rules out
// much else.
func forking(random *rand.Rand) *check.System {
	s := shape{Rand: random, nodes: 2 + random.IntN(2), states: 4, reacts: 0.6, sends: 0.55, shows: 0.25, loops: 0.05}
	p := make(program, s.nodes)
	for id := range p {
		p[id] = s.rules()
		for i, r := range p[id] {
			if r.to > r.in && s.chance(0.4) {
				p[id][i].to = s.states + i
			}
		}
	}
	sys := p.system(fmt.Sprintf("%+v", p), map[string]int{"crashes": random.IntN(3), "timeouts": random.IntN(2)}, oneValue)
	leads := bodies[:random.IntN(len(bodies)+1)]
	sys.Goals, sys.Leads = nil, func(body any) bool { return strings.Contains(leads, body.(string)) }
	return sys
}
