package search_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// latecomer does nothing until an ending has woken it. It then sends two messages to the second node.
type latecomer struct{ awake, brittle bool }

func (n *latecomer) Actions() []check.Action {
	if !n.awake {
		return nil
	}
	return []check.Action{{Name: "send"}}
}

func (n *latecomer) Act(env *check.Env, _ string) {
	n.awake = false
	env.Send(1, "first")
	env.Send(1, "second")
}

func (n *latecomer) Receive(*check.Env, int, any) {
	if n.brittle {
		panic("a message")
	}
}

func latecomers(network check.Network, endings ...check.Ending) *check.System {
	return &check.System{Name: "latecomers", Nodes: []string{"a", "b"}, Network: network, Endings: endings, NewNode: func(int) check.Node { return new(latecomer) }}
}

func wakeAndSend(run *check.Run) []check.Message {
	run.Nodes[0].(*latecomer).awake = true
	effects, _ := run.Do(check.Step{Action: "send"})
	return effects.Sent
}

func TestAnEndingOrLemmaThatCouldNeverBePlayedIsRefused(t *testing.T) {
	passes := func(*check.Run, func(string)) *check.Violation { return nil }
	lemma := check.Lemma{Name: "all is well", Check: func(_, _ []any) error { return nil }}
	argument := func(lemmas ...check.Lemma) check.Argument {
		return check.Argument{Node: func(check.Node) any { return nil }, Message: func(check.Message) any { return nil }, Lemmas: lemmas}
	}
	for name, flawed := range map[string]check.System{
		"endings of one name":        {Endings: []check.Ending{{Name: "calm", Play: passes}, {Name: "calm", Play: passes}}},
		"an ending without a name":   {Endings: []check.Ending{{Play: passes}}},
		"an ending without a play":   {Endings: []check.Ending{{Name: "calm"}}},
		"an ending of no such node":  {Endings: []check.Ending{{Name: "calm", Nodes: []int{2}, Play: passes}}},
		"lemmas of one name":         {Argument: argument(lemma, lemma)},
		"an ending named as a lemma": {Argument: argument(lemma), Endings: []check.Ending{{Name: lemma.Step().Action, Play: passes}}},
		"a lemma with no arguments":  {Argument: check.Argument{Lemmas: []check.Lemma{lemma}}},
	} {
		sys := latecomers(check.Duplicating, flawed.Endings...)
		sys.Argument = flawed.Argument
		for _, method := range []search.Method{search.Run, search.Exhaustive, search.Sample} {
			if report, err := method(t.Context(), sys, search.Options{Runs: 10}); !errors.Is(err, check.ErrInvalid) {
				t.Fatalf("%s: %v%v", name, report, err)
			}
		}
	}
}

func TestAnEndingHasTheSystemsNetwork(t *testing.T) {
	// What can be delivered at first, and after a try to deliver the second message.
	for network, want := range map[check.Network][]string{
		check.Duplicating: {"first", "second", "first", "second"},
		check.AtMostOnce:  {"first", "second", "first"},
		check.ExactlyOnce: {"first", "second", "first"},
		check.LossyFIFO:   {"first", "second"},
		check.FIFO:        {"first", "first"},
	} {
		var got []string
		ending := check.Ending{Name: "calm", Play: func(run *check.Run, _ func(string)) *check.Violation {
			sent := wakeAndSend(run)
			before := run.Enabled()
			_, _ = run.Do(sent[1].Delivery()) // FIFO refuses it
			for _, step := range append(before, run.Enabled()...) {
				got = append(got, step.Message)
			}
			return nil
		}}
		if violation := latecomers(network, ending).Try([]check.Step{ending.Step()}); violation != nil || !slices.Equal(got, want) {
			t.Errorf("%v: got %v and %v, want %v", network, got, violation, want)
		}
	}
}

func TestAnEndingIsOfferedNoStepOfANodeThatItLeavesOut(t *testing.T) {
	enabled := -1
	ending := check.Ending{Name: "a alone", Nodes: []int{0}, Play: func(run *check.Run, _ func(string)) *check.Violation {
		wakeAndSend(run)
		enabled = len(run.Enabled())
		return nil
	}}
	if violation := latecomers(check.Duplicating, ending).Try([]check.Step{ending.Step()}); violation != nil || enabled != 0 {
		t.Errorf("%d steps are enabled; %v", enabled, violation)
	}
}

func TestAViolationWithinAnEndingCountsThoughItsPlayPassesOverIt(t *testing.T) {
	sys := latecomers(check.FIFO, check.Ending{Name: "calm", Play: func(run *check.Run, _ func(string)) *check.Violation {
		run.Nodes[1].(*latecomer).brittle = true
		_, _ = run.Do(wakeAndSend(run)[0].Delivery()) // as a careless author would
		return nil
	}})
	if report, err := search.Run(t.Context(), sys, search.Options{}); err != nil || report.Outcome != check.Violated {
		t.Errorf("%v%v", report, err)
	}
}
