package ladder

import (
	"math"
	"slices"

	"github.com/verdict-project/verdict/internal/model"
)

// Scenarios picked by hand cover only the bugs that someone has thought of. So the ladder also
// takes every pair of features together, as thoroughly as the pair's size allows:
//
//   - completely with two proposers, if both features are faultless or mild;
//   - by long sampling with three proposers, if both are faultless;
//   - by short sampling with three proposers and rivals that join them, whatever the two are.
//
// A feature that is added to one of these lists meets all the others.

// feature adds one thing that can happen to a scenario.
type feature func(*model.Scenario)

var (
	// faultless features are what clients and timers do.
	faultless = []feature{
		func(s *model.Scenario) { s.Cancels++ },
		func(s *model.Scenario) { s.Retries++ },
		func(s *model.Scenario) { s.Reads++ },
	}
	// mild features make no replica copy from another.
	mild = []feature{
		func(s *model.Scenario) { s.Crashes++ },
		func(s *model.Scenario) { s.ReadErrors++ },
		func(s *model.Scenario) { s.Twins = true },
		func(s *model.Scenario) { s.Anywhere = true },
	}
	// heavy features have too many runs to try them all.
	heavy = []feature{
		func(s *model.Scenario) { s.Replicas = 5 },
		func(s *model.Scenario) { s.Prompt = false },
		func(s *model.Scenario) { s.Slots, s.Paged = 2, true },
		func(s *model.Scenario) { s.Export = true },
		func(s *model.Scenario) { s.Repairs++ },
		func(s *model.Scenario) { s.Crashes, s.Renewal = s.Crashes+1, true },
		func(s *model.Scenario) { s.Reboots++ },
		func(s *model.Scenario) { s.DiskLosses++ },
		func(s *model.Scenario) { s.Move = true },
		func(s *model.Scenario) { s.Forming = true },
		func(s *model.Scenario) { s.Rehome = true },
	}
)

// The settings to which pairs are added.
var (
	twoRivals   = model.Scenario{Replicas: 3, Proposers: 2, Prompt: true}
	threeRivals = model.Scenario{Replicas: 3, Proposers: 3, Prompt: true}
	threeAlone  = model.Scenario{Replicas: 3, Proposers: 3, Prompt: true, NoJoins: true}
)

// pairs adds every two of the features to a setting.
func pairs(setting model.Scenario, lists ...[]feature) (scenarios []model.Scenario) {
	features := slices.Concat(lists...)
	for i, first := range features {
		for _, second := range features[:i] {
			s := setting
			first(&s)
			second(&s)
			scenarios = append(scenarios, s)
		}
	}
	return scenarios
}

// triples also brings every two of the features together, in a third of the scenarios: to each
// pair that has not met, it adds the feature that has met those two least often.
func triples(setting model.Scenario, lists ...[]feature) (scenarios []model.Scenario) {
	features := slices.Concat(lists...)
	met := map[[2]int]int{}
	for i := range features {
		for j := range i {
			if met[[2]int{i, j}] > 0 {
				continue
			}
			third, least := 0, math.MaxInt
			for k := range features {
				if n := met[[2]int{i, k}] + met[[2]int{j, k}]; k != i && k != j && n < least {
					third, least = k, n
				}
			}
			s, three := setting, []int{i, j, third}
			for _, a := range three {
				features[a](&s)
				for _, b := range three {
					met[[2]int{a, b}]++
				}
			}
			scenarios = append(scenarios, s)
		}
	}
	return scenarios
}
