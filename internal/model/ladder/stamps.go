package ladder

import "slices"

// stampRungs have both halves of package stamps: no answer is lost to a disk against which the others hold proof, and no honest disk is condemned.
func stampRungs() []rung {
	return slices.Concat(
		rungs(0, []Scenario{
			{Replicas: 3, Proposers: 1, OnlyStamps: true, Stamps: 4, Crashes: 1},
			{Replicas: 3, Proposers: 1, OnlyStamps: true, Stamps: 3, DiskLosses: 1, Prompt: true},
		}),
		byCases(withOneRead([]Scenario{
			{Replicas: 3, PutBack: 2},
			{Replicas: 3, PutBack: 1, Memory: true, Retries: 1},
			{Replicas: 5, PutBack: 1, Memory: true, Trusted: true},
		})),
		byCases(withoutJoins([]Scenario{
			{Replicas: 3, Proposers: 1, PutBack: 1, Memory: true, Export: true, Prompt: true},
			{Replicas: 5, Proposers: 1, PutBack: 2, Memory: true, Export: true, Prompt: true, Introductions: true, WentBack: true},
		})),
		rungs(pairSamples, withOneRead([]Scenario{
			{Replicas: 3, PutBack: 1, Memory: true, Stamps: 2}, // it tries to outrun the proof
			{Replicas: 3, PutBack: 2, Move: true, Introductions: true, Reticent: true},
			{Replicas: 5, PutBack: 3, Introductions: true, WentBack: true},
			{Replicas: 5, PutBack: 2, Memory: true, Introductions: true, WentBack: true},
		})),
		// A new holder inherits a disk that went back with a reboot, its rollback counter or its memory.
		rungs(swarmSamples, withOneRead([]Scenario{{Replicas: 3, PutBack: 1, Memory: true, Trusted: true, Move: true, Claimed: true, Introductions: true, Reticent: true}})),
		rungs(pairSamples/10, withOneRead([]Scenario{{Replicas: 5, PutBack: 3, Introductions: true}})),
		rungs(pairCalms/2, withoutJoins([]Scenario{
			{Replicas: 5, Proposers: 1, Reboots: 2, DiskLosses: 1, Introductions: true, Reticent: true, Prompt: true, Progress: true},
			{Replicas: 3, Proposers: 1, Reboots: 1, Move: true, Introductions: true, Reticent: true, Prompt: true, Progress: true},
			{Replicas: 5, Proposers: 1, Crashes: 1, Reboots: 2, Lost: 1, Introductions: true, Reticent: true, Prompt: true, Progress: true},
		})),
	)
}
