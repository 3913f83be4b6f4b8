package model

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// A complete search covers every run that the model offers, but the model may offer less than its bounds say: three proposers
// who share two proposals are two. So each bound needs a witness, which is one run on the real handlers that goes all the way
// to it. Witnesses are sought apart from the search, since no state of a single node shows a total over all nodes.

// bound is a limit that a report prints, and the test of whether a run has come to it.
type bound struct {
	name    string
	reached func(*witness) bool
}

// witness is a run that is looking for bounds.
type witness struct {
	*check.Run
	inFlight []check.Step
	// broken is set once a promise is, which is for the search to report.
	broken bool
	// ballots holds, for each slot, the nodes that have begun a ballot, and homeBallots has those that skipped phase one.
	ballots     [len(slotNames)]nodeSet
	homeBallots []word
}

const (
	// witnessTries is how many runs may fail before a bound counts as out of reach, and witnessActions is the length of each.
	// The hardest bound on the ladder takes about a hundred.
	witnessTries   = 2500
	witnessActions = 90
)

// Witness returns the bounds that some run of the scenario reaches, and those to which none was found. The result
// depends on nothing but the scenario and the handlers.
func (s Scenario) Witness() (reached, missed []string) { return newGroup(s).witness(witnessTries) }

func (g *group) witness(tries uint64) (reached, missed []string) {
	all := g.boundsToReach()
	left := slices.Clone(all)
	for try, system := uint64(0), g.system(); try < tries && len(left) > 0; try++ {
		w := witness{Run: system.Start()}
		w.walk(rand.New(rand.NewPCG(try, 0)), func() bool {
			left = slices.DeleteFunc(left, func(b bound) bool { return b.reached(&w) })
			return len(left) > 0
		})
	}
	for _, b := range all {
		if slices.ContainsFunc(left, func(other bound) bool { return other.name == b.name }) {
			missed = append(missed, b.name)
		} else {
			reached = append(reached, b.name)
		}
	}
	return reached, missed
}

// boundsToReach has one for each budget, and for each number that no budget counts.
func (g *group) boundsToReach() (bounds []bound) {
	when := func(applies bool, name string, reached func(*witness) bool) {
		if applies {
			bounds = append(bounds, bound{name, reached})
		}
	}
	proposes := !g.OnlyStamps && !g.WentBack && !g.Conflict && !(g.OldVotes && g.Retire)
	when(proposes, fmt.Sprintf("ballots of %d proposer(s) for one slot", g.Proposers), func(w *witness) bool {
		for id := range g.Replicas {
			if g.mustPropose(id) && !w.ballots[0].has(id) {
				return false
			}
		}
		return true
	})
	when(proposes && g.Slots > 1, fmt.Sprintf("ballots for %d slots", g.Slots), func(w *witness) bool {
		return !slices.Contains(w.ballots[:g.Slots], 0)
	})
	when(proposes && g.Renewal && g.Crashes > 0, "a home ballot earned back after a crash", func(w *witness) bool {
		return slices.ContainsFunc(w.nodes(), func(n *node) bool {
			header := n.replica.Header()
			return header.Epoch[header.Seat].Boot%(1<<bootShift) != 0 && !n.replica.CatchingUp()
		})
	})
	when(proposes && g.Rehome, "a ballot of the new home", func(w *witness) bool {
		return slices.ContainsFunc(w.homeBallots, func(accept word) bool { return accept.ballot.Homes == newHomes.ID() })
	})
	when(g.StandIns > 0, fmt.Sprintf("%d turn(s) of stand-ins", g.StandIns), func(w *witness) bool {
		return slices.ContainsFunc(w.nodes(), func(n *node) bool { return n.turnsKnown() >= g.StandIns })
	})
	passed := g.Passed + once(g.Proposers > 1)
	when(g.Passed > 0, fmt.Sprintf("a ballot that passes over %d seat(s)", passed), func(w *witness) bool {
		return slices.ContainsFunc(w.homeBallots, func(accept word) bool { return accept.ballot.Turn[passed-1]/8%2 == 1 })
	})
	when(g.Lost > 0, fmt.Sprintf("%d machine(s) declared lost", g.Lost), func(w *witness) bool {
		return !slices.ContainsFunc(g.lostNodes(), func(id int) bool { return !knownAsLost(nodeID(id), w.nodes()) })
	})
	when(g.WentBack, "a decision before the search", func(*witness) bool { return g.decidedBefore != paxos.Proposal{} })
	when(g.Parked > 0, fmt.Sprintf("%d replica(s) parked before the search", g.Parked), func(*witness) bool {
		return g.parkings == g.Parked
	})
	for _, budget := range slices.Sorted(maps.Keys(g.limits)) {
		when(true, fmt.Sprintf("%s: all %d", budget, g.limits[budget]), func(w *witness) bool { return w.Left[budget] == 0 })
	}
	return bounds
}

