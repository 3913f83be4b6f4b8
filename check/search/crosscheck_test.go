package search_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/search"
)

// The cross-check requires every method, under every mix of its reductions, to reach the same
// outcomes as a plain search with none: on random programs, on programs built around the known
// traps of partial-order reduction, and on Lamport's Paxos, whose size is known from TLC.

// Each of the many small searches allocates tables fit for a large one, and almost nothing
// stays live. At its usual pace the collector would run all the time, and keep the cores idle.
func TestMain(m *testing.M) {
	debug.SetGCPercent(2000)
	debug.SetMemoryLimit(int64(max(runtime.GOMAXPROCS(0), 8)) * 128 << 20)
	os.Exit(m.Run())
}

// heavy is set by the tags "heavy" and "long", as in the rest of Verdict, of which the checker imports nothing.
var heavy bool

func skipUnlessHeavy(t *testing.T) {
	if !heavy {
		t.Skip("it is heavy on the processor: add -tags heavy")
	}
}

// outcomes is all that can be seen of a system's runs.
type outcomes struct {
	goals    map[string]bool
	monitors map[string]check.Monitor // by key
	nodes    map[string]bool          // the keys of all nodes together
	broken   map[string]bool          // properties
}

// plainSearch is the reference: it takes every enabled step in every state, and
// skips only a state that equals an earlier one in every respect. It reports
// false if there are more states than the limit.
func plainSearch(sys *check.System, limit int) (outcomes, bool) {
	found := outcomes{nodes: map[string]bool{}, goals: map[string]bool{}, monitors: map[string]check.Monitor{}, broken: map[string]bool{}}
	seen := map[string]bool{}
	for queue := []*check.Run{sys.Start()}; len(queue) > 0; queue = queue[1:] {
		if len(seen) > limit {
			return found, false
		}
		run := queue[0]
		found.monitors[snapshot.Key(run.Monitor)] = run.Monitor
		found.nodes[snapshot.Key(run.Nodes)] = true
		for _, step := range run.Enabled() {
			next := snapshot.Clone(new(snapshot.Scope), run)
			effects, err := next.Do(step)
			if violation, ok := errors.AsType[*check.Violation](err); ok {
				found.broken[violation.Property] = true
				continue
			}
			for _, goal := range effects.Goals {
				found.goals[goal] = true
			}
			if key := keyOf(sys, next); !seen[key] {
				seen[key], queue = true, append(queue, next)
			}
		}
	}
	return found, true
}

func keyOf(sys *check.System, run *check.Run) string {
	inFlight := run.InFlight()
	slices.SortStableFunc(inFlight, func(a, b check.Step) int {
		if order := cmp.Or(a.From-b.From, a.Node-b.Node); order != 0 || sys.Network.Ordered() {
			return order
		}
		return cmp.Compare(a.Message, b.Message)
	})
	return snapshot.Key([]any{run.Nodes, run.Monitor, run.Left, fmt.Sprint(inFlight)})
}

type method struct {
	name string
	full bool // with all its reductions
	run  func(context.Context, *check.System) (check.Report, error)
}

// everySearch returns each complete search under each mix of its reductions.
func everySearch() (searches []method) {
	for without := search.Reductions(0); without <= search.StatelessReductions; without += search.SourceSets {
		// Outlooks end many runs before the other reductions meet a hard case, so every program is searched without them too.
		searches = append(searches, method{fmt.Sprintf("dpor without %04b", without/search.SourceSets), without&^search.Outlooks == 0, func(ctx context.Context, sys *check.System) (check.Report, error) {
			return search.Stateless(ctx, sys, search.Options{Workers: 2, Without: without})
		}})
	}
	for without := range search.MergeReductions + 1 {
		if needFold := search.Detours | search.Approximation; without&search.Fold != 0 && without&needFold != needFold {
			continue
		}
		searches = append(searches, method{fmt.Sprintf("merge without %08b", without), without == 0, func(ctx context.Context, sys *check.System) (check.Report, error) {
			return search.Merge(ctx, sys, search.Options{Workers: 2, Without: without})
		}})
	}
	return append(searches, method{"exhaust", true, func(ctx context.Context, sys *check.System) (check.Report, error) {
		return search.Exhaustive(ctx, sys, search.Options{Workers: 2})
	}})
}

