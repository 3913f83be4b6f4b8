package search_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

var networks = []check.Network{check.Duplicating, check.AtMostOnce, check.ExactlyOnce, check.LossyFIFO, check.FIFO}

// recorder reaches, as a goal, the order of the messages that it has received.
type recorder struct{ heard string }

func (r *recorder) Actions() []check.Action { return nil }
func (r *recorder) Act(*check.Env, string)  {}

func (r *recorder) Receive(env *check.Env, _ int, body any) {
	if len(r.heard) < 3 {
		r.heard += body.(string)
		env.Reach(r.heard)
	}
}

// The expected orders are written out by hand, so that they test check.Run too, against
// which everything else is compared.
func TestEachNetworkDeliversJustWhatItPromises(t *testing.T) {
	const all = "p q pp pq qp qq ppp ppq pqp pqq qpp qpq qqp qqq"
	for network, want := range map[check.Network]string{
		check.Duplicating: all,
		check.AtMostOnce:  "p q pp pq qp ppq pqp qpp",
		check.ExactlyOnce: "p q pp pq qp ppq pqp qpp",
		check.LossyFIFO:   "p q pp pq qp pqp",
		check.FIFO:        "p pq pqp",
	} {
		sys := program{a: {{action: "go", to: 1, send: []send{{b, "p"}, {b, "q"}, {b, "p"}}}}, b: nil}.system(network.String(), nil, nil)
		sender := sys.NewNode
		sys.NewNode = func(id int) check.Node { return []check.Node{sender(id), &recorder{}}[id] }
		sys.Network, sys.Goals = network, strings.Fields(all)
		goals := map[string]bool{}
		for _, order := range strings.Fields(want) {
			goals[order] = true
		}
		plain, _ := plainSearch(sys, mostStates)
		if delete(plain.goals, goal(a, 0)); fmt.Sprint(plain.goals) != fmt.Sprint(goals) {
			t.Errorf("%v: plain runs deliver %v", network, plain.goals)
		}
		for _, s := range append(everySearch(), byCases(t, new(tally))) {
			s.mustPass(t, sys, goals)
		}
	}
}

func TestACertificateHoldsOnlyOnItsOwnNetwork(t *testing.T) {
	sys := program{
		a: {{action: "go", to: 1, send: []send{{b, "p"}, {b, "p"}, {b, "q"}}}},
		b: {{on: "p", to: 1}, {in: 1, on: "p", to: 2}, {in: 0, on: "q", panics: true}, {in: 1, on: "q", panics: true}},
	}.system("needs order", nil, nil)
	sys.Network, sys.Goals = check.FIFO, nil
	for name, certificate := range certificatesOf(t, sys) {
		for _, network := range networks {
			other := *sys
			if other.Network = network; (toy.Verify(t.Context(), certificate, &other) == nil) != (network == check.FIFO) {
				t.Errorf("the verifier of %s is wrong on %v", name, network)
			}
		}
	}
}

// A plain run keeps real queues, and all searches but one number the messages instead.
func TestEveryMixOfReductionsAgreesOnEveryNetwork(t *testing.T) {
	skipUnlessHeavy(t)
	var count tally
	t.Cleanup(func() { count.requireFewDoubts(t) })
	for seed := range randomPrograms / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network := networks[1+seed%4]
			sys, want := finiteProgram(rand.New(rand.NewPCG(uint64(seed), 3)), network)
			requireAgreement(t, sys, want, append(turnOf(seed/4, stride), byCases(t, &count), certified))
			requireEndingsEverywhere(t, sys, want)
			if len(want.broken) > 0 {
				sampling.mustFind(t, sys, want.broken)
			}
		})
	}
}

// certified is the entry point, with its certificates read back and verified.
var certified = method{name: "run", run: func(ctx context.Context, sys *check.System) (check.Report, error) {
	var written bytes.Buffer
	report, err := search.Run(ctx, sys, search.Options{Workers: 2, Certificate: &written})
	if err == nil && report.Outcome == check.Vacuous { // some rule never fires, and only a pass has a certificate
		reachable := *sys
		reachable.Goals = report.Reached
		report, err = search.Run(ctx, &reachable, search.Options{Workers: 2, Certificate: &written})
	}
	if err == nil && report.Outcome == check.Safe {
		err = toy.Verify(ctx, written.Bytes(), sys)
	}
	return report, err
}}

// finiteProgram returns a program that sends only as it moves to a later state, or out of a budget.
func finiteProgram(random *rand.Rand, network check.Network) (*check.System, outcomes) {
	for {
		s := shape{Rand: random, nodes: 2 + random.IntN(2), states: 4 + random.IntN(2), reacts: 0.6, sends: 0.7, shows: 0.4, panics: 0.01}
		p := make(program, s.nodes)
		for id := range p {
			p[id] = slices.DeleteFunc(s.rules(), func(r rule) bool { return r.budget == "" && r.to == r.in && r.send != nil })
		}
		sys := p.system(fmt.Sprintf("%v %+v", network, p), map[string]int{"crashes": random.IntN(2), "timeouts": random.IntN(2)}, s.monitor())
		sys.Network = network
		if want, small := plainSearch(sys, mostStates/3); small && len(want.goals) >= fewestRules {
			return sys, want
		}
	}
}
