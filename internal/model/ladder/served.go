package ladder

// A server proposes and reads new slots in runs, and renews its incarnation after each restart. So a check with bounds does both,
// unless it is told not to. They multiply the states, and beyond some size the proof would no longer end in minutes. There the
// proof goes without them and says so, and samples of the same bounds have them (journal/proving-what-a-server-does.md).

// mostWeight is the greatest weight at which a proof still gets them.
const mostWeight = 3

// weight is a rough logarithm of the cost of a proof without crashes.
func (p Plan) weight() int {
	s := *p.Goal
	s.Renewal = false
	weight := s.Proposers + retries(s) + s.Reads + max(s.Slots-1, 0) + s.Replicas/5
	if s.ChangesEpoch() {
		weight += 2
	}
	if s.Progress || s.Recovery || p.Method == Stateless {
		weight++
	}
	return weight
}

// Serve gives the goal runs, and renewals, where the caller has left those open. The method and samples must be set.
func (p *Plan) Serve(runs, renewal bool) {
	given, served, weight := *p.Goal, *p.Goal, p.weight()
	served.Runs, served.Renewal = given.Runs || runs, given.Renewal || renewal && given.Crashes > 0
	goal := given
	if p.Samples > 0 || weight <= mostWeight {
		goal.Runs = served.Runs
	}
	if p.Samples > 0 || weight+given.Crashes <= mostWeight {
		goal.Renewal = served.Renewal
	}
	p.Goal, p.beside = &goal, nil
	if goal.Runs != given.Runs {
		p.beside = append(p.beside, rung{Scenario: given}) // a proposal that fits in no run goes as single messages
	}
	if goal != served {
		served.Progress = false
		p.beside = append(p.beside, rung{Scenario: served, samples: pairSamples})
	}
}
