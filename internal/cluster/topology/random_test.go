package topology_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// coordinator makes one of a coordinator's steps, in a world where a replica gets on only if it finds a majority to copy.
// It returns m if there is nothing to decide.
func coordinator(t *testing.T, m *topology.Map, down map[uint32]bool) *topology.Map {
	t.Helper()
	return planned(t, m, dueSteps(m, down), down)
}

func dueSteps(m *topology.Map, down map[uint32]bool) (d topology.Decision) {
	for group, seats := range m.Groups {
		stage := func(of moves.Tenure) moves.Stage {
			seat, _ := m.SeatOf(uint32(group), of.Node)
			others := 0
			for i, s := range seats {
				if i != int(seat) && (!down[s.Node] || !down[s.Incumbent().Node]) {
					others++
				}
			}
			switch {
			case down[of.Node]:
				return moves.Away
			case of == seats[seat].Incumbent():
				return moves.Voting
			case others < paxos.Majority(len(seats)):
				return moves.Unclaimed
			case of == seats[seat].Learner:
				return moves.Learned
			}
			return moves.Voting
		}
		for _, step := range m.Group(uint32(group)).Due(stage) {
			d.Steps = append(d.Steps, topology.Step{Group: uint32(group), Step: step})
		}
	}
	if d.Steps == nil {
		d.Steps = m.Unblock(down, down)
	}
	return d
}

// expectRestIfHampered is standStill for a coordinator whose plan is not the one that Unblock expects: it finds the nodes with even ids full
// rather than silent, and its pace lets each node copy one seat at a time for those that are away.
func expectRestIfHampered(t *testing.T, m *topology.Map, down map[uint32]bool) {
	t.Helper()
	for range 400 {
		d := dueSteps(m, down)
		d.Full = maps.Clone(down)
		maps.DeleteFunc(d.Full, func(id uint32, _ bool) bool { return id%2 == 1 })
		d, unplanned := m.Plan(d, down)
		enrolled := map[uint32]bool{}
		d.Steps = slices.DeleteFunc(d.Steps, func(s topology.Step) (waits bool) {
			if holder, _ := m.Node(m.Groups[s.Group][s.Seat].Node); s.Kind == moves.Enrol && holder.Away && !holder.Leaving {
				waits, enrolled[s.Node] = enrolled[s.Node], true
			}
			return waits
		})
		next, err := m.Apply(d)
		if err := errors.Join(unplanned, err); err != nil {
			t.Fatal(err)
		} else if m = next; len(d.Steps) == 0 {
			return
		}
	}
	t.Fatalf("with %v down or full, the map changes for ever:\n%s\n%v", down, m.Marshal(), dueSteps(m, down).Steps)
}

// planned is decide without its costly checks. It returns m if the decision is empty.
func planned(t *testing.T, m *topology.Map, d topology.Decision, down map[uint32]bool) *topology.Map {
	t.Helper()
	d, err := m.Plan(d, down)
	if err != nil {
		t.Fatal(err)
	}
	next, err := m.Apply(d)
	if err != nil {
		t.Fatal(err)
	}
	if len(d.Steps)+len(d.Nodes) == 0 && !d.SetsHome && len(next.Nodes) == len(m.Nodes) {
		return m
	}
	return next
}

func standStill(t *testing.T, m *topology.Map, down map[uint32]bool) *topology.Map {
	t.Helper()
	for range 60 {
		next := coordinator(t, m, down)
		if next == m {
			return m
		}
		m = next
	}
	t.Fatalf("with %v down, the map changes for ever:\n%s\n%s", down, m.Marshal(), coordinator(t, m, down).Marshal())
	return nil
}

func anyChange(random *rand.Rand, m *topology.Map, step, zones int) (change topology.Change) {
	node := fleet(100+step, 101+step, zones)[0]
	switch random.IntN(6) {
	case 0:
		node.Spare = random.IntN(3) == 0
		change.Add = node
	case 1:
		change.Remove = m.Nodes[random.IntN(len(m.Nodes))].Name
	case 2:
		change.Add, change.Remove = node, m.Nodes[random.IntN(len(m.Nodes))].Name
	case 3:
		change.Add = node
	default:
		change.SetsHome, change.Home = true, topology.HomeRule{Prefix: fmt.Sprint(random.IntN(3), "/"), Zone: m.Nodes[random.IntN(len(m.Nodes))].Zone}
	}
	return change
}

