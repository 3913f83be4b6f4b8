package topology

import (
	"cmp"
	"slices"
)

// blueprint is the placement of a new cluster, fitted to one that exists. Nodes of one zone may take each other's places in it, and
// so may any two groups. The fit chooses both so that few seats differ. It is a heuristic, and depends on nothing but its inputs.
type blueprint struct {
	holders [][]uint32 // by group, as they are
	takers  []Node
	zone    []string // of each node and place, by id

	sets   []nodeSet // of places. A place has the id of the node that a new cluster would put there.
	setsAt [][]int   // by place

	nodeAt, placeOf []uint32
}

// nodeSet is the nodes that hold some groups together.
type nodeSet struct {
	ids    []uint32 // sorted
	groups int
}

// setsOf returns the distinct sets of a placement, those with most groups first.
func setsOf(holders [][]uint32) (sets []nodeSet) {
	sorted := make([][]uint32, len(holders))
	for group, ids := range holders {
		sorted[group] = slices.Sorted(slices.Values(ids))
	}
	slices.SortFunc(sorted, slices.Compare)
	for i, ids := range sorted {
		if i == 0 || !slices.Equal(ids, sorted[i-1]) {
			sets = append(sets, nodeSet{ids: ids})
		}
		sets[len(sets)-1].groups++
	}
	slices.SortStableFunc(sets, func(a, b nodeSet) int { return cmp.Compare(b.groups, a.groups) })
	return sets
}

func holdersOf(groups [][]Seat) [][]uint32 {
	holders := make([][]uint32, len(groups))
	for group, seats := range groups {
		for _, seat := range seats {
			holders[group] = append(holders[group], seat.Node)
		}
	}
	return holders
}

// newSets returns the sets that a new cluster of the same nodes would have.
func (m *Map) newSets() []nodeSet {
	return setsOf(holdersOf(place(takingSeats(m.Nodes), len(m.Groups), len(m.Groups[0]), m.homeZones())))
}

// fittings is how often the groups and the nodes are matched in turn.
const fittings = 3

// fitted returns who would hold each group in a new cluster's placement, and how many seats would have to move for that.
func (m *Map) fitted() (target [][]uint32, distance int) {
	ids := m.nextID()
	b := blueprint{
		holders: holdersOf(m.Groups), takers: takingSeats(m.Nodes), zone: make([]string, ids), sets: m.newSets(),
		setsAt: make([][]int, ids), nodeAt: make([]uint32, ids), placeOf: make([]uint32, ids),
	}
	for _, n := range m.Nodes {
		b.zone[n.ID] = n.Zone
	}
	for i, set := range b.sets {
		for _, place := range set.ids {
			b.setsAt[place] = append(b.setsAt[place], i)
		}
	}
	b.seed()
	for range fittings {
		setOf := b.matchGroups()
		next, moves := make([][]uint32, len(setOf)), 0
		for group, set := range setOf {
			for _, place := range b.sets[set].ids {
				next[group] = append(next[group], b.nodeAt[place])
				moves += count(!slices.Contains(b.holders[group], b.nodeAt[place]))
			}
		}
		if target == nil || moves < distance {
			target, distance = next, moves
		}
		b.matchNodes(setOf)
	}
	return target, distance
}

// seat puts a node in a place, if both are free and of one zone.
func (b *blueprint) seat(node, place uint32) bool {
	free := b.placeOf[node] == 0 && b.nodeAt[place] == 0 && b.zone[node] == b.zone[place]
	if free {
		b.placeOf[node], b.nodeAt[place] = place, node
	}
	return free
}

func (b *blueprint) seatTheRest() {
	for _, n := range b.takers {
		for i := 0; b.placeOf[n.ID] == 0; i++ {
			b.seat(n.ID, b.takers[i].ID)
		}
	}
}

// seed fills each set with the nodes of an existing set that suits it best.
func (b *blueprint) seed() {
	existing := setsOf(b.holders)
	fill := func(set, with nodeSet) (seated []uint32, matches int) {
		for _, node := range with.ids {
			if slices.Contains(set.ids, b.placeOf[node]) {
				matches++
			} else if slices.ContainsFunc(set.ids, func(place uint32) bool { return b.seat(node, place) }) {
				seated, matches = append(seated, node), matches+1
			}
		}
		return seated, matches
	}
	for _, set := range b.sets {
		if !slices.ContainsFunc(set.ids, func(place uint32) bool { return b.nodeAt[place] == 0 }) {
			continue
		}
		best, most := nodeSet{}, 0
		for i := 0; i < len(existing) && most < len(set.ids); i++ {
			seated, matches := fill(set, existing[i])
			for _, node := range seated {
				b.nodeAt[b.placeOf[node]], b.placeOf[node] = 0, 0
			}
			if matches > most {
				best, most = existing[i], matches
			}
		}
		fill(set, best)
	}
	b.seatTheRest()
}

// match is a group with a set, or a node with a place, and the seats that could stay as they are.
type match struct{ a, b, seats int }

// bestFirst counts equal pairs, and returns each once.
func bestFirst(pairs [][2]int) (counted []match) {
	slices.SortFunc(pairs, func(x, y [2]int) int { return slices.Compare(x[:], y[:]) })
	for i, pair := range pairs {
		if i == 0 || pair != pairs[i-1] {
			counted = append(counted, match{a: pair[0], b: pair[1]})
		}
		counted[len(counted)-1].seats++
	}
	slices.SortStableFunc(counted, func(x, y match) int { return cmp.Compare(y.seats, x.seats) })
	return counted
}

// matchGroups returns each group's set.
func (b *blueprint) matchGroups() []int {
	var pairs [][2]int
	for group, holders := range b.holders {
		for _, node := range holders {
			for _, set := range b.setsAt[b.placeOf[node]] {
				pairs = append(pairs, [2]int{group, set})
			}
		}
	}
	setOf, taken := slices.Repeat([]int{-1}, len(b.holders)), make([]int, len(b.sets))
	take := func(group, set int) {
		if setOf[group] < 0 && taken[set] < b.sets[set].groups {
			setOf[group] = set
			taken[set]++
		}
	}
	for _, p := range bestFirst(pairs) {
		take(p.a, p.b)
	}
	for group := range setOf {
		for set := 0; setOf[group] < 0; set++ {
			take(group, set)
		}
	}
	return setOf
}

// matchNodes chooses the nodes' places again, given the groups' sets.
func (b *blueprint) matchNodes(setOf []int) {
	var pairs [][2]int
	for group, holders := range b.holders {
		for _, node := range holders {
			for _, place := range b.sets[setOf[group]].ids {
				pairs = append(pairs, [2]int{int(node), int(place)})
			}
		}
	}
	clear(b.nodeAt)
	clear(b.placeOf)
	for _, p := range bestFirst(pairs) {
		b.seat(uint32(p.a), uint32(p.b))
	}
	b.seatTheRest()
}