// turnOf returns the searches that use all their reductions, and one in stride of
// the others. There are too many mixes to run each on every program.
func turnOf(program, stride int) (searches []method) {
	for i, s := range everySearch() {
		if s.full || (i+program)%stride == 0 {
			searches = append(searches, s)
		}
	}
	return searches
}

// requireAgreement fails unless each search finds just what the plain one does.
//
// A search reports only its first violation, and comparing verdicts would be
// weak. So each state of the monitor is in turn made the one that is forbidden.
func requireAgreement(t *testing.T, sys *check.System, want outcomes, searches []method) {
	t.Helper()
	for _, s := range searches {
		if len(want.broken) > 0 {
			s.mustFind(t, sys, want.broken)
			continue
		}
		s.mustPass(t, forbid(sys, func(key string) bool { return want.monitors[key] == nil }), want.goals)
		for target := range want.monitors {
			if target != snapshot.Key(sys.Start().Monitor) {
				s.mustFind(t, forbid(sys, func(key string) bool { return key == target }), map[string]bool{"forbidden": true})
			}
		}
	}
}

func (s method) mustPass(t *testing.T, sys *check.System, goals map[string]bool) {
	t.Helper()
	report, err := s.run(t.Context(), sys)
	if err != nil || report.Outcome != check.Safe && report.Outcome != check.Vacuous {
		t.Fatalf("%s: the plain search finds nothing wrong, but: %v\n%v", s.name, err, report)
	}
	got, want := slices.Sorted(slices.Values(report.Reached)), slices.Sorted(maps.Keys(goals))
	if !slices.Equal(got, want) {
		t.Fatalf("%s on %s: reached %q, want %q", s.name, sys.Name, got, want)
	}
}

// mustFind also requires the violation's steps to repeat it in a plain run.
func (s method) mustFind(t *testing.T, sys *check.System, properties map[string]bool) {
	t.Helper()
	report, err := s.run(t.Context(), sys)
	if err != nil || report.Outcome != check.Violated || !properties[report.Violation.Property] {
		t.Fatalf("%s: the plain search breaks %v, but: %v\n%v", s.name, properties, err, report)
	}
	run := sys.Start()
	for i, step := range report.Violation.Steps {
		if _, err = run.Do(step); err != nil && i < len(report.Violation.Steps)-1 {
			t.Fatalf("%s on %s: step %d of %v: %v", s.name, sys.Name, i+1, report.Violation.Steps, err)
		}
	}
	if again, ok := errors.AsType[*check.Violation](err); !ok || again.Property != report.Violation.Property {
		t.Fatalf("%s on %s: %v ends in %v, not in %v", s.name, sys.Name, report.Violation.Steps, err, report.Violation)
	}
}

// forbid returns sys with a monitor that also objects to some of its own states.
func forbid(sys *check.System, forbidden func(key string) bool) *check.System {
	strict := *sys
	if sys.NewMonitor != nil {
		strict.NewMonitor = func() check.Monitor { return &forbidding{sys.NewMonitor(), forbidden} }
	}
	return &strict
}

type forbidding struct {
	inner     check.Monitor
	forbidden func(key string) bool `check:"-"`
}

func (m *forbidding) Observe(node int, event any) error {
	if err := m.inner.Observe(node, event); err != nil {
		return err
	}
	if m.forbidden(snapshot.Key(m.inner)) {
		return &check.Violation{Property: "forbidden", Detail: fmt.Sprintf("%+v", m.inner)}
	}
	return nil
}

func fullyReduced() []method {
	return slices.DeleteFunc(everySearch(), func(s method) bool { return !s.full })
}

// requireEndingsEverywhere fails unless an ending is played from just those states of
// the nodes that the plain search reaches.
func requireEndingsEverywhere(t *testing.T, sys *check.System, want outcomes) {
	t.Helper()
	if len(want.broken) > 0 {
		return
	}
	ended, watched := map[string]bool{}, *sys
	watched.Endings = []check.Ending{{Name: "look", Play: func(run *check.Run, _ func(string)) *check.Violation {
		ended[snapshot.Key(run.Nodes)] = true
		return nil
	}}}
	if _, err := search.Exhaustive(t.Context(), &watched, search.Options{Workers: 1}); err != nil || !maps.Equal(ended, want.nodes) {
		t.Fatalf("%s: endings were played from %d states, want %d: %v", sys.Name, len(ended), len(want.nodes), err)
	}
}

