package search_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/check"
)

const a, b, c = 0, 1, 2

// sees returns a monitor that objects once it has seen the events in this order.
func sees(order ...string) func() check.Monitor {
	return monitorOf(func(state int, event string) int {
		if event != order[state] {
			return state
		} else if state+1 == len(order) {
			return -1
		}
		return state + 1
	})
}

// eitherOrder has a node that broadcasts p and q, and ends in state 3 or 4 by their order.
func eitherOrder(failing int) program {
	p, q := []send{{b, "p"}, {c, "p"}}, []send{{b, "q"}, {c, "q"}}
	return program{a: {
		{in: 0, action: "p", to: 1, send: p}, {in: 1, action: "q", to: 3, send: q},
		{in: 0, action: "q", to: 2, send: q}, {in: 2, action: "p", to: 4, send: p},
		{in: failing, action: "fail", panics: true},
	}, b: nil, c: nil}
}

// eitherWay has a node that asks the same from state 1 or 2, so that nobody else can tell which it is in.
func eitherWay(failing int) program {
	return program{a: {
		{in: 0, action: "one", to: 1, send: []send{{b, "p"}}}, {in: 0, action: "two", to: 2, send: []send{{b, "p"}}},
		{in: failing, on: "q", panics: true},
	}, b: {{on: "p", to: 1, send: []send{{a, "q"}}}}}
}

