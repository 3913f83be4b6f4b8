package search_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// Whether the search finds all that it should is tested in internal/crosscheck.
// These tests are of how much work it takes.

// race is some senders, each with one message for node 0. If that node tells,
// it passes on the order in which they came.
func race(senders int, tells bool) *check.System {
	return &check.System{
		Name:  "race",
		Nodes: strings.Split("rabcdefg", "")[:1+senders],
		NewNode: func(id int) check.Node {
			if id == 0 {
				return &receiver{senders: senders, tells: tells}
			}
			return &sender{}
		},
	}
}

type sender struct{ sent bool }

func (s *sender) Actions() []check.Action {
	if s.sent {
		return nil
	}
	return []check.Action{{Name: "send"}}
}

func (s *sender) Act(env *check.Env, _ string) { s.sent = true; env.Send(0, "hello") }
func (s *sender) Receive(*check.Env, int, any) {}

type receiver struct {
	senders int
	tells   bool
	order   []int
}

func (r *receiver) Actions() []check.Action { return nil }
func (r *receiver) Act(*check.Env, string)  {}

func (r *receiver) Receive(env *check.Env, from int, _ any) {
	if slices.Contains(r.order, from) {
		return
	}
	if r.order = append(r.order, from); r.tells && len(r.order) == r.senders {
		env.Send(1, slices.Clone(r.order))
	}
}

func runs(t *testing.T, sys *check.System, opts search.Options) int64 {
	t.Helper()
	report, err := search.Stateless(t.Context(), sys, opts)
	if err != nil || report.Outcome != check.Safe {
		t.Fatalf("%v\n%v", err, report)
	}
	return report.Runs
}

func TestThereIsOneRunForEachOrderThatShows(t *testing.T) {
	factorial := int64(1)
	for senders := 1; senders <= 5; senders++ {
		factorial *= int64(senders)
		for _, workers := range []int{1, 8} {
			if got := runs(t, race(senders, true), search.Options{Workers: workers, Without: search.Outlooks}); got != factorial {
				t.Errorf("%d senders, %d workers: %d runs, want %d", senders, workers, got, factorial)
			}
		}
	}
}

func TestOrdersThatCanDoNoHarmAreOneRun(t *testing.T) {
	if got := runs(t, race(5, true), search.Options{}); got != 1 {
		t.Errorf("%d runs, want 1", got)
	}
}

func TestOrdersThatDoNotShowAreOneRun(t *testing.T) {
	if got := runs(t, race(5, false), search.Options{Without: search.Outlooks}); got != 1 {
		t.Errorf("%d runs, want 1", got)
	}
}

func TestWithoutSourceSetsEverySenderMayAlsoHoldStill(t *testing.T) {
	if got := runs(t, race(5, false), search.Options{Without: search.SourceSets | search.Outlooks}); got != 1<<5 {
		t.Errorf("%d runs, want 32", got)
	}
}

func TestTheEstimateIsNearTheTrueCount(t *testing.T) {
	// Each of four sends comes before its own delivery: 8! / 2^4 orders.
	got, err := search.EstimateUnreduced(t.Context(), race(4, false), 20000)
	if err != nil || got < 2400 || got > 2640 {
		t.Errorf("estimated %v runs, %v; want about 2520", got, err)
	}
}

func TestABudgetTooLargeToCountIsRefused(t *testing.T) {
	sys := race(1, false)
	sys.Budgets = map[string]int{"crashes": 1000}
	if _, err := search.Stateless(t.Context(), sys, search.Options{}); err == nil || !strings.Contains(err.Error(), `"crashes" must be from 0 to 30, not 1000`) {
		t.Errorf("got %v", err)
	}
}
