package ladder

import (
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/model"
)

func TestBoundsAreProvedOrElseSampledAsAServerRuns(t *testing.T) {
	for given, want := range map[string]string{
		"replicas=3 proposers=2 crashes=1":               "runs renewal",
		"replicas=3 proposers=1 retries=1 crashes=1":     "runs renewal",
		"replicas=3 proposers=2":                         "runs",
		"replicas=5 proposers=2 crashes=1":               "runs",
		"replicas=5 proposers=3 crashes=1":               "",
		"replicas=3 proposers=2 crashes=1 disk-losses=1": "",
	} {
		s, _ := model.Parse(given)
		goal, _ := model.Parse(given + " " + want)
		p := Plan{Goal: &s}
		p.Serve(true, true)
		ladder := p.rungs()
		if last := ladder[len(ladder)-1]; last != (rung{Scenario: goal}) || !slices.Contains(ladder, rung{Scenario: s}) {
			t.Errorf("%s: want its proof, and one of %v at the end, in %v", given, goal, ladder)
		}
		served := s
		served.Runs, served.Renewal = true, s.Crashes > 0
		if !slices.ContainsFunc(ladder, func(r rung) bool { return r.Scenario == served }) {
			t.Errorf("%s: nothing searches %v", given, served)
		}
		summary := p.Summary(Result{Report: check.Report{System: goal.String(), Outcome: check.Safe}})
		for flag, omitted := range map[string]bool{"--runs": !goal.Runs, "--renewal": goal.Renewal != served.Renewal} {
			if strings.Contains(strings.Join(summary.NotCovered, " "), flag) != omitted {
				t.Errorf("%s: %s is left out: %v, but the summary is\n%v", given, flag, omitted, summary)
			}
		}
	}
}

func TestEveryFaultMeetsRunsAtBothSizesAndAHomeInTheLastSeat(t *testing.T) {
	for _, with := range []func(rung) bool{
		func(r rung) bool { return r.Replicas == 3 },
		func(r rung) bool { return r.Replicas == 5 && (r.LastHome || r.Rehome) },
	} {
		met := meetings{}
		for _, r := range standard(false) {
			if r.Runs && r.Reads > 0 && !r.OneReader && with(r) {
				met.note(r.Scenario)
			}
		}
		for _, k := range faults {
			if !met[[2]string{"runs", k.name()}] {
				t.Errorf("no rung has a read in a run with %s", k.name())
			}
		}
	}
}