// traps are programs on which a careless reduction misses the one run that fails.
var traps = []struct {
	name    string
	program program
	budgets map[string]int
	monitor func() check.Monitor
}{
	{name: "only the first of two states that have sent the same fails", program: eitherWay(1)},
	{name: "only the second of two states that have sent the same fails", program: eitherWay(2)},
	{name: "a diamond whose second path wakes the failing step", program: program{
		a: {{action: "go", to: 1, send: []send{{c, "p"}}}},
		b: {{action: "go", to: 1, send: []send{{c, "q"}}}},
		c: {
			{in: 0, on: "p", to: 1}, {in: 1, on: "q", to: 3},
			{in: 0, on: "q", to: 2}, {in: 2, on: "p", to: 3, send: []send{{c, "r"}}},
			{in: 3, on: "r", panics: true},
		},
	}},
	{name: "two prefixes reach one state, and only the second races with what follows", program: program{
		a: {
			{in: 0, action: "loud", to: 1, send: []send{{b, "p"}}}, {in: 0, action: "quiet", to: 1},
			{in: 1, on: "q", panics: true},
		},
		b: {{in: 0, on: "p", to: 2}, {in: 0, action: "wait", to: 1}, {in: 1, action: "go", to: 2, send: []send{{a, "q"}}}},
	}},
	{name: "a node that messages itself for ever does not postpone another", program: program{
		a: {
			{in: 0, action: "go", to: 1, send: []send{{a, "p"}}},
			{in: 1, on: "p", to: 2, send: []send{{a, "p"}}, show: "tick"}, {in: 2, on: "p", to: 1, send: []send{{a, "p"}}},
		},
		b: {{action: "fail", panics: true}},
	}, monitor: sees("never")},
	{name: "the timer fires before the message that cancels it", program: program{
		a: {{action: "go", to: 1, send: []send{{b, "cancel"}}}, {in: 1, on: "late", panics: true}},
		b: {{on: "cancel", to: 1}, {action: "time out", to: 2}, {in: 2, on: "cancel", to: 3, send: []send{{a, "late"}}}},
	}},
	{name: "the only crash is needed by the last node", budgets: map[string]int{"crashes": 1}, program: program{
		a: {{action: "crash", budget: "crashes", to: 1, send: []send{{c, "p"}}}, {action: "go", to: 1, send: []send{{c, "p"}}}},
		b: {{action: "crash", budget: "crashes", to: 1, send: []send{{a, "q"}}}},
		c: {{on: "p", to: 1}, {in: 1, action: "crash", budget: "crashes", to: 2}, {in: 2, on: "p", panics: true}},
	}},
	{name: "a state met first after a crash is met again with the crash to spare", budgets: map[string]int{"crashes": 1}, program: program{
		a: {
			{in: 0, action: "crash", budget: "crashes", to: 2}, {in: 0, action: "long way", to: 1}, {in: 1, action: "go", to: 2},
			{in: 2, action: "crash", budget: "crashes", panics: true},
		},
	}},
	{name: "a read is stale in only one order of two nodes' steps", monitor: sees("told", "read"), program: program{
		a: {{action: "read", to: 1, show: "read"}},
		b: {{action: "tell", to: 1, show: "told"}},
	}},
	{name: "an event comes between two of another node's", monitor: sees("first", "between", "second"), program: program{
		a: {{in: 0, action: "go", to: 1, show: "first"}, {in: 1, action: "go", to: 2, show: "second"}},
		b: {{action: "go", to: 1, show: "between"}},
	}},
	{name: "a dead message revives after a restart", budgets: map[string]int{"crashes": 1}, program: program{
		a: {{action: "go", to: 1, send: []send{{b, "p"}}}, {in: 1, on: "done", to: 2, send: []send{{b, "q"}}}},
		b: {
			{in: 0, on: "p", to: 1, send: []send{{a, "done"}}}, {in: 1, on: "q", to: 2},
			{in: 2, action: "crash", budget: "crashes", to: 3}, {in: 3, on: "p", panics: true},
		},
	}},
	{name: "a crash falls between a silent write and its silent flush", budgets: map[string]int{"crashes": 1}, monitor: sees("acked", "forgot"), program: program{
		a: {
			{in: 0, action: "write", to: 1, show: "acked"}, {in: 1, action: "flush", to: 2},
			{in: 1, action: "crash", budget: "crashes", to: 3}, {in: 2, action: "crash", budget: "crashes", to: 2},
			{in: 3, action: "read", to: 4, show: "forgot"},
		},
	}},
	{name: "one vote is counted twice", program: program{
		a: {{action: "vote", to: 1, send: []send{{b, "yes"}}}},
		b: {{in: 0, on: "yes", to: 1}, {in: 1, on: "yes", panics: true}},
	}},
	{name: "a node must hold still for a message that is two hops away", program: program{
		a: {{action: "go", to: 1, send: []send{{b, "p"}}}, {on: "r", panics: true}},
		b: {{action: "go", to: 1, send: []send{{c, "q"}}}},
		c: {{on: "q", to: 1, send: []send{{a, "r"}}}},
	}},
	{name: "an event that meant nothing the first time matters the second", monitor: sees("w", "x", "y"), program: program{
		a: {
			{in: 0, action: "go", to: 1, show: "x", send: []send{{b, "p"}}},
			{in: 1, action: "again", to: 2, show: "x"}, {in: 2, action: "end", to: 3, show: "y"},
		},
		b: {{on: "p", to: 1, show: "w"}},
	}},
	{name: "two orders of the same broadcasts leave different states, of which one fails", program: eitherOrder(3)},
	{name: "or the other does", program: eitherOrder(4)},
	{name: "a sleep set hides the step that would show a race", program: program{
		a: {
			{in: 0, action: "go", to: 1, send: []send{{c, "x"}}}, {in: 1, on: "p", to: 2, send: []send{{b, "y"}}},
			{in: 0, on: "q", to: 2, send: []send{{b, "y"}, {c, "x"}}},
		},
		b: {{action: "go", to: 1, send: []send{{a, "p"}}}, {on: "y", panics: true}},
		c: {{action: "go", to: 1, send: []send{{a, "q"}}}},
	}},
}

func TestNoSearchFallsIntoATrap(t *testing.T) {
	skipUnlessHeavy(t)
	for _, trap := range traps {
		t.Run(trap.name, func(t *testing.T) {
			sys := trap.program.system(trap.name, trap.budgets, trap.monitor)
			want, _ := plainSearch(sys, mostStates)
			if len(want.broken) == 0 {
				t.Fatal("the trap has no failing run")
			}
			requireAgreement(t, sys, want, append(everySearch(), byCases(t, new(tally))))
		})
	}
}

