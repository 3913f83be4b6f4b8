package search_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

// The programs of this file are broken only behind a combination lock, so that the random
// runs with which every search begins cannot stumble on the mistake.

// locked offers the actions of its vault only after ten right guesses out of three.
type locked struct {
	right int
	memory
	*vault `check:"-"`
}

type vault struct {
	actions map[string]handler
	receive func(m *memory, env *check.Env, body any)
}

const guesses = 10

func (l *locked) Actions() (actions []check.Action) {
	if l.right < 0 {
		return nil
	} else if l.right < guesses {
		return []check.Action{{Name: "right"}, {Name: "wrong"}, {Name: "worse"}}
	}
	for name := range l.actions {
		actions = append(actions, check.Action{Name: name, Budget: "steps"})
	}
	return actions
}

func (l *locked) Act(env *check.Env, action string) {
	switch {
	case action == "right":
		l.right++
	case l.right < guesses:
		l.right = -1
	default:
		l.actions[action](&l.memory, env)
	}
}

func (l *locked) Receive(env *check.Env, _ int, body any) { l.receive(&l.memory, env, body) }

// system has the lock at its first node, and a second one that only receives.
func (v *vault) system(start func(id int, m *memory)) *check.System {
	return &check.System{Nodes: []string{"a", "b"}, Budgets: map[string]int{"steps": 4}, NewNode: func(id int) check.Node {
		l := &locked{right: -id, vault: v}
		if start != nil {
			start(id, &l.memory)
		}
		return l
	}}
}

// requireNoPass fails unless the steps break sys, and each method finds that or says what it cannot check.
func requireNoPass(t *testing.T, newSystem func() *check.System, invalid string, steps ...string) {
	t.Helper()
	run := slices.Repeat([]check.Step{{Action: "right"}}, guesses)
	for _, step := range steps {
		if body, delivery := strings.CutPrefix(step, "<- "); delivery {
			run = append(run, check.Step{Node: 1, Message: body})
		} else {
			run = append(run, check.Step{Action: step})
		}
	}
	if newSystem().Try(run) == nil {
		t.Fatal("the program is not broken")
	}
	mergePlainly := func(ctx context.Context, sys *check.System, opts search.Options) (check.Report, error) {
		opts.Without = search.Dead | search.Twins | search.Noise | search.Approximation | search.Covers
		return search.Merge(ctx, sys, opts)
	}
	for i, method := range []search.Method{search.Run, search.Merge, mergePlainly, search.Exhaustive, search.Stateless, search.ByCases} {
		// These programs share memory, so only one goroutine may run them. On a slow machine Run would start
		// a second method, but not while the clock stands still. So each that could say "safe" runs by itself.
		synctest.Test(t, func(t *testing.T) {
			report, err := method(t.Context(), newSystem(), search.Options{Workers: 1})
			if invalid == "" && report.Outcome != check.Violated || invalid != "" && !(errors.Is(err, check.ErrInvalid) && strings.Contains(err.Error(), invalid)) {
				t.Errorf("method %d: %v\n%v", i, err, report)
			}
		})
	}
}

// After a crash the node is as it started, except that it uses the template and not a copy.
func TestATemplateThatIsUsedWithoutACopyIsNoticed(t *testing.T) {
	verify := failIf(func(m *memory) bool { return m.x == 0 && m.a[0]+m.m[0] != 0 })[0]
	for field, alias := range map[string]func(m, template *memory){
		"memory.a": func(m, template *memory) { m.a = template.a },
		"memory.m": func(m, template *memory) { m.m = template.m },
	} {
		requireNoPass(t, func() *check.System {
			template := &memory{a: []int{0}, m: map[int]int{0: 0}}
			start := func(_ int, m *memory) { m.x, m.a, m.m = 0, slices.Clone(template.a), maps.Clone(template.m) }
			return (&vault{actions: map[string]handler{
				"crash": set(func(m *memory) { start(0, m); alias(m, template) }),
				"write": set(func(m *memory) { m.x, m.a[0], m.m[0] = 1, 1, 1 }),
				"check": verify,
			}}).system(start)
		}, field, "crash", "write", "crash", "check")
	}
}

// A search makes each node on its own, and would give each a disk of its own.
func TestNodesThatShareWhatTheFirstOfThemMadeAreRefused(t *testing.T) {
	requireNoPass(t, func() *check.System {
		var mu sync.Mutex
		disk := new(int)
		return (&vault{
			actions: map[string]handler{"write": func(m *memory, env *check.Env) { *m.p = 1; env.Send(1, "read") }},
			receive: func(m *memory, env *check.Env, _ any) { failIf(func(m *memory) bool { return *m.p == 1 })[0](m, env) },
		}).system(func(id int, m *memory) {
			mu.Lock()
			defer mu.Unlock()
			if id == 0 {
				disk = new(int)
			}
			m.p = disk
		})
	}, "memory.p", "write", "<- read")
}

