package crosscheck

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/verdict-project/verdict/check"
)

// The build tag "long" changes these, so that each mix meets every program.
var randomPrograms, stride = 200, 11

func TestEveryMixOfReductionsAgreesOnRandomPrograms(t *testing.T) {
	var count tally
	t.Cleanup(func() { count.requireFewDoubts(t) })
	for seed := range randomPrograms {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sys, want := smallProgram(rand.New(rand.NewPCG(uint64(seed), 0)))
			requireAgreement(t, sys, want, append(turnOf(seed, stride), byCases(t, &count)))
			requireEndingsEverywhere(t, sys, want)
		})
	}
}

func smallProgram(random *rand.Rand) (*check.System, outcomes) {
	for {
		sys := randomSystem(random)
		if want, small := plainSearch(sys, mostStates); small && len(want.goals) >= fewestRules {
			return sys, want
		}
	}
}

const (
	// A program is drawn again unless enough of its rules can fire to make it
	// interesting, and the plain search can finish it.
	fewestRules = 6
	mostStates  = 1500

	bodies = "pqr"
	events = "wxyz"
)

// shape is what one random program tends to. Varying it from one program to the
// next finds more than one average mixture does.
type shape struct {
	*rand.Rand
	nodes, states                int
	reacts, sends, shows, panics float64
	loops                        float64 // the chance that a rule goes back
}

func randomSystem(random *rand.Rand) *check.System {
	between := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	s := shape{
		Rand: random, nodes: 2 + random.IntN(3), states: 3 + random.IntN(3),
		reacts: between(0.25, 0.7), sends: between(0.3, 0.65), shows: between(0.1, 0.6),
		panics: max(0, between(-0.15, 0.03)), loops: max(0, between(-0.4, 0.4)),
	}
	// A stateless search follows every path through a loop of events, so
	// a program that loops is either tiny or shows the monitor nothing.
	if s.loops > 0 && s.chance(0.5) {
		s.nodes, s.states, s.shows = 2, 3, s.shows/2
	} else if s.loops > 0 {
		s.shows = 0
	}
	p := make(program, s.nodes)
	for id := range p {
		p[id] = s.rules()
	}
	budgets := map[string]int{"crashes": random.IntN(3), "timeouts": random.IntN(2)}
	sys := p.system(fmt.Sprintf("%+v", p), budgets, s.monitor())
	if s.chance(0.3) {
		sys.Noise = func(body any) bool { return body == "r" }
	}
	return sys
}

func (s shape) chance(p float64) bool { return s.Float64() < p }

func (s shape) rules() (rules []rule) {
	for state := range s.states {
		for _, body := range bodies {
			if s.chance(s.reacts) {
				rules = append(rules, s.complete(rule{in: state, on: string(body)}))
			}
		}
		if s.chance(0.15) || state == 0 && s.chance(0.6) {
			rules = append(rules, s.complete(rule{in: state, action: "start"}))
		}
		if s.chance(0.15) {
			rules = append(rules, s.complete(rule{in: state, action: "time out", budget: "timeouts"}))
		}
		if s.chance(0.25) {
			rules = append(rules, rule{in: state, action: "crash", budget: "crashes", to: s.IntN(s.states)})
		}
	}
	return rules
}

func (s shape) complete(r rule) rule {
	r.to = min(r.in+s.IntN(3), s.states-1)
	if s.chance(s.shows) && (r.to > r.in || s.loops > 0) {
		r.show = string(events[s.IntN(len(events))])
	} else if s.chance(s.loops) {
		r.to = s.IntN(r.in + 1)
	}
	for len(r.send) < 2 && s.chance(s.sends) {
		r.send = append(r.send, send{s.IntN(s.nodes), string(bodies[s.IntN(len(bodies))])})
	}
	r.panics = s.chance(s.panics)
	return r
}

// monitor returns one that collects the events, for which all orders are the
// same, except that some events also depend on or erase what came before.
func (s shape) monitor() func() check.Monitor {
	var needs, erases [len(events)]int
	for i := range events {
		if s.chance(0.3) {
			needs[i] = 1 << s.IntN(len(events))
		}
		if s.chance(0.15) {
			erases[i] = 1 << s.IntN(len(events))
		}
	}
	return monitorOf(func(state int, event string) int {
		i := event[0] - events[0]
		if state&needs[i] != needs[i] {
			return state
		}
		return state&^erases[i] | 1<<i
	})
}
