package topology

import (
	"cmp"
	"slices"

	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// The planner moves as few seats as it can, and over many changes that spreads the groups over ever more sets of nodes. Each further set
// is one more way for three failures to stop a group, and makes the runs between nodes shorter. Regrouping brings such a map back
// towards a new cluster's placement, in batches. journal/regrouping.md has the designs that were tried.

const (
	// A map is scattered if it has over mostSetsPercent of a new cluster's sets.
	mostSetsPercent = 150
	// One batch gives a node at most one in batchShare of its seats anew, since it stores those beside the ones that it gives up.
	batchShare = 8
	// mostBatchSteps fit in one decision.
	mostBatchSteps = MaxValue / 2 / maxStepBytes
)

// Sets returns how many distinct sets of nodes hold the groups, and how many would in a new cluster of the same nodes.
func (m *Map) Sets() (now, ifNew int) {
	if now = len(setsOf(holdersOf(m.Groups))); len(takingSeats(m.Nodes)) < len(m.Groups[0]) {
		return now, now
	}
	return now, len(m.newSets())
}

// Scattered reports whether the map calls for regrouping.
func (m *Map) Scattered() bool {
	now, ifNew := m.Sets()
	return 100*now > mostSetsPercent*ifNew
}

// Regroup returns the steps that begin the next batch, or none. Every node that takes seats should be up.
//
// Regrouping comes to an end: a batch is made only if it leaves the planner nothing to do, and leaves a map that is not scattered or
// is nearer to its own blueprint. One that fails this test is tried again at twice the size.
func (m *Map) Regroup() []Step {
	if !m.Scattered() || !m.atRest() {
		return nil
	}
	target, distance := m.fitted()
	wanted := m.handoversTo(target)
	for share := batchShare; share > 0; share /= 2 {
		steps := m.batch(wanted, share)
		begun, err := m.Apply(Decision{Steps: steps})
		if err != nil {
			return nil
		}
		if done := begun.Finished(); done.Settled() {
			if _, left := done.fitted(); left < distance || !done.Scattered() {
				return steps
			}
		}
	}
	return nil
}

// atRest reports whether no seat moves, and none has to.
func (m *Map) atRest() bool { return !m.Moving() && m.vacated() && m.Settled() }

func (m *Map) vacated() bool {
	held := m.Held()
	return !slices.ContainsFunc(m.Nodes, func(n Node) bool { return !n.TakesSeats() && held[n.ID] > 0 })
}

// handoversTo returns the moves that lead to a target, by the node that gives the seat up. Groups that lack least come first. A seat stays in
// its zone if it can, so no subset of the moves gives a zone more seats of a group, or fewer, than it has both now and in the target.
func (m *Map) handoversTo(target [][]uint32) [][]move {
	zone := func(id uint32) string {
		n, _ := m.Node(id)
		return n.Zone
	}
	byGroup := make([][]move, len(target))
	for group, holders := range holdersOf(m.Groups) {
		comers := slices.DeleteFunc(slices.Clone(target[group]), func(id uint32) bool { return slices.Contains(holders, id) })
		for _, anyZone := range []bool{false, true} {
			for seat, holder := range holders {
				i := slices.IndexFunc(comers, func(id uint32) bool { return anyZone || zone(id) == zone(holder) })
				if i >= 0 && !slices.Contains(target[group], holder) {
					byGroup[group], holders[seat] = append(byGroup[group], move{group, seat, comers[i]}), comers[i]
					comers = slices.Delete(comers, i, i+1)
				}
			}
		}
	}
	slices.SortStableFunc(byGroup, func(a, b []move) int { return cmp.Compare(len(a), len(b)) })
	from := make([][]move, m.nextID())
	for _, mv := range slices.Concat(byGroup...) {
		holder := m.Groups[mv.group][mv.seat].Node
		from[holder] = append(from[holder], mv)
	}
	return from
}

// batch takes chains of the wanted moves, in which each node that gains a seat gives up another. A chain ends where it began, or
// leads from a node that is to have fewer seats to one that is to have more. So no batch makes the loads less even.
func (m *Map) batch(wanted [][]move, share int) (steps []Step) {
	held, left := m.Held(), slices.Clone(wanted)
	excess, gained := make([]int, len(held)), make([]int, len(held))
	for node, out := range wanted {
		for _, mv := range out {
			excess[node]++
			excess[mv.to]--
		}
	}
	for again := true; again; {
		again = false
		for start := range left {
			chain, ok := shortestChain(left, uint32(start), func(to uint32) (passes, ends bool) {
				return gained[to]*share < max(1, held[to]), to == uint32(start) || excess[start] > 0 && excess[to] < 0
			})
			if !ok || len(steps)+len(chain) > mostBatchSteps {
				continue
			}
			for _, mv := range chain {
				holder := m.Groups[mv.group][mv.seat].Node
				left[holder] = slices.DeleteFunc(slices.Clone(left[holder]), func(other move) bool { return other == mv })
				excess[holder]--
				excess[mv.to]++
				gained[mv.to]++
				steps = append(steps, Step{uint32(mv.group), moves.Step{Kind: moves.Enrol, Seat: paxos.Seat(mv.seat), Node: mv.to}})
			}
			again = true
		}
	}
	return steps
}

// shortestChain searches the moves, which are listed by the node that gives the seat up, breadth first.
func shortestChain(from [][]move, start uint32, judge func(to uint32) (passes, ends bool)) ([]move, bool) {
	chains := map[uint32][]move{start: nil}
	for queue := []uint32{start}; len(queue) > 0; queue = queue[1:] {
		for _, mv := range from[queue[0]] {
			_, reached := chains[mv.to]
			if passes, ends := judge(mv.to); passes && ends {
				return append(chains[queue[0]], mv), true
			} else if passes && !reached {
				chains[mv.to], queue = append(slices.Clip(chains[queue[0]]), mv), append(queue, mv.to)
			}
		}
	}
	return nil, false
}
