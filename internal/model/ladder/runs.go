package ladder

import "slices"

// runRungs have the home propose in runs, as a server does. The other rungs cover the single messages that a slot goes on with.
func runRungs() []rung {
	withRuns := func(scenarios []Scenario) []Scenario {
		scenarios = slices.Clone(scenarios)
		for i := range scenarios {
			scenarios[i].Runs = true
		}
		return scenarios
	}
	// Each feature of pairs.go meets runs.
	features := []Scenario{{Replicas: 3, Proposers: 3, Prompt: true, Progress: true}}
	for _, add := range slices.Concat(faultless, mild, heavy) {
		s := threeRivals
		add(&s)
		features = append(features, s)
	}
	return slices.Concat(
		proofs(withRuns(withoutJoins([]Scenario{
			{Replicas: 3, Proposers: 2, Crashes: 1},                                      // a slot with a promise, and the flush gate
			{Replicas: 3, Proposers: 1, Retries: 1, Reads: 1, Crashes: 1},                // a repeated request, and a home that has restarted
			{Replicas: 3, Proposers: 1, Retries: 1, Cancels: 1},                          // a run that is forgotten
			{Replicas: 3, Proposers: 2, Slots: 2},                                        // votes for a part of a run
			{Replicas: 3, Proposers: 1, Slots: 3, Reads: 1, OneReader: true},             // two runs in one flush
			{Replicas: 3, Proposers: 1, Slots: 2, Reads: 1, OneReader: true, Crashes: 1}, // a run that comes during a flush
			{Replicas: 3, Proposers: 1, Reads: 2, OneReader: true, Prompt: true},         // bits that answer an earlier read
			{Replicas: 5, Proposers: 1, Reads: 2, OneReader: true, Prompt: true},         // a read that meets another in its run
			{Replicas: 3, Proposers: 1, Reads: 1, Retire: true, Prompt: true},            // a slot whose record is gone
			{Replicas: 3, Proposers: 1, Retries: 1, Reads: 1, Floor: true, Prompt: true},
			{Replicas: 3, Proposers: 2, Rehome: true, Prompt: true},
			{Replicas: 3, Proposers: 1, Seal: true, Prompt: true},
			{Replicas: 3, Proposers: 2, Retire: true, Prompt: true},
			{Replicas: 3, Proposers: 1, Retries: 1, Crashes: 1, Renewal: true, Prompt: true},
			{Replicas: 3, Proposers: 1, Crashes: 1, Progress: true},
			{Replicas: 5, Proposers: 1, Slots: 3},
		}))),
		narrow(swarmSamples, withRuns(withoutJoins([]Scenario{{Replicas: 3, Proposers: 2, Slots: 3}}))), // an exception in one of two runs
		eager(byCases(withRuns(fences[:1]))),
		byCases(withRuns(withoutJoins([]Scenario{{Replicas: 3, Proposers: 1, Reads: 1, Move: true, Prompt: true}}))),        // a read's bit from another epoch
		rungs(gridSamples/4, withRuns(withOneRead([]Scenario{{Replicas: 5, Crashes: 1, Reboots: 1, Introductions: true}}))), // replicas meet in a run
		// A run meets a replica that is catching up, and a home's second run for a slot meets the votes for its first.
		eager(byCases(withRuns(withoutJoins([]Scenario{{Replicas: 3, Proposers: 2, Retries: 1, DiskLosses: 1, Wipes: true, Prompt: true}})))),
		part(4, rungs(pairCalms, withRuns(features[:1]))), part(4, rungs(pairSamples, withRuns(features[1:]))),
		leftOut(slices.Concat(
			proofs(withRuns([]Scenario{{Replicas: 5, Proposers: 2, Crashes: 2}, {Replicas: 3, Proposers: 1, Reads: 1, Move: true}})),
			proofs(withRuns(withoutJoins([]Scenario{{Replicas: 3, Proposers: 1, Slots: 3, Crashes: 1}, {Replicas: 3, Proposers: 2, Slots: 3}}))),
			byCases(withRuns(fences[1:2])),
			rungs(pairSamples, withRuns(withOneRead([]Scenario{{Replicas: 3, PutBack: 2, Introductions: true}, {Replicas: 5, Parks: 1}}))),
		)),
	)
}
