package model

import "slices"

// Rung is one search of a ladder. A bug spoils the reductions and lengthens its
// own trace in a large scenario, so it is best met in the smallest that shows it.
type Rung struct {
	Scenario
	// Samples is the number of random runs to make, or 0 for a complete search.
	Samples int64
}

// ProgressSamples is enough runs to test progress, each of which is slow.
const ProgressSamples = 5000

// Ladder returns the searches of a plain "verdict check", cheapest first. Each
// adds one kind of trouble, and says what needs it. docs/planted-bugs.md shows
// which rung catches what.
func Ladder() (ladder []Rung) {
	climb := func(samples int64, scenarios []Scenario) {
		for _, s := range scenarios {
			s.Hurried = s.changesEpoch() && !s.Prompt
			ladder = append(ladder, Rung{s, samples})
		}
	}
	climb(0, tiny)
	climb(ProgressSamples, calms[:1]) // before the first rivals, whose duel could make a complete search endless
	climb(0, small)
	climb(ProgressSamples, calms[1:])
	climb(50_000, slices.Concat(deep, broad))
	climb(0, medium)
	climb(0, large)
	climb(1_500_000, deep)
	return ladder
}

// These are searched completely.
var (
	tiny = []Scenario{
		{Replicas: 3, Proposers: 1},                          // validity, the codec
		{Replicas: 3, Proposers: 1, Reads: 1},                // a stale "undecided"
		{Replicas: 3, Proposers: 1, Reads: 1, Crashes: 1},    // a vote that outran its flush
		{Replicas: 3, Proposers: 1, Reads: 1, ReadErrors: 1}, // an error taken for "no vote"
	}
	small = []Scenario{
		{Replicas: 3, Proposers: 2, Twins: true},                           // the rules of Paxos; two winners with one value
		{Replicas: 3, Proposers: 1, Retries: 1, Twins: true},               // or with one key
		{Replicas: 3, Proposers: 1, Retries: 1, Crashes: 1},                // a ballot used again by a later process
		{Replicas: 3, Proposers: 1, Retries: 1, Cancels: 1},                // or by the same one
		{Replicas: 3, Proposers: 1, Reads: 1, Retries: 1},                  // a reader that finishes a vote
		{Replicas: 3, Proposers: 2, Crashes: 2},                            // the rest of the flush gate
		{Replicas: 3, Proposers: 1, Reads: 2, Crashes: 1},                  // a reply taken for a later read's
		{Replicas: 5, Proposers: 1, Reads: 2, Prompt: true},                // counting, where two are no majority
		{Replicas: 3, Proposers: 3, Prompt: true},                          // the highest of several votes
		{Replicas: 3, Proposers: 2, Retries: 1, Prompt: true},              // a reply counted for a later ballot
		{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 1, Prompt: true}, // catching up
		{Replicas: 3, Proposers: 1, Reads: 1, Move: true},                  // a change of members
	}
	medium = []Scenario{
		{Replicas: 3, Proposers: 2, ReadErrors: 1},
		{Replicas: 5, Proposers: 2},
		{Replicas: 3, Proposers: 3},
		{Replicas: 3, Proposers: 2, Retries: 1},
		{Replicas: 3, Proposers: 2, Anywhere: true, Reads: 1},                                                           // a read that meets a vote that lost
		{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 1},                                           // flushing while catching up
		{Replicas: 3, Proposers: 2, Retries: 1, Crashes: 1},                                                             // a restarted proposer's ballot
		{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 1, Crashes: 1, Prompt: true},                 // a crash while catching up
		{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 1, ReadErrors: 1, Prompt: true, Wipes: true}, // an error in a copy
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 1, Cancels: 1},                                             // an ordinary ballot used twice
	}
	large = []Scenario{
		// Of three, a replica that catches up copies from the proposer too, which hides a weak fence.
		{Replicas: 5, Proposers: 1, Reads: 1, OneReader: true, DiskLosses: 1, Prompt: true, Wipes: true},
	}
)

// These are sampled. The deep ones have just enough for some long chain of
// mishaps, and the broad ones mix everything, for what nobody has thought of.
var (
	deep = []Scenario{
		{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 2, Prompt: true},                                     // a source that has forgotten too
		{Replicas: 3, Proposers: 3, DiskLosses: 1, Prompt: true, Wipes: true},                                  // a forgotten promise
		{Replicas: 3, Proposers: 2, Retries: 1, DiskLosses: 1, Prompt: true, Wipes: true},                      // a home's next life
		{Replicas: 3, Proposers: 2, Retries: 1, Cancels: 1, Reboots: 1, Prompt: true, Stalls: 1},               // rounds behind an unflushed epoch
		{Replicas: 3, Proposers: 1, Slots: 2, Reads: 1, DiskLosses: 1, Paged: true, Prompt: true, Wipes: true}, // a copy of several pages
		{Replicas: 3, Proposers: 2, Retries: 1, Crashes: 1, Renewal: true},                                     // a restarted home's next ballot
		{Replicas: 3, Proposers: 3, Repairs: 1, Prompt: true},                                                  // a copied vote that meets another
	}
	calms = []Scenario{
		{Replicas: 3, Proposers: 2, Prompt: true, Progress: true},
		{Replicas: 3, Proposers: 3, Retries: 1, Reads: 1, Crashes: 1, Progress: true},
		{Replicas: 5, Proposers: 3, Retries: 1, Reads: 1, Cancels: 1, DiskLosses: 1, Prompt: true, Progress: true},
	}
	broad = []Scenario{
		{Replicas: 3, Proposers: 2, Slots: 2, Crashes: 1},
		{Replicas: 3, Proposers: 1, Reads: 1, DiskLosses: 1, Crashes: 1},
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 2, Reads: 1, Crashes: 1, Cancels: 1, Renewal: true},
		{Replicas: 3, Proposers: 2, Reads: 1, Crashes: 1, Repairs: 1, Move: true},
		{Replicas: 3, Proposers: 2, Anywhere: true, DiskLosses: 2, Forming: true, Prompt: true},
		{Replicas: 5, Proposers: 3, Retries: 2, Reads: 1, Crashes: 1, Reboots: 2, DiskLosses: 2, Prompt: true},
		{Replicas: 5, Proposers: 2, Reads: 1, Reboots: 3, DiskLosses: 1, Vouches: true, Prompt: true, Wipes: true},
	}
)

// Approach returns complete searches that lead up to s, and end with it.
func (s Scenario) Approach() (ladder []Rung) {
	quiet := Scenario{Replicas: 3, Proposers: min(s.Proposers, 2), Twins: s.Twins}
	least, five, three := s, s, s
	least.Replicas, least.Proposers = 3, quiet.Proposers
	five.Proposers = quiet.Proposers
	three.Replicas, three.Proposers = 3, min(s.Proposers, 3)
	if s.Replicas > 3 {
		three.Crashes = 0
	}
	for _, step := range []Scenario{quiet, least, five, three} {
		if rung := (Rung{Scenario: step}); step != s && !slices.Contains(ladder, rung) {
			ladder = append(ladder, rung)
		}
	}
	return append(ladder, Rung{Scenario: s})
}
