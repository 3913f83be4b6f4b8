package ladder

import (
	"slices"
	"sync"
)

// To add rungs, list their scenarios in rungs.go or in a file of their own, and name the list in a stage below. A new kind of
// fault goes in grid.go and kinds.go instead, and then meets every request and every other fault.
//
// A plain check has 24 minutes of processor time, which is four minutes on six cores. "verdict check --verbose" shows what each
// rung takes. What does not fit is kept for --whole-ladder, by leftOut or part, unless a planted bug needs it.

// rung is one search of a ladder. A bug spoils the reductions and lengthens its
// own trace in a large scenario, so it is best met in the smallest that shows it.
type rung struct {
	Scenario
	// samples is the number of random runs to make, or 0 for a complete search.
	samples int64
	// skipped are the last of those runs, which a plain check leaves out. It leaves out the whole rung if extra is set.
	skipped int64
	extra   bool
	// narrow is set if a sampled rung mixes so little that many more runs of it are affordable.
	narrow bool
	// byCases is set for a complete search that is quicker by cases than by merging.
	byCases bool
	// basic is set for the smallest rungs. They are searched in turn, so that a simple bug always gets the same short trace,
	// and they have the full test of determinism in a plain check too.
	basic bool
}

// The runs of a sampled rung.
const (
	calmSamples  = 5000 // each is slow
	pairCalms    = 1000
	pairSamples  = 10_000
	swarmSamples = 40_000
	longSamples  = 400_000
)

// standard returns the searches of "verdict check" without bounds, with or without --whole-ladder.
func standard(whole bool) []rung {
	ladder := slices.Clone(wholeLadder())
	if whole {
		return ladder
	}
	return slices.DeleteFunc(ladder, func(r rung) bool { return r.extra })
}

var wholeLadder = sync.OnceValue(func() []rung {
	proved, sampled := grid()
	return withoutRepeats(withEveryPair(slices.Concat(firstMinute(proved), hardCases(), sampled, servedCells(), wideMixes())))
})

// firstMinute has the rungs that find the most for their cost: internal/lab/plant/bugs/README.md shows which catches what.
func firstMinute(grid []rung) []rung {
	return slices.Concat(
		basic(proofs(tiny)), proofs(calms[:2]), // a duel, or a group that never forms, could make later searches endless
		proofs(small), grid, byCases(lossAndCrash), proofs(sharedFlushes), eager(proofs(hurriedMove)), eager(byCases(fences[:1])),
		part(2, rungs(pairSamples, foundings[:1])), proofs(calms[2:]), byCases(slowExport), eager(proofs(twoReboots)),
	)
}

// hardCases were each written for a bug, or for a step of the argument. The longest come first, so that none is left to run alone.
func hardCases() []rung {
	return slices.Concat(
		eager([]rung{{Scenario: slowInheritance, byCases: true}}), eager(byCases(fences[1:])), eager(byCases(lossesInTurn)),
		part(2, rungs(calmSamples, wideCalms)), rungs(pairCalms, movingCalms), byCases(inheritances),
		proofs(steps[:1]), leftOut(proofs(steps[1:])), rungs(calmSamples, stepCalms[:1]), rungs(2*pairCalms, stepCalms[1:]), part(2, rungs(6*calmSamples, rescueCalm)),
		byCases(rehomings[:2]), sampledInPlain(2*swarmSamples, byCases(rehomings[2:])),
		part(10, narrow(longSamples, pairs(threeAlone, faultless))), narrow(swarmSamples, swarm(slices.Concat(troubles[:1], troubles[3:5], troubles[6:]), lossOfThree)),
		part(2, narrow(swarmSamples, swarm(slices.Concat(troubles[1:3], troubles[5:6]), lossOfThree))),
		part(10, rungs(5*swarmSamples, twoRollbacks[:1])), part(4, rungs(2*swarmSamples, twoRollbacks[1:])),
		proofs(recoveries[:1]), rungs(pairSamples, recoveries[1:2]), part(8, rungs(2*swarmSamples, recoveries[2:3])),
		narrow(swarmSamples, shipments[:1]), part(2, narrow(pairSamples, shipments[1:])),
		byCases(seals), byCases(retirements), sampledInPlain(swarmSamples, byCases(lossUnderSeal)), sampledInPlain(5*swarmSamples, byCases(overtakenSweep)),
		part(2, rungs(swarmSamples, troubledSeals[:1])), part(2, rungs(pairSamples, troubledSeals[1:2])), rungs(pairSamples, troubledSeals[2:]),
		part(4, rungs(pairSamples, moveUnderSeal)),
		byCases(parkings), eager(byCases(parkingsOfFive)), leftOut(eager(byCases(costlyParkings))), rungs(swarmSamples, troubledParkings[:1]),
		part(2, rungs(pairCalms/2, parkingCalms[:1])), part(2, rungs(2*pairCalms, parkingCalms[1:])),
		byCases(spareMachines), part(8, rungs(2*swarmSamples, moreMachines[:1])), rungs(2*swarmSamples, moreMachines[1:2]), part(2, rungs(2*swarmSamples, moreMachines[2:4])),
		rungs(2*swarmSamples, moreMachines[4:]), part(4, rungs(6*swarmSamples, lastCopy)),
		rungs(gridSamples, copiedLeftovers), stampRungs(), runRungs(), standInRungs(), proofs(medium), sampledInPlain(4*swarmSamples, proofs(restartedBallot)),
	)
}

