package search_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
)

// Each system here defeats some one search. None of the tests sets a limit on time: a
// search that is not given up never ends, and the test then times out.

// machine is a node whose state is two numbers, and whose handlers are given.
type machine struct {
	state, count int
	actions      func(m *machine) []check.Action                `check:"-"`
	handle       func(m *machine, env *check.Env, input string) `check:"-"`
}

func (m *machine) Actions() []check.Action                 { return m.actions(m) }
func (m *machine) Act(env *check.Env, action string)       { m.handle(m, env, action) }
func (m *machine) Receive(env *check.Env, _ int, body any) { m.handle(m, env, body.(string)) }

func system(nodes ...machine) *check.System {
	sys := &check.System{NewNode: func(id int) check.Node { return new(nodes[id]) }}
	for id := range nodes {
		sys.Nodes = append(sys.Nodes, fmt.Sprint(id))
	}
	return sys
}

// atFirst offers free actions in state 0.
func atFirst(names ...string) func(*machine) []check.Action {
	return func(m *machine) (actions []check.Action) {
		for _, name := range names {
			if m.state == 0 {
				actions = append(actions, check.Action{Name: name})
			}
		}
		return actions
	}
}

// contradictions has a node that says one of two things, and another that would count
// for ever if it heard both. No run has that, but every shortcut that lets the first
// node say all that it might does.
func contradictions() *check.System {
	return system(
		machine{actions: atFirst("yes", "no"), handle: func(m *machine, env *check.Env, word string) { m.state = 1; env.Send(1, word) }},
		machine{actions: atFirst(), handle: func(m *machine, _ *check.Env, word string) {
			if m.state != len(word) {
				m.state, m.count = len(word), m.count+1
			}
		}})
}

func require(t *testing.T, want check.Outcome, sys *check.System, opts search.Options) check.Report {
	t.Helper()
	report, err := search.Run(t.Context(), sys, opts)
	if err != nil || report.Outcome != want {
		t.Fatalf("want %s, got: %v\n%v", want, err, report)
	}
	return report
}

func TestAShortcutWithNoEndIsGivenUp(t *testing.T) {
	t.Parallel()
	if report, err := search.Merge(t.Context(), contradictions(), search.Options{}); err != nil || report.Outcome != check.Safe {
		t.Errorf("the merging search alone: %v\n%v", err, report)
	}
	var proof bytes.Buffer
	require(t, check.Safe, contradictions(), search.Options{Certificate: &proof})
	if err := toy.Verify(t.Context(), proof.Bytes(), contradictions()); err != nil {
		t.Error(err)
	}
}

func TestATokenThatGoesRoundForEverIsSafe(t *testing.T) {
	t.Parallel()
	passTo := func(to int, starts ...string) machine {
		return machine{actions: atFirst(starts...), handle: func(m *machine, env *check.Env, _ string) { m.state = 1; env.Send(to, "token") }}
	}
	for _, network := range []check.Network{check.ExactlyOnce, check.FIFO} {
		ring := system(passTo(1, "start"), passTo(2), passTo(0))
		ring.Network = network
		if report := require(t, check.Safe, ring, search.Options{}); report.MostInFlight != 1 {
			t.Errorf("%v: %d tokens", network, report.MostInFlight)
		}
	}
}

// counter has no end of states, and once it has counted to 3 it may fail.
func counter(fails bool) *check.System {
	return system(machine{actions: atFirst("count", "look"), handle: func(m *machine, _ *check.Env, action string) {
		if action == "count" {
			m.count++
		} else if fails && m.count == 3 {
			panic("three")
		}
	}})
}

func TestABugIsFoundAmongEndlessStatesAndHasItsStack(t *testing.T) {
	t.Parallel()
	report := require(t, check.Violated, counter(true), search.Options{})
	if stack := report.Violation.Stack; !strings.HasPrefix(stack, "search_test.") || !strings.Contains(report.String(), "search_test.go:") {
		t.Errorf("the stack is:\n%s", stack)
	}
}

func TestEndlessStatesAreNoPass(t *testing.T) {
	t.Parallel()
	for want, limit := range map[string]search.Options{"time": {Workers: 2, Timeout: time.Second}, "memory": {Workers: 2, MemoryBytes: 1}} {
		if report := require(t, check.Incomplete, counter(false), limit); !strings.Contains(report.Stopped, want) {
			t.Errorf("it stopped because %s, not for want of %s", report.Stopped, want)
		}
	}
}

func TestEndingsArePlayed(t *testing.T) {
	sys := contradictions()
	sys.Endings = []check.Ending{{Name: "wait", Play: func(run *check.Run, _ func(string)) *check.Violation {
		if run.Nodes[1].(*machine).count > 0 {
			return &check.Violation{Property: "progress"}
		}
		return nil
	}}}
	require(t, check.Violated, sys, search.Options{})
	if _, err := search.Run(t.Context(), sys, search.Options{Certificate: io.Discard}); err == nil {
		t.Error("it certifies endings")
	}
}

func TestASystemThatBreaksARuleIsAnError(t *testing.T) {
	if _, err := search.Run(t.Context(), &check.System{}, search.Options{}); !errors.Is(err, check.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
