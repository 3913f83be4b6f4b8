package sample_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/locks"
	"github.com/verdict-project/verdict/check/sample"
	"github.com/verdict-project/verdict/check/trace"
)

func TestASeedFindsTheSameViolationOnAnyNumberOfCores(t *testing.T) {
	sys := locks.Service(false)
	var found [][]check.Step
	for _, opts := range []sample.Options{{Seed: 1, Options: check.Options{Workers: 1}}, {Seed: 1, Options: check.Options{Workers: 8}}, {Seed: 2}} {
		report, err := sample.Search(t.Context(), sys, opts)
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
	report, err := sample.Search(t.Context(), locks.Service(true), sample.Options{Runs: 20})
	if err != nil || report.Outcome != check.Sampled || report.Runs != 20 || !strings.Contains(report.String(), "not a proof") {
		t.Error(report)
	}
}

func TestSamplingWithoutALimitEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stopAtFirstReport := check.Options{Workers: 1, Progress: func(check.Report) { cancel() }}
	if report, _ := sample.Search(ctx, locks.Service(true), sample.Options{Options: stopAtFirstReport}); report.Outcome != check.Sampled {
		t.Error(report)
	}
}

func TestAnEndingFindsAClientThatWaitsForEver(t *testing.T) {
	sys := locks.Service(true)
	sys.Endings = []check.Ending{{Name: "faults stop, and bob asks", Play: func(run *check.Run, tell func(string)) *check.Violation {
		asked, _ := run.Do(check.Step{Node: 2, Action: "ask"})
		if answered, _ := run.Do(asked.Sent[0].Delivery()); len(answered.Sent) > 0 {
			return nil
		}
		tell("the server says nothing")
		return &check.Violation{Property: "progress", Detail: "nobody ever gives the lock back"}
	}}}
	report, err := sample.Search(t.Context(), sys, sample.Options{})
	if err != nil || report.Outcome != check.Violated {
		t.Fatal(report, err)
	}
	found, err := trace.New(sys, report.Violation)
	if err != nil {
		t.Fatal(err)
	}
	want := "[ann: ask server <- ann: " + locks.Request + " everyone: faults stop, and bob asks]"
	if got := fmt.Sprint(found.Steps); got != want || !strings.Contains(found.String(), "| the server says nothing") {
		t.Errorf("got %v, want the steps %s", found, want)
	}
}