// Sending q leads to state 2 or 3, and p leads from the one to the other. That p was sent before does not make
// that step silent after q, since no state in between can send p. So 3 must be a root of its own.
func TestAMessageThatIsSentAgainAfterAPauseDoesNotSpoilTheProof(t *testing.T) {
	p, q := []send{{b, "p"}}, []send{{b, "q"}}
	sys := program{
		a: {
			{in: 0, action: "p", to: 1, send: p},
			{in: 1, action: "q", to: 2, send: q}, {in: 1, action: "q, for good", to: 3, send: q},
			{in: 2, action: "p", to: 3, send: p},
		},
		b: {{in: 0, on: "p", to: 1}, {in: 1, on: "q", to: 2}},
	}.system("sent again", nil, nil)
	sys = withoutGoals(sys)
	want, _ := plainSearch(sys, mostStates)
	requireAgreement(t, sys, want, append(everySearch(), byCases(t, new(tally))))
}

func TestABoundedSearchFindsJustWhatLiesWithinItsBound(t *testing.T) {
	crash := func(in int, send ...send) rule {
		return rule{in: in, action: "crash", budget: "crashes", to: in + 1, send: send}
	}
	needsThree := program{
		a: {crash(0), crash(1, send{b, "p"})},
		b: {crash(0), {in: 1, on: "p", panics: true}},
	}
	for crashes := range 5 {
		sys := needsThree.system("needs three crashes", map[string]int{"crashes": crashes}, nil)
		want, _ := plainSearch(sys, mostStates)
		if broken := len(want.broken) > 0; broken != (crashes >= 3) {
			t.Fatalf("with %d crashes, the plain search broke %v", crashes, want.broken)
		}
		requireAgreement(t, sys, want, append(everySearch(), byCases(t, new(tally))))
	}
}

func TestASearchThatGetsNowhereIsNoPass(t *testing.T) {
	sys := program{a: {{action: "crash", budget: "crashes", to: 1}}}.system("stuck", map[string]int{"crashes": 0}, nil)
	for _, s := range append(everySearch(), byCases(t, new(tally))) {
		report, err := s.run(t.Context(), sys)
		if err != nil || report.Outcome != check.Vacuous || !report.Budgets[0].Cut {
			t.Errorf("%s: %v\n%v", s.name, err, report)
		}
	}
}

func TestASearchThatIsStoppedIsNoPass(t *testing.T) {
	skipUnlessHeavy(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, s := range append(everySearch(), byCases(t, new(tally))) {
		report, err := s.run(ctx, lamport(func(messageSet) {}))
		if err != nil || report.Outcome != check.Incomplete || !strings.Contains(report.String(), "NOT complete") {
			t.Errorf("%s: %v\n%v", s.name, err, report)
		}
	}
}

// clockReader takes a few steps, each of which depends on something outside it.
type clockReader struct {
	steps, read int64
	clock       *atomic.Int64 `check:"-"`
}

func (n *clockReader) Actions() []check.Action {
	if n.steps == 3 {
		return nil
	}
	return []check.Action{{Name: "tick"}}
}

func (n *clockReader) Act(*check.Env, string)       { n.steps, n.read = n.steps+1, n.clock.Add(1) }
func (n *clockReader) Receive(*check.Env, int, any) {}

func TestNondeterministicHandlersAreAnErrorAndNoVerdict(t *testing.T) {
	var clock atomic.Int64
	sys := &check.System{Nodes: []string{"a"}, NewNode: func(int) check.Node { return &clockReader{clock: &clock} }}
	for _, s := range append(everySearch(), byCases(t, new(tally))) {
		if report, err := s.run(t.Context(), sys); !errors.Is(err, check.ErrNondeterministic) {
			t.Errorf("%s: %v\n%v", s.name, err, report)
		}
	}
}
