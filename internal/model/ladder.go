package model

import "slices"

// Rung is one search of a ladder. A bug spoils the reductions and lengthens its
// own trace in a large scenario, so it is best met in the smallest that shows it.
type Rung struct {
	Scenario
	// Samples is the number of random runs to make, or 0 for a complete search.
	Samples int64
}

// Ladder returns the searches of a plain "verdict check", cheapest first. Each
// adds one kind of trouble, and says what needs it.
func Ladder() []Rung {
	complete := []Scenario{
		{Replicas: 3, Proposers: 1},                           // validity, the codec
		{Replicas: 3, Proposers: 2},                           // the rules of Paxos
		{Replicas: 3, Proposers: 2, Crashes: 1},               // the flush gate
		{Replicas: 3, Proposers: 1, Reads: 1},                 // a stale "undecided"
		{Replicas: 3, Proposers: 1, Retries: 1, Crashes: 1},   // a ballot used again by a later process
		{Replicas: 3, Proposers: 1, Retries: 1, Cancels: 1},   // or by the same one
		{Replicas: 3, Proposers: 2, Twins: true},              // two winners with one value
		{Replicas: 3, Proposers: 1, Retries: 1, Twins: true},  // or with one key
		{Replicas: 3, Proposers: 2, ReadErrors: 1},            // an error taken for "no vote"
		{Replicas: 5, Proposers: 2},                           // counting, where two are no majority
		{Replicas: 3, Proposers: 2, Crashes: 2},               // two replies that both outran their flush
		{Replicas: 3, Proposers: 1, Reads: 2, Crashes: 1},     // a reply taken for a later read's
		{Replicas: 3, Proposers: 1, Reads: 1, Retries: 1},     // a reader that finishes a vote
		{Replicas: 3, Proposers: 3},                           // the highest of several votes
		{Replicas: 3, Proposers: 2, Retries: 1},               // a reply counted for a later ballot
		{Replicas: 3, Proposers: 2, Anywhere: true, Reads: 1}, // a read that meets a vote that lost
	}
	sampled := []Scenario{
		{Replicas: 3, Proposers: 2, Slots: 2, Crashes: 1},
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 2, Reads: 1, Crashes: 1, Cancels: 1, Renewal: true},
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 1, Reads: 1, DiskLosses: 1},
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 1, Reads: 1, DiskLosses: 2, Crashes: 1, Paged: true},
		{Replicas: 3, Proposers: 2, Anywhere: true, Retries: 1, Crashes: 1, Move: true},
		{Replicas: 3, Proposers: 2, Anywhere: true, DiskLosses: 2, Forming: true},
		{Replicas: 5, Proposers: 3, Anywhere: true, Retries: 2, Reads: 1, Crashes: 1, Reboots: 2, DiskLosses: 2},
	}
	var ladder []Rung
	for _, s := range complete {
		ladder = append(ladder, Rung{Scenario: s})
	}
	for _, s := range sampled {
		ladder = append(ladder, Rung{s, 20_000})
	}
	return ladder
}

// Approach returns complete searches that lead up to s, and end with it.
func (s Scenario) Approach() (ladder []Rung) {
	quiet := Scenario{Replicas: 3, Proposers: min(s.Proposers, 2), Twins: s.Twins}
	small, five, three := s, s, s
	small.Replicas, small.Proposers = 3, quiet.Proposers
	five.Proposers = quiet.Proposers
	three.Replicas, three.Proposers = 3, min(s.Proposers, 3)
	if s.Replicas > 3 {
		three.Crashes = 0
	}
	for _, step := range []Scenario{quiet, small, five, three} {
		if rung := (Rung{Scenario: step}); step != s && !slices.Contains(ladder, rung) {
			ladder = append(ladder, rung)
		}
	}
	return append(ladder, Rung{Scenario: s})
}