// mustPropose picks the founders whose ballots are to meet. With Anywhere they are the last, which are least like the usual ones.
func (s *Scenario) mustPropose(id int) bool {
	if s.Anywhere {
		return id >= s.Replicas-s.Proposers && id < s.Replicas
	}
	return s.isProposer(id)
}

func (w *witness) nodes() (nodes []*node) {
	for _, each := range w.Nodes {
		nodes = append(nodes, each.(*node))
	}
	return nodes
}

// walk takes random actions while more are wanted. Each run draws which actions it takes at all, the time from which it spends
// each budget, and how often the group settles. So in some a fault comes first, and in others a catch-up has time to end.
func (w *witness) walk(random *rand.Rand, wanted func() bool) {
	waits, calm, shunned := map[string]int{}, 2*random.Float64(), random.Float64()
	from := func(action check.Action) int {
		kind := cmp.Or(action.Budget, action.Name)
		if kind == runs {
			kind = proposals
		}
		if _, drawn := waits[kind]; !drawn && !slices.Contains([]string{pull, askSurvivors, beginFlush, endFlush}, kind) {
			if waits[kind] = random.IntN(3) * witnessActions / 3; kind != proposals && random.Float64() < shunned {
				waits[kind] = witnessActions
			}
		}
		return waits[kind]
	}
	for at := 0; at < witnessActions && !w.broken && wanted(); at++ {
		var steps, rivals []check.Step
		for id, n := range w.nodes() {
			proposes := n.group.mustPropose(id) && n.proposed[0] == 0
			for _, action := range n.Actions() {
				if action.Budget != "" && w.Left[action.Budget] == 0 || at < from(action) {
					continue
				}
				steps = append(steps, check.Step{Node: id, Action: action.Name})
				if proposes && (action.Budget == proposals || action.Budget == runs) {
					rivals, proposes = append(rivals, steps[len(steps)-1]), false
				}
			}
		}
		if len(rivals) > 0 && random.IntN(2) == 0 { // all at once, since one who knows the decision begins no ballot
			steps = rivals
		} else if len(steps) > 0 {
			steps = steps[random.IntN(len(steps)):][:1]
		}
		for _, step := range steps {
			w.take(step)
		}
		if random.Float64() < calm {
			w.settle()
		}
	}
}

// settle flushes every disk and delivers every message, up to a limit.
func (w *witness) settle() {
	const patience = 20
	for round := 0; round < patience && (round == 0 || len(w.inFlight) > 0); round++ {
		sent := w.inFlight
		w.inFlight = nil
		for _, delivery := range sent {
			w.take(delivery)
		}
		for id, n := range w.nodes() {
			if n.disk.flushing == nil && !n.idle && n.replica.Urgency() != replica.Clean {
				w.take(check.Step{Node: id, Action: beginFlush})
			}
			if n.disk.flushing != nil {
				w.take(check.Step{Node: id, Action: endFlush})
			}
		}
	}
}

func (w *witness) take(step check.Step) {
	if w.broken {
		return
	}
	effects, err := w.Do(step)
	_, w.broken = errors.AsType[*check.Violation](err)
	for _, m := range effects.Sent {
		w.inFlight = append(w.inFlight, m.Delivery())
		w.noteBallots(m)
	}
}

func (w *witness) noteBallots(m check.Message) {
	for _, said := range wordsOf(m).([]word) {
		if said.kind != replica.Prepare && said.kind != replica.Accept || said.ballot == paxos.SealBallot() {
			continue
		}
		if w.ballots[said.slot] |= 1 << m.From; said.ballot.IsHome() {
			w.homeBallots = append(w.homeBallots, said)
		}
	}
}
