package search_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
)

// Monitors, endings and traces must see Go values as a plain run does.

// shows returns a system that shows its monitor some events, one in each step.
func shows(monitor func() check.Monitor, events ...any) *check.System {
	trap := &valueTrap{monitor: monitor}
	for _, event := range events {
		trap.then = append(trap.then, func(_ *memory, env *check.Env) { env.Observe(event) })
	}
	return trap.system()
}

// inTurn returns the events of operations that do not overlap, given the input and the output of each.
func inTurn(values ...any) (events []any) {
	for i := 0; i < len(values); i += 2 {
		events = append(events, check.Call{Input: values[i]}, check.Return{Output: values[i+1]})
	}
	return events
}

// expect fails unless a search ends in the outcome, or in an error that matches it.
func expect(t *testing.T, sys *check.System, want check.Outcome) {
	t.Helper()
	report, err := search.Run(t.Context(), sys, search.Options{})
	if err == nil && report.Outcome != want || err != nil && !(errors.Is(err, check.ErrInvalid) && regexp.MustCompile(string(want)).MatchString(err.Error())) {
		t.Errorf("want %s, got: %v\n%v", want, err, report)
	}
}

func TestASpecificationIsGivenFaithfulValuesOrRefused(t *testing.T) {
	// latch takes errors until it holds errSecond, and says whether it does.
	latch := func(start error) func() check.Monitor {
		return check.Linearizable[any](start, func(state, input any) (any, any) {
			if next, ok := input.(error); ok && state != errSecond {
				return next, nil
			}
			return state, state == errSecond
		})
	}
	leases := check.Linearizable(map[netip.Addr]bool{}, func(taken map[netip.Addr]bool, input any) (map[netip.Addr]bool, any) {
		free := !taken[input.(netip.Addr)]
		taken[input.(netip.Addr)] = true
		return taken, free
	})
	last := check.Linearizable(nil, func(state, input any) (any, any) {
		if next, ok := input.(error); ok {
			return next, nil
		}
		return state, state == errSecond
	})
	race := []any{check.Call{ID: 1, Input: errFirst}, check.Call{ID: 2, Input: errSecond}, check.Return{ID: 1}, check.Return{ID: 2}}
	type counter struct{ count *int }
	inPlace := check.Linearizable(counter{}, func(c counter, _ any) (counter, any) {
		if c.count == nil {
			c.count = new(int)
		}
		*c.count++
		return c, nil
	})
	address := netip.MustParseAddr("10.0.0.1")
	for name, c := range map[string]struct {
		sys  *check.System
		want check.Outcome
	}{
		"a sentinel in an input":      {shows(latch(nil), inTurn(errSecond, nil, errFirst, nil)...), check.Violated},
		"a sentinel at the start":     {shows(latch(errSecond), inTurn(errFirst, nil)...), check.Violated},
		"a sentinel that is obeyed":   {shows(latch(errSecond), inTurn(errFirst, true)...), check.Safe},
		"one of two sentinels alike":  {shows(last, append(race, inTurn("read", true)...)...), check.Safe},
		"the other of the two":        {shows(last, append(race, inTurn("read", false)...)...), check.Safe},
		"an address is leased twice":  {shows(leases, inTurn(address, true, address, true)...), check.Violated},
		"the second lease is refused": {shows(leases, inTurn(address, true, address, false)...), check.Safe},
		"a change behind a pointer":   {shows(inPlace, inTurn(1, nil, 1, nil)...), `changes .*State\.count`},
	} {
		t.Run(name, func(t *testing.T) { expect(t, c.sys, c.want) })
	}
}

// The reference applies the operations to one value, and copies nothing.
func TestASpecificationOfGeneratedValuesIsObeyedOrRefused(t *testing.T) {
	type kept struct {
		a, b      []int
		m, n      map[int]int
		p, q      *int
		x         int
		byPointer map[*int]int
		err       error
		dynamic   any
	}
	// These depend on capacity, which a copy does not keep, or on an address in the state itself.
	unfit := map[int]bool{1: true, 2: true, 10: true, 15: true}
	apply := func(k kept, input any) (kept, any) {
		n := &interpreter{memory: memory{a: k.a, b: k.b, m: k.m, n: k.n, p: k.p, q: k.q, x: k.x, byPointer: k.byPointer, err: k.err, dynamic: k.dynamic}}
		if n.p == nil {
			n.a, n.m, n.p = make([]int, 2), map[int]int{}, new(int)
		}
		seen := n.execute(input.(string))
		return kept{n.a, n.b, n.m, n.n, n.p, n.q, n.x, n.byPointer, n.err, n.dynamic}, seen
	}
	random, obeyed := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		var reference kept
		var events []any
		for len(events) < 16 {
			if i := random.IntN(len(operations)); !unfit[i] {
				input, output := string(rune('A'+i)), any(nil)
				reference, output = apply(reference, input)
				events = append(events, inTurn(input, output)...)
			}
		}
		if broken := check.Judge(check.Linearizable(kept{}, apply)(), 0, events); broken == nil {
			obeyed++
		} else if broken.Property != check.Checkable {
			t.Fatalf("%v, in %v", broken, events)
		}
	}
	if obeyed < 1500 {
		t.Errorf("only %d of 3000 histories were judged", obeyed)
	}
}

