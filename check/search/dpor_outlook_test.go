package search_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// An outlook ends a run only where little is left that could go wrong. So these programs are
// given one fault or one goal at a time, and mostly do what an outlook does not give up on.

// quorumProgram has nodes that ask, answer, and act on the answers. They crash and time out, mostly in silence.
func quorumProgram(random *rand.Rand) program {
	s := shape{Rand: random, nodes: 3, states: 4}
	p := make(program, s.nodes)
	for id := range p {
		for state := range s.states {
			for _, body := range bodies {
				if r := (rule{in: state, on: string(body), to: min(state+s.IntN(3), s.states-1)}); s.chance(0.55) {
					if r.to > state && s.chance(0.6) {
						r.send = []send{{s.IntN(s.nodes), string(bodies[s.IntN(len(bodies))])}}
					}
					if r.to > state && s.chance(0.3) {
						r.show = string(events[s.IntN(len(events))])
					}
					p[id] = append(p[id], r)
				}
			}
			if s.chance(0.3) {
				p[id] = append(p[id], rule{in: state, action: "crash", budget: "crashes", to: s.IntN(s.states)})
			}
			if s.chance(0.2) {
				p[id] = append(p[id], rule{in: state, action: "time out", budget: "timeouts", to: s.IntN(s.states), show: []string{"", "", "w"}[s.IntN(3)]})
			}
		}
	}
	p[a] = append(p[a], rule{action: "ask", to: 1, send: []send{{b, "p"}, {c, "p"}}})
	return p
}

// lastTwo remembers the last two events in their order, so a repeat of one shows too.
var lastTwo = monitorOf(func(state int, event string) int {
	const base = len(events) + 1
	return state%base*base + 1 + int(event[0]-events[0])
})

// smallQuorumProgram returns one, how to make a system of it or of a variant, and what the plain search finds.
func smallQuorumProgram(seed int, network check.Network) (program, func(program) *check.System, outcomes) {
	for random := rand.New(rand.NewPCG(uint64(seed), 7)); ; {
		p, budgets := quorumProgram(random), map[string]int{"crashes": random.IntN(3), "timeouts": random.IntN(2)}
		monitor := []func() check.Monitor{nil, lastTwo, lastTwo}[random.IntN(3)]
		systemOf := func(p program) *check.System {
			sys := p.system(fmt.Sprint(seed, network), budgets, monitor)
			sys.Network = network
			return sys
		}
		if want, small := plainSearch(systemOf(p), mostStates); small && len(want.goals) >= fewestRules {
			return p, systemOf, want
		}
	}
}

// failingAt returns p with one rule that panics.
func (p program) failingAt(node, rule int) program {
	p = slices.Clone(p)
	p[node] = slices.Clone(p[node])
	p[node][rule].panics = true
	return p
}

func TestOutlooksHideNoSingleFaultOrGoal(t *testing.T) {
	skipUnlessHeavy(t)
	var shortened, searched atomic.Int64
	t.Cleanup(func() {
		if 4*shortened.Load() < searched.Load() {
			t.Errorf("outlooks saved runs in only %d of %d programs", shortened.Load(), searched.Load())
		}
	})
	stateless := fullyReduced()[0]
	for seed := range min(randomPrograms/2, 1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p, systemOf, want := smallQuorumProgram(seed, networks[max(0, seed%8-3)])
			sys := withoutGoals(systemOf(p))
			if searched.Add(1); runs(t, sys, search.Options{}) < runs(t, sys, search.Options{Without: search.Outlooks}) {
				shortened.Add(1)
			}
			requireAgreement(t, sys, outcomes{monitors: want.monitors}, []method{stateless})
			for node, rules := range p {
				for i := range rules {
					failing, seeking := withoutGoals(systemOf(p.failingAt(node, i))), systemOf(p)
					if seeking.Goals = []string{goal(node, i)}; want.goals[goal(node, i)] {
						stateless.mustFind(t, failing, map[string]bool{check.NoPanic: true})
						stateless.mustPass(t, seeking, map[string]bool{goal(node, i): true})
					} else {
						stateless.mustPass(t, failing, nil)
						stateless.mustPass(t, seeking, nil)
					}
				}
			}
		})
	}
}

// Each node alone can afford its step, so no outlook is cut short. But only one of them can take it.
func TestABudgetThatTwoNodesWantIsSaidToCut(t *testing.T) {
	timeOut := []rule{{action: "time out", budget: "timeouts", to: 1, show: "w"}}
	for limit, want := range []bool{true, true, false} {
		sys := withoutGoals(program{a: timeOut, b: timeOut}.system("shared", map[string]int{"timeouts": limit}, lastTwo))
		for _, s := range fullyReduced() {
			if report, err := s.run(t.Context(), sys); err != nil || report.Budgets[0].Cut != want {
				t.Errorf("%s, with %d for two nodes: %v\n%v", s.name, limit, err, report)
			}
		}
	}
}
