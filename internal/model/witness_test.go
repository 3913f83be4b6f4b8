package model

import (
	"slices"
	"testing"
)

func TestThreeProposersWhoShareTwoRunsHaveNoWitness(t *testing.T) {
	const three = "ballots of 3 proposer(s) for one slot"
	g := newGroup(Scenario{Replicas: 3, Proposers: 3, StandIns: 1, Runs: true, Prompt: true, NoJoins: true})
	if reached, missed := g.witness(witnessTries); len(missed) > 0 || !slices.Contains(reached, three) {
		t.Errorf("reached %q, missed %q", reached, missed)
	}
	g.limits[runs] = 2
	if _, missed := g.witness(50); !slices.Equal(missed, []string{three}) {
		t.Errorf("with two runs, missed %q", missed)
	}
}

func TestEveryCountHasABoundToReach(t *testing.T) {
	names := func(s Scenario) (names []string) {
		for _, b := range (&group{Scenario: s, limits: s.Budgets()}).boundsToReach() {
			names = append(names, b.name)
		}
		return names
	}
	least := Scenario{Replicas: 5, Proposers: 1, Slots: 1}
	for i, setting := range least.Settings() {
		if setting.Count == nil || setting.Count == &least.Replicas {
			continue
		}
		more := least
		if *more.Settings()[i].Count++; slices.Equal(names(more), names(least)) {
			t.Errorf("no witness is sought for %s", setting.Name)
		}
	}
}

func TestProposersInRunsMayBeAnyNodesOrAnyHomes(t *testing.T) {
	for _, settings := range []string{"proposers=2 anywhere", "proposers=3 rehome move", "proposers=2 stand-ins=2 home-away", "proposers=3 slots=2 stand-ins=1"} {
		s, err := Parse("replicas=3 runs prompt " + settings)
		if err != nil {
			t.Fatal(err)
		}
		if _, missed := s.Witness(); len(missed) > 0 {
			t.Errorf("%v: missed %q", s, missed)
		}
	}
}
