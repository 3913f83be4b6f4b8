package search_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/toy"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
)

func TestASeedFindsTheSameViolationOnAnyNumberOfCores(t *testing.T) {
	sys := toy.Locks(false)
	var found [][]check.Step
	for _, opts := range []search.Options{{Seed: 1, Workers: 1}, {Seed: 1, Workers: 8}, {Seed: 2}} {
		report, err := search.Sample(t.Context(), sys, opts)
		if err != nil || report.Outcome != check.Violated {
			t.Fatal(report, err)
		}
		if _, err := trace.New(sys, report.Violation); err != nil {
			t.Fatal(err)
		}
		found = append(found, report.Violation.Steps)
	}
	if !slices.Equal(found[0], found[1]) || slices.Equal(found[0], found[2]) {
		t.Errorf("want the first two equal and the third different:\n%v\n%v\n%v", found[0], found[1], found[2])
	}
}

func TestSamplingNeverClaimsAProof(t *testing.T) {
	report, err := search.Sample(t.Context(), toy.Locks(true), search.Options{Runs: 20})
	if err != nil || report.Outcome != check.Sampled || report.Runs != 20 || !strings.Contains(report.String(), "not a proof") {
		t.Error(report)
	}
}

func TestSamplingWithoutALimitEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stopAtFirstReport := search.Options{Workers: 1, Progress: func(check.Report) { cancel() }}
	if report, _ := search.Sample(ctx, toy.Locks(true), stopAtFirstReport); report.Outcome != check.Sampled {
		t.Error(report)
	}
}

func TestAnEndingFindsAClientThatWaitsForEver(t *testing.T) {
	sys := toy.Locks(true)
	sys.Endings = []check.Ending{{Name: "faults stop, and bob asks", Play: func(run *check.Run, tell func(string)) *check.Violation {
		asked, _ := run.Do(check.Step{Node: 2, Action: "ask"})
		if answered, _ := run.Do(asked.Sent[0].Delivery()); len(answered.Sent) > 0 {
			return nil
		}
		tell("the server says nothing")
		return &check.Violation{Property: "progress", Detail: "nobody ever gives the lock back"}
	}}}
	report, err := search.Sample(t.Context(), sys, search.Options{})
	if err != nil || report.Outcome != check.Violated {
		t.Fatal(report, err)
	}
	found, err := trace.New(sys, report.Violation)
	if err != nil {
		t.Fatal(err)
	}
	want := "[ann: ask server <- ann: " + toy.LockRequest + " everyone: faults stop, and bob asks]"
	if got := fmt.Sprint(found.Steps); got != want || !strings.Contains(found.String(), "| the server says nothing") {
		t.Errorf("got %v, want the steps %s", found, want)
	}
}