// wideMixes look for what nobody has thought of. A plain check takes a few runs of each.
func wideMixes() []rung {
	return slices.Concat(
		proofs(pairs(twoRivals, faultless, mild)), leftOut(proofs(large)), leftOut(eager(proofs(largeCatchUps))), leftOut(eager(byCases(twoLossesAnyBoot))),
		leftOut(proofs(calmOfFive)), leftOut(byCases(cancelledBallot)),
		narrow(swarmSamples, swarm(troubles[3:4], slowThree)), // a renewal
		part(2, narrow(swarmSamples, swarm(troubles[2:3], slowThree))), part(8, narrow(swarmSamples, swarm(slices.Concat(troubles[:2], troubles[4:]), slowThree))),
		part(16, slices.Concat(
			narrow(swarmSamples, swarm(troubles, lossOfFive)), narrow(swarmSamples, swarm(costlyTroubles, slowThree, lossOfThree, lossOfFive)),
			narrow(pairSamples, triples(threeRivals, faultless, mild, heavy)), rungs(calmSamples, costlyCalms), rungs(pairSamples, foundings[1:]),
		)),
		part(4, slices.Concat(
			rungs(pairSamples, troubledSteps), rungs(pairSamples/4, recoveries[3:]), rungs(pairSamples/4, wideSeals), rungs(pairCalms, sealCalms),
			rungs(pairSamples/4, troubledParkings[1:]), rungs(pairSamples/10, slowParking), rungs(calmSamples, []Scenario{spareCalm}),
			rungs(pairSamples, troubledTurns), rungs(pairCalms, turnCalms), rungs(pairCalms, calmFeatures()), rungs(pairSamples, lateWords),
			rungs(pairSamples, notices), rungs(2*pairCalms, noticeCalms),
		)),
	)
}

// rungs samples the scenarios, or with 0 proves them by merging. A proof is of replicas as a server sets them.
func rungs(samples int64, scenarios []Scenario) (ladder []rung) {
	for _, s := range scenarios {
		s.Hurried = s.ChangesEpoch() && !s.Prompt
		s.AnyBoot = s.AnyBoot || samples > 0 && s.DiskLosses > 0
		s.Reticent = s.Reticent || samples == 0
		ladder = append(ladder, rung{Scenario: s, samples: samples})
	}
	return ladder
}

func proofs(scenarios []Scenario) []rung { return rungs(0, scenarios) }

func byCases(scenarios []Scenario) []rung {
	return each(proofs(scenarios), func(r *rung) { r.byCases = true })
}

func narrow(samples int64, scenarios []Scenario) []rung {
	return each(rungs(samples, scenarios), func(r *rung) { r.narrow = true })
}

func basic(ladder []rung) []rung { return each(ladder, func(r *rung) { r.basic = true }) }

// eager proves rungs without Reticent, so that a claim may show at any time. It is for those that cost several times as much with it.
func eager(ladder []rung) []rung { return each(ladder, func(r *rung) { r.Reticent = false }) }

// leftOut keeps rungs for the whole ladder.
func leftOut(ladder []rung) []rung { return each(ladder, func(r *rung) { r.extra = true }) }

// part gives a plain check one nth of the samples.
func part(n int64, ladder []rung) []rung {
	return each(ladder, func(r *rung) { r.skipped = r.samples - r.samples/n })
}

// sampledInPlain keeps proofs for the whole ladder, and gives a plain check samples of their scenarios.
func sampledInPlain(samples int64, ladder []rung) []rung {
	sampled := each(slices.Clone(ladder), func(r *rung) { r.samples, r.narrow, r.byCases, r.Reticent = samples, true, false, false })
	return append(sampled, leftOut(ladder)...)
}

func each(ladder []rung, change func(*rung)) []rung {
	for i := range ladder {
		change(&ladder[i])
	}
	return ladder
}

// withoutRepeats drops a proof that an earlier rung has made, as when a cell of the grid was also picked by hand.
func withoutRepeats(ladder []rung) []rung {
	proved := map[Scenario]bool{}
	return slices.DeleteFunc(ladder, func(r rung) bool {
		known := proved[r.Scenario]
		proved[r.Scenario] = known || r.samples == 0 && !r.extra
		return known
	})
}