// program is a system given as a table: a list of rules for each node.
type program [][]rule

// rule says what a node does on one input in one state. Nodes begin in state 0.
type rule struct {
	in int
	// on is the body of a message, or else action is the name of an action.
	on, action, budget string

	to     int
	send   []send
	show   string // an event for the monitor
	panics bool
}

type send struct {
	to   int
	body string
}

// system makes a goal of every rule, so that a search must fire all that can fire.
func (p program) system(name string, budgets map[string]int, newMonitor func() check.Monitor) *check.System {
	sys := &check.System{
		Name: name, Budgets: budgets, NewMonitor: newMonitor,
		Repeats: 1, // a table is deterministic, and there are thousands of searches
		NewNode: func(id int) check.Node { return &actor{id: id, rules: p[id]} },
	}
	for id, rules := range p {
		sys.Nodes = append(sys.Nodes, string(rune('a'+id)))
		for i := range rules {
			sys.Goals = append(sys.Goals, goal(id, i))
		}
	}
	return sys
}

// withoutGoals lets two rules have the same effect, which their goals otherwise prevent. Only then does
// the merging search put the states that they lead to in one set.
func withoutGoals(sys *check.System) *check.System {
	plain := *sys
	plain.Goals = nil
	plain.NewNode = func(id int) check.Node {
		a := sys.NewNode(id).(*actor)
		a.noGoals = true
		return a
	}
	return &plain
}

func goal(node, rule int) string { return fmt.Sprintf("%c%d", 'a'+node, rule) }

type actor struct {
	id, state int
	noGoals   bool
	rules     []rule `check:"-"`
}

func (a *actor) Actions() (actions []check.Action) {
	for _, r := range a.rules {
		if r.in == a.state && r.action != "" {
			actions = append(actions, check.Action{Name: r.action, Budget: r.budget})
		}
	}
	return actions
}

func (a *actor) Act(env *check.Env, action string) { a.fire(env, "", action) }

func (a *actor) Receive(env *check.Env, _ int, body any) { a.fire(env, body.(string), "") }

func (a *actor) fire(env *check.Env, on, action string) {
	i := slices.IndexFunc(a.rules, func(r rule) bool { return r.in == a.state && r.on == on && r.action == action })
	if i < 0 {
		return
	}
	r := a.rules[i]
	if r.panics {
		panic("rule " + goal(a.id, i))
	}
	a.state = r.to
	if !a.noGoals {
		env.Reach(goal(a.id, i))
	}
	for _, m := range r.send {
		env.Send(m.to, m.body)
	}
	if r.show != "" {
		env.Observe(r.show)
	}
}

// automaton is a monitor given as a function. A negative state is a violation.
type automaton struct {
	state int
	next  func(state int, event string) int `check:"-"`
}

func monitorOf(next func(state int, event string) int) func() check.Monitor {
	return func() check.Monitor { return &automaton{next: next} }
}

func (m *automaton) Observe(_ int, event any) error {
	if m.state = m.next(m.state, event.(string)); m.state < 0 {
		return fmt.Errorf("saw %v", event)
	}
	return nil
}

// The build tag "long" changes these, so that each mix meets every program.
var randomPrograms, stride = 200, 11

func TestEveryMixOfReductionsAgreesOnRandomPrograms(t *testing.T) {
	skipUnlessHeavy(t)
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

func TestTheProofsAgreeOnRandomProgramsWhoseRulesShareEffects(t *testing.T) {
	skipUnlessHeavy(t)
	const stride = 37 // this and the bound keep a long run short
	for seed := range min(randomPrograms, 1000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sys, _ := smallProgram(rand.New(rand.NewPCG(uint64(seed), 0)))
			sys = withoutGoals(sys)
			want, _ := plainSearch(sys, mostStates)
			// With no goal to seek, the stateless search ends the most runs by their outlooks.
			searches := slices.DeleteFunc(turnOf(seed, stride), func(s method) bool { return !strings.HasPrefix(s.name, "merge") })
			requireAgreement(t, sys, want, append(searches, fullyReduced()[0], byCases(t, new(tally))))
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