// The closure is the same in every run, like a plain func, and yet it holds state.
func TestAClosureThatWasMadeOutsideTheNodeIsRefused(t *testing.T) {
	requireNoPass(t, func() *check.System {
		var calls atomic.Int64
		count := func() int { return int(calls.Add(1)) }
		return (&vault{actions: map[string]handler{
			"count": failIf(func(m *memory) bool { return m.function() == 2 })[0],
		}}).system(func(_ int, m *memory) { calls.Store(0); m.function = count })
	}, "memory.function is a closure", "count", "count")
}

// spy looks into a node, where a monitor should be told.
type spy struct{ node *memory }

func (s *spy) Observe(int, any) error {
	if s.node.x == 1 {
		return errors.New("x is set")
	}
	return nil
}

func TestAMonitorThatLooksIntoANodeIsRefused(t *testing.T) {
	requireNoPass(t, func() *check.System {
		var latest sync.Map
		sys := (&vault{actions: map[string]handler{
			"look": func(_ *memory, env *check.Env) { env.Observe("now") },
			"set":  set(func(m *memory) { m.x = 1 }),
		}}).system(func(id int, m *memory) { latest.Store(id, m) })
		sys.NewMonitor = func() check.Monitor { node, _ := latest.Load(0); return &spy{node.(*memory)} }
		return sys
	}, "Monitor.node", "set", "look")
}

func TestAnOperationCannotEscapeTheLinearizabilityMonitor(t *testing.T) {
	requireNoPass(t, func() *check.System {
		sys := (&vault{actions: map[string]handler{"read": func(_ *memory, env *check.Env) {
			env.Observe(&check.Call{Input: check.Read{}})
			env.Observe(&check.Return{Output: "never written"})
		}}}).system(nil)
		sys.NewMonitor = check.Register("")
		return sys
	}, "", "read")
}

func TestOddMessagesArriveOnEveryNetwork(t *testing.T) {
	for _, network := range networks {
		for _, body := range []any{nil, "", struct{}{}, (*int)(nil), []int{}, errStale} {
			requireNoPass(t, func() *check.System {
				sys := (&vault{
					actions: map[string]handler{"send": sends(func(*memory) any { return body })},
					receive: failsOn(func(got any) bool { return fmt.Sprintf("%#v", got) == fmt.Sprintf("%#v", body) }),
				}).system(nil)
				sys.Network = network
				return sys
			}, "", "send", "<- "+check.Message{Body: body}.Delivery().Message)
		}
	}
}

func TestABugThatNeedsAllOfTheLargestBudgetIsFound(t *testing.T) {
	requireNoPass(t, func() *check.System {
		sys := (&vault{actions: map[string]handler{"count": failIf(func(m *memory) bool { m.x++; return m.x == 30 })[0]}}).system(nil)
		for i := range 9 {
			sys.Budgets[fmt.Sprint("other ", i)] = 30
		}
		sys.Budgets["steps"] = 30
		return sys
	}, "", slices.Repeat([]string{"count"}, 30)...)
}

func TestAMissingMonitorIsAnError(t *testing.T) {
	sys := toy.Ballots(true)
	sys.NewMonitor = func() check.Monitor { return nil }
	if report, err := search.Run(t.Context(), sys, search.Options{}); !errors.Is(err, check.ErrInvalid) {
		t.Errorf("%v\n%v", err, report)
	}
}

func TestNothingThatPlaysNoEndingCallsASystemWithOneSafe(t *testing.T) {
	certificates, sys := certificatesOf(t, toy.Locks(true)), toy.Locks(true)
	sys.Endings = []check.Ending{{Name: "wait", Play: func(*check.Run, func(string)) *check.Violation { return &check.Violation{Property: "progress"} }}}
	for i, method := range []search.Method{search.Merge, search.Stateless, search.ByCases} {
		if report, err := method(t.Context(), sys, search.Options{}); err == nil {
			t.Errorf("method %d: %v", i, report)
		}
	}
	for name, certificate := range certificates {
		if toy.Verify(t.Context(), certificate, sys) == nil {
			t.Errorf("the verifier of %s accepts it", name)
		}
	}
}

func TestAMethodThatWritesNoCertificateSaysSo(t *testing.T) {
	for i, method := range []search.Method{search.Exhaustive, search.Stateless, search.Sample} {
		if _, err := method(t.Context(), toy.Locks(true), search.Options{Certificate: io.Discard, Runs: 1}); err == nil {
			t.Errorf("method %d", i)
		}
	}
}
