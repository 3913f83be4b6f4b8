package ladder

import (
	"math"
	"slices"
)

// Scenarios picked by hand cover only the bugs that someone has thought of. So the ladder also
// takes every pair of features together, as thoroughly as the pair's size allows:
//
//   - completely with two proposers, if both features are faultless or mild;
//   - by long sampling with three proposers, if both are faultless;
//   - by short sampling with three proposers and rivals that join them, whatever the two are.
//
// Each feature meets progress too, by short sampling.
//
// A feature that is added to one of these lists meets all the others. Those of kinds.go meet them too, in restricted samples.

// feature adds one thing that can happen to a scenario.
type feature func(*Scenario)

var (
	// faultless features are what clients and timers do.
	faultless = []feature{
		func(s *Scenario) { s.Cancels++ },
		func(s *Scenario) { s.Retries++ },
		func(s *Scenario) { s.Reads++ },
	}
	// mild features make no replica copy from another.
	mild = []feature{
		func(s *Scenario) { s.Crashes++ },
		func(s *Scenario) { s.ReadErrors++ },
		func(s *Scenario) { s.Twins = true },
		func(s *Scenario) { s.Anywhere = true },
	}
	// heavy features have too many runs to try them all.
	heavy = []feature{
		func(s *Scenario) { s.Replicas = 5 },
		func(s *Scenario) { s.Prompt = false },
		func(s *Scenario) { s.Slots, s.Paged = 2, true },
		func(s *Scenario) { s.Export = true },
		func(s *Scenario) { s.Repairs++ },
		func(s *Scenario) { s.Crashes, s.Renewal = s.Crashes+1, true },
		func(s *Scenario) { s.Reboots++ },
		func(s *Scenario) { s.DiskLosses++ },
		func(s *Scenario) { s.Move = true },
		func(s *Scenario) { s.Forming = true },
		func(s *Scenario) { s.Rehome = true },
		func(s *Scenario) { s.StandIns = 2 },
	}
)

// The settings to which pairs are added.
var (
	twoRivals   = Scenario{Replicas: 3, Proposers: 2, Prompt: true}
	threeRivals = Scenario{Replicas: 3, Proposers: 3, Prompt: true}
	threeAlone  = Scenario{Replicas: 3, Proposers: 3, Prompt: true, NoJoins: true}
)

// pairs adds every two of the features to a setting.
func pairs(setting Scenario, lists ...[]feature) (scenarios []Scenario) {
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

// calmFeatures asks for progress with each feature. Each heavy one is given one of the others, by turns.
func calmFeatures() (scenarios []Scenario) {
	light := slices.Concat(faultless, mild)
	for i, feature := range heavy {
		s := threeRivals
		s.Progress = true
		feature(&s)
		light[i%len(light)](&s)
		scenarios = append(scenarios, s)
	}
	return scenarios
}

// triples also brings every two of the features together, in a third of the scenarios: to each
// pair that has not met, it adds the feature that has met those two least often.
func triples(setting Scenario, lists ...[]feature) (scenarios []Scenario) {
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