// withEnding returns a system whose ending takes some actions at the first node, delivers what
// they sent, and then requires that the second has set x.
func withEnding(receive func(m *memory, body any), steps ...handler) *check.System {
	trap := &valueTrap{start: func(m *memory) { m.a = []int{0} }, then: steps, receive: func(m *memory, _ *check.Env, body any) { receive(m, body) }}
	sys := trap.system()
	sys.Budgets = map[string]int{}
	newNode := sys.NewNode
	sys.NewNode = func(id int) check.Node { return &onlyInEnding{script: newNode(id).(*script)} }
	sys.Endings = []check.Ending{{Name: "calm", Play: func(run *check.Run, _ func(string)) *check.Violation {
		run.Nodes[0].(*onlyInEnding).began = true
		_, _ = run.Do(check.Step{Action: "good"})
		for range steps {
			_, _ = run.Do(check.Step{Action: "next"})
		}
		for _, delivery := range run.InFlight() {
			_, _ = run.Do(delivery)
		}
		if run.Nodes[1].(*onlyInEnding).x == 0 {
			return &check.Violation{Property: "progress", Detail: "x is not set"}
		}
		return nil
	}}}
	return sys
}

type onlyInEnding struct {
	*script
	began bool
}

func (n *onlyInEnding) Actions() []check.Action {
	if !n.began {
		return nil
	}
	return n.script.Actions()
}

func TestAnEndingIsSearchedAsItIsReplayed(t *testing.T) {
	fill, wipe, send := set(func(m *memory) { m.a[0] = 1 }), set(func(m *memory) { m.a[0] = 0 }), sends(func(m *memory) any { return m.a })
	take := func(m *memory, body any) { m.x = body.([]int)[0] }
	expect(t, withEnding(take, send, fill), check.Violated)
	expect(t, withEnding(take, fill, send, wipe), check.Safe)
	expect(t, withEnding(func(m *memory, body any) { m.x = map[bool]int{true: 1}[body == errSecond] }, sends(func(*memory) any { return errSecond })), check.Safe)
	expect(t, withEnding(func(m *memory, body any) { m.x = 1 - body.(terse).secret },
		sends(func(*memory) any { return terse{1, 0} }), sends(func(*memory) any { return terse{1, 1} })), `terse\.secret`)
}

// The twin that tells shared pointers from new ones repeats a node's steps, and nothing else.
func TestAnEndingThatChangesANodeByHandCannotHaveASentinelCopied(t *testing.T) {
	sys := withEnding(func(m *memory, body any) { m.x = map[bool]int{false: 1}[body == errSecond] }, sends(func(m *memory) any { return m.err }))
	play := sys.Endings[0].Play
	sys.Endings[0].Play = func(run *check.Run, tell func(string)) *check.Violation {
		run.Nodes[0].(*onlyInEnding).err = errSecond
		return play(run, tell)
	}
	expect(t, sys, `by hand.*Body`)
}

type afterBad struct{ seen any }

func (m *afterBad) Observe(_ int, event any) error {
	if m.seen == "bad" && event == "ending" {
		return errors.New("the ending follows the bad step")
	}
	m.seen = event
	return nil
}

// Both first steps leave the nodes alike, and only the monitor knows which it was.
func TestAnEndingIsPlayedForEachStateOfTheMonitor(t *testing.T) {
	say := func(event string) handler { return func(_ *memory, env *check.Env) { env.Observe(event) } }
	for _, first := range [][2]string{{"good", "bad"}, {"bad", "good"}} {
		sys := (&valueTrap{good: say(first[0]), bad: say(first[1]), monitor: func() check.Monitor { return new(afterBad) }}).system()
		sys.Budgets = map[string]int{}
		sys.Endings = []check.Ending{{Name: "calm", Play: func(run *check.Run, _ func(string)) *check.Violation {
			return check.Judge(run.Monitor, 0, []any{"ending"})
		}}}
		expect(t, sys, check.Violated)
	}
}

type (
	toCommit      struct{}
	toAbort       struct{}
	intent[P any] struct{}
)

func (*intent[P]) name() string { return fmt.Sprintf("%T", *new(P)) }

