package model_test

import (
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/model"
)

func TestANewHolderInheritsNoDiskThatWasPutBack(t *testing.T) {
	heavy.Skip(t)
	s := model.Scenario{Replicas: 3, Proposers: 1, Reads: 1, PutBack: 1, Memory: true, Move: true, Introductions: true, Reticent: true, Export: true, Prompt: true, NoJoins: true}
	report, err := search.Sample(t.Context(), s.System(), search.Options{Seed: 1, Runs: 5000})
	if err != nil {
		t.Fatal(err)
	}
	if report.Outcome == check.Violated {
		t.Error(report.Violation)
	}
}