// Nodes die, return and are healed at any moment of any change. Each plan must end, the map must come to rest whichever
// nodes are down, and once all are up no move may be left.
func TestEveryPlanEndsAndEveryMapComesToRest(t *testing.T) {
	heavy.Skip(t)
	for seed := range uint64(1500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			zones, down := []int{0, 0, 2, 3, 4, 5}[random.IntN(6)], map[uint32]bool{}
			m := foundOn(t, fleet(0, 3+random.IntN(6), zones), 4+random.IntN(12))
			for step := range 14 {
				switch id := m.Nodes[random.IntN(len(m.Nodes))].ID; random.IntN(8) {
				case 0, 1:
					if d, needed, err := m.Begin(anyChange(random, m, step, zones)); err == nil && needed {
						m = planned(t, m, d, down)
					}
				case 2:
					down[id] = true
				case 3:
					delete(down, id)
					d, _ := m.Heal(topology.Findings{Down: down, Back: []uint32{id}})
					m = planned(t, m, d, down)
				case 4:
					overdue := slices.DeleteFunc(slices.Sorted(maps.Keys(down)), func(id uint32) bool {
						n, member := m.Node(id)
						return !member || n.Leaving
					})
					d, _ := m.Heal(topology.Findings{Down: down, Overdue: overdue})
					m = planned(t, m, d, down)
				case 5:
					expectRestIfHampered(t, m, down)
					m = standStill(t, m, down)
				default:
					m = coordinator(t, m, down)
				}
			}
			expectRestIfHampered(t, m, down)
			m = standStill(t, m, down)
			var all []uint32
			for _, n := range m.Nodes {
				all = append(all, n.ID)
			}
			d, _ := m.Heal(topology.Findings{Back: all})
			m = standStill(t, planned(t, m, d, nil), nil)
			if m.Moving() || !m.Settled() || slices.ContainsFunc(m.Nodes, func(n topology.Node) bool { return n.Leaving }) {
				t.Fatalf("with every node up, a move is left:\n%s", m.Marshal())
			}
		})
	}
}

// mostInAZone returns the most seats of one group that a zone could come to hold, whichever moves end first.
func mostInAZone(m *topology.Map) (most int) {
	for _, seats := range m.Groups {
		held := map[string]int{}
		for _, seat := range seats {
			holder, _ := m.Node(seat.Node)
			held[holder.Zone]++
			if learner, enrolled := m.Node(seat.Learner.Node); enrolled && learner.Zone != holder.Zone {
				held[learner.Zone]++
			}
		}
		most = max(most, slices.Max(slices.Collect(maps.Values(held))))
	}
	return most
}

func TestNoZoneGetsAMajorityInTheMiddleOfAPlan(t *testing.T) {
	for zones := 3; zones <= 5; zones++ {
		for size := 6; size <= 10; size++ {
			for kept := range size {
				before := foundOn(t, fleet(0, size, zones), 40)
				m := begin(t, before, topology.Change{Nodes: append(fleet(0, kept, zones), fleet(60+kept, 60+size, zones)...)})
				if most := mostInAZone(m); most > 2 {
					t.Errorf("as %d of %d nodes in %d zones are swapped, a zone can hold %d seats of a group", size-kept, size, zones, most)
				}
			}
		}
	}
}

func TestASpareThatDiedWithoutASeatMakesWayForAnother(t *testing.T) {
	nodes := fleet(0, 7, 0)
	nodes[5].Spare, nodes[6].Spare = true, true
	m := foundOn(t, nodes, 12)
	d, _ := m.Heal(topology.Findings{Down: setOf(5, 7), Overdue: []uint32{5}})
	m = decide(t, m, d, 5, 7)
	d, _ = m.Heal(topology.Findings{Down: setOf(5, 6, 7), Overdue: []uint32{5, 6}})
	m, _ = heal(t, decide(t, m, d, 5, 6, 7), 6, 5)
	if held := m.Held(); held[7] != 12 {
		t.Errorf("the nodes hold %v seats", held)
	}
}