// Both receivers have one address, and both methods one name.
func TestTwoInstancesOfAGenericMethodAreTwoStates(t *testing.T) {
	type intents struct {
		commit  intent[toCommit]
		abort   intent[toAbort]
		current func() string
	}
	of := func(m *memory) *intents { return m.dynamic.(*intents) }
	for _, broken := range []string{"commit", "abort"} {
		requireNoPass(t, func() *check.System {
			return (&vault{actions: map[string]handler{
				"commit": set(func(m *memory) { of(m).current = of(m).commit.name }),
				"abort":  set(func(m *memory) { of(m).current = of(m).abort.name }),
				"go on": failIf(func(m *memory) bool {
					return of(m).current != nil && strings.HasSuffix(strings.ToLower(of(m).current()), broken)
				})[0],
			}}).system(func(_ int, m *memory) { m.dynamic = new(intents) })
		}, "", broken, "go on")
	}
}

func TestAMethodInAMessageIsRefused(t *testing.T) {
	type callback struct {
		to   *terse
		call func() int
	}
	expect(t, (&valueTrap{good: sends(func(*memory) any { to := new(terse); return callback{to, to.peek} })}).system(), `call is a method`)
}

func (t *terse) peek() int { return t.secret }

func TestEveryMessageAndEventHasATrace(t *testing.T) {
	for _, text := range []string{"", " ", " padded ", "two\nlines", "\r", `""`, `"\"\""`, `"plain"`, "\xff", "x  [12345678]", "\u00a0"} {
		sys := (&valueTrap{
			good:    func(_ *memory, env *check.Env) { env.Observe(text); env.Send(1, text) },
			receive: failsOn(func(body any) bool { return body == text }),
		}).system()
		sys.Name = text
		report, err := search.Run(t.Context(), sys, search.Options{})
		if err == nil {
			_, err = trace.New(sys, report.Violation)
		}
		if err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

var everyMethod = []search.Method{search.Run, search.Merge, search.Exhaustive, search.Stateless, search.ByCases, search.Sample}

func TestNoMethodReportsAViolationThatDoesNotReplayFromItsText(t *testing.T) {
	sys := (&valueTrap{good: sends(func(*memory) any { return 1 }), receive: failsOn(func(any) bool { return true })}).system()
	sys.Nodes = []string{"twin", "twin"}
	for i, method := range everyMethod {
		if report, err := method(t.Context(), sys, search.Options{}); !errors.Is(err, check.ErrInvalid) || report.Violation != nil {
			t.Errorf("method %d: %v\n%v", i, err, report)
		}
	}
}

type stuck struct {
	until chan struct{} `check:"-"`
}

func (*stuck) Actions() []check.Action      { return []check.Action{{Name: "wait"}} }
func (*stuck) Receive(*check.Env, int, any) {}
func (s *stuck) Act(*check.Env, string)     { <-s.until }

func TestAHandlerThatNeverReturnsIsNamedWhenTheTimeIsUp(t *testing.T) {
	t.Parallel()
	until := make(chan struct{})
	defer close(until)
	sys := &check.System{Nodes: []string{"a"}, NewNode: func(int) check.Node { return &stuck{until} }}
	reports := make(chan check.Report, len(everyMethod))
	for _, method := range everyMethod {
		go func() {
			report, _ := method(t.Context(), sys, search.Options{Timeout: time.Millisecond})
			reports <- report
		}()
	}
	for range everyMethod {
		select {
		case report := <-reports:
			if report.Outcome != check.Incomplete || !strings.Contains(report.Stopped, "(*stuck).Act") {
				t.Error(report)
			}
		case <-time.After(2 * time.Minute):
			t.Fatal("a search has not ended")
		}
	}
}

// announcer sends each of 16 messages once, in any order, so that its macro-steps have 65,536 different ends.
type announcer struct {
	sent   uint16
	acting func(sent uint16) `check:"-"`
}

func (*announcer) Receive(*check.Env, int, any) {}
func (a *announcer) Actions() (actions []check.Action) {
	for i := range 16 {
		if a.sent&(1<<i) == 0 {
			actions = append(actions, check.Action{Name: string(rune('a' + i))})
		}
	}
	return actions
}

func (a *announcer) Act(env *check.Env, action string) {
	a.sent |= 1 << (action[0] - 'a')
	env.Send(0, action)
	a.acting(a.sent)
}

func TestTheStatelessSearchComparesNoMoreEndsOnceItIsStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a million steps")
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var steps atomic.Int64
	var stopped atomic.Pointer[time.Time]
	acting := func(sent uint16) {
		if steps.Add(1) > 100_000 && sent == math.MaxUint16 && stopped.CompareAndSwap(nil, new(time.Now())) {
			stop()
		}
	}
	sys := &check.System{Nodes: []string{"a"}, Repeats: 1, NewNode: func(int) check.Node { return &announcer{acting: acting} }}
	report, err := search.Stateless(ctx, sys, search.Options{})
	if late := time.Since(*stopped.Load()); err != nil || report.Outcome != check.Incomplete || late > 10*time.Second {
		t.Errorf("it ended %v after it was stopped: %v\n%v", late, err, report)
	}
}
