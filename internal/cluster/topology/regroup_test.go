package topology_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func spread(m *topology.Map) int {
	var held []int
	for _, n := range m.Nodes {
		if n.TakesSeats() {
			held = append(held, m.Held()[n.ID])
		}
	}
	return slices.Max(held) - slices.Min(held)
}

// regroup carries out batches until there is none, and returns how many seats moved, and the most that one batch gave a node.
func regroup(t *testing.T, m *topology.Map) (_ *topology.Map, moved, mostGained int) {
	t.Helper()
	zoneLimit := max(mostInAZone(m), mostInAZone(foundOn(t, slices.DeleteFunc(slices.Clone(m.Nodes), func(n topology.Node) bool { return !n.TakesSeats() }), len(m.Groups))))
	for range 30 {
		steps := m.Regroup()
		if steps == nil {
			if now, ifNew := m.Sets(); 2*now > 3*ifNew {
				t.Fatalf("regrouping ends with %d sets, and a new cluster has %d:\n%s", now, ifNew, m.Marshal())
			}
			return m, moved, mostGained
		}
		gained := map[uint32]int{}
		for _, step := range steps {
			gained[step.Node]++
			mostGained = max(mostGained, gained[step.Node])
		}
		begun, err := m.Apply(topology.Decision{Steps: steps})
		if err != nil {
			t.Fatal(err)
		}
		if begun.Regroup() != nil {
			t.Fatal("a second batch begins before the first has ended")
		}
		done := standStill(t, begun, nil)
		if mostInAZone(begun) > zoneLimit || spread(done) > max(1, spread(m)) {
			t.Fatalf("a batch crowds a zone, or makes the loads less even:\n%s", begun.Marshal())
		}
		m, moved = done, moved+len(steps)
	}
	t.Fatalf("regrouping does not end:\n%s", m.Marshal())
	return nil, 0, 0
}

func TestFiftyNodesRegroupAfterHealsAFewSeatsAtATime(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 1)), foundOn(t, fleet(0, 50, 3), 200)
	for range 3 {
		dead := []uint32{1 + random.Uint32N(25), 26 + random.Uint32N(25)}
		m, _ = heal(t, m, dead[0])
		m, _ = heal(t, m, dead...)
		m, _ = welcome(t, m, dead...)
	}
	if !m.Scattered() {
		t.Fatal("the heals have not scattered the groups")
	}
	if _, moved, gained := regroup(t, m); moved > 240 || gained > 3 {
		t.Errorf("%d seats move, and one batch gives a node %d", moved, gained)
	}
}

func TestANodeThatReturnsTakesItsOldSeatsBack(t *testing.T) {
	m, _ := heal(t, foundOn(t, fleet(0, 50, 5), 200), 8)
	m, _ = welcome(t, m, 8)
	if now, ifNew := m.Sets(); now != ifNew {
		t.Errorf("there are %d sets, and were %d", now, ifNew)
	}
}

func TestAnyRunOfChangesAndHealsEndsWithFewSets(t *testing.T) {
	heavy.Skip(t)
	seeds, regrouped := uint64(100), 0
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			zones := []int{0, 2, 3, 3, 4, 5, 7}[random.IntN(7)]
			m := foundOn(t, fleet(0, 3+random.IntN(25), zones), 10+random.IntN(90))
			for step := range 12 {
				n := m.Nodes[random.IntN(len(m.Nodes))]
				change := anyChange(random, m, step, zones)
				found := topology.Findings{Back: []uint32{n.ID}}
				if !n.Away && len(m.Nodes) > 12 {
					found = topology.Findings{Down: setOf(n.ID), Overdue: []uint32{n.ID}}
				}
				if step%4 == 3 {
					change = topology.Change{Nodes: append(slices.Clone(m.Nodes[random.IntN(3):]), fleet(200+4*step, 200+4*step+random.IntN(4), zones)...)}
				}
				if d, needed, err := m.Begin(change); random.IntN(3) == 0 {
					d, _ = m.Heal(found)
					m = standStill(t, planned(t, m, d, found.Down), found.Down)
				} else if err == nil && needed {
					m = standStill(t, planned(t, m, d, nil), nil)
				}
			}
			if m = standStill(t, m, nil); m.Scattered() {
				regrouped++
			}
			regroup(t, m)
		})
	}
	if uint64(regrouped) < seeds/4 {
		t.Errorf("only %d maps were scattered", regrouped)
	}
}

func TestTurningHealingOffEndsABatchAndNoOtherMove(t *testing.T) {
	m := foundOn(t, fleet(0, 50, 3), 200)
	for dead := uint32(1); !m.Scattered(); dead += 3 {
		m, _ = heal(t, m, dead)
		m, _ = heal(t, m, dead, dead+25)
		m, _ = welcome(t, m, dead, dead+25)
	}
	off := func(m *topology.Map) *topology.Map {
		d, err := m.Plan(topology.Decision{HealAfter: topology.HealNever}, nil)
		if err == nil {
			m, err = m.Apply(d)
		}
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	begun, err := m.Apply(topology.Decision{Steps: m.Regroup()})
	if err != nil || !begun.Moving() || off(begun).Moving() {
		t.Errorf("the batch goes on, or never began (%v)", err)
	}

	d, _, err := m.Begin(topology.Change{Add: topology.Node{Name: "new", Address: "10.9.9.9:7400", Zone: m.Nodes[0].Zone}})
	if err == nil {
		d, err = m.Plan(d, nil)
	}
	if err == nil {
		begun, err = m.Apply(d)
	}
	if err != nil || !begun.Moving() || !slices.Equal(off(begun).Moves(), begun.Moves()) {
		t.Errorf("an add is disturbed, or never began (%v)", err)
	}
}
