package ladder

import "slices"

// standInRungs have a seat passed over, and given its slots back. The grid and kinds.go add turns to every request and fault.
func standInRungs() []rung {
	return slices.Concat(
		byCases(withoutJoins([]Scenario{
			{Replicas: 3, Proposers: 2, StandIns: 2, Prompt: true},                             // there and back
			{Replicas: 3, Proposers: 2, StandIns: 1, Prompt: true, Runs: true},                 // a run of the seat that is passed over
			{Replicas: 3, Proposers: 2, StandIns: 1, Prompt: true, Repairs: 1},                 // a page from before the turn
			{Replicas: 3, Proposers: 2, StandIns: 2, Prompt: true, Retries: 1},                 // the order of two homes' votes
			{Replicas: 3, Proposers: 2, StandIns: 1, Prompt: true, DiskLosses: 1, Wipes: true}, // a promise lost with its disk
			{Replicas: 3, Proposers: 2, StandIns: 2, Prompt: true, HomeAway: true},             // two seats are passed over
			{Replicas: 5, Proposers: 2, StandIns: 3, Prompt: true, LastHome: true},             // a copy that is half done at the next turn, and the greatest seat
			{Replicas: 5, Proposers: 2, StandIns: 1, Prompt: true, Passed: 2, Runs: true},      // the third seat and the fourth, and the first deep turn
			{Replicas: 5, Proposers: 2, StandIns: 2, Prompt: true, Passed: 3},                  // the fourth and the fifth
		})),
		sampledInPlain(swarmSamples, byCases(withoutJoins([]Scenario{
			{Replicas: 3, Proposers: 2, StandIns: 1, Prompt: true, Crashes: 1},   // a promise lost with its process
			{Replicas: 3, Proposers: 2, StandIns: 1, Prompt: true, Move: true},   // a seat that is passed over changes hands
			{Replicas: 3, Proposers: 2, StandIns: 1, Prompt: true, Rehome: true}, // the order changes under a turn
			{Replicas: 5, Proposers: 2, StandIns: 2, Prompt: true, Passed: 2},    // a third seat's turn by an old map, and a deep one
		}))),
		narrow(swarmSamples, withoutJoins([]Scenario{
			{Replicas: 3, Proposers: 2, StandIns: 1, Crashes: 1},                   // a promise before its flush
			{Replicas: 3, Proposers: 2, StandIns: 2, Prompt: true, Rehome: true},   // the order of a late turn's ballot and a later home's
			{Replicas: 3, Proposers: 2, StandIns: 2, Prompt: true, HomeAway: true}, // and that of two stand-ins' ballots
		})),
		narrow(pairSamples, []Scenario{{Replicas: 5, Proposers: 3, StandIns: 3, Prompt: true, Passed: 2, Retries: 1, Reads: 1, Crashes: 1}}), // the last three seats at once
	)
}
