package topology_test

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func setOf(ids ...uint32) map[uint32]bool {
	set := map[uint32]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// heal takes the seats of the last of the dead nodes, and returns how many moved.
func heal(t *testing.T, m *topology.Map, dead ...uint32) (*topology.Map, int) {
	t.Helper()
	d, stuck := m.Heal(topology.Findings{Down: setOf(dead...), Overdue: dead[len(dead)-1:]})
	if stuck != nil {
		t.Fatalf("no node takes the seats of %v", stuck)
	}
	m, moved := finish(t, decide(t, m, d, dead...), dead...)
	if left := m.Unhealed(); len(left) > 0 || m.Moving() {
		t.Fatalf("%v are left:\n%s", left, m.Marshal())
	}
	return m, moved
}

func welcome(t *testing.T, m *topology.Map, back ...uint32) (*topology.Map, int) {
	t.Helper()
	d, _ := m.Heal(topology.Findings{Back: back})
	return finish(t, decide(t, m, d))
}

func TestASmallClusterIsHealedUntilNoNodeIsFreeAndUsesThoseThatReturn(t *testing.T) {
	for _, zones := range []int{0, 2, 3, 5, 7} {
		m, _ := heal(t, foundOn(t, fleet(0, 7, zones), 70), 1)
		m, _ = heal(t, m, 1, 4)
		if d, stuck := m.Heal(topology.Findings{Down: setOf(1, 4, 2), Overdue: []uint32{2}}); d.Nodes != nil || len(stuck) != 1 {
			t.Errorf("in %d zones, with four nodes left: %+v, and %v are stuck", zones, d, stuck)
		}
		m, _ = welcome(t, m, 1, 4)
		if got, best := shapeOf(t, m), shapeOf(t, foundOn(t, fleet(0, 7, zones), 70)); len(m.GroupsOf(1)) < 30 || len(m.GroupsOf(4)) < 30 || got.inOneZone > best.inOneZone {
			t.Errorf("in %d zones, with all back: %+v, and %v seats", zones, got, m.Held())
		}
	}
}

func withSpares(t *testing.T) *topology.Map {
	nodes := fleet(0, 13, 5)
	nodes[12].Zone = "z1"
	nodes[10].Spare, nodes[11].Spare, nodes[12].Spare = true, true, true
	return foundOn(t, nodes, 40)
}

func TestASpareOfTheSameZoneTakesTheSeatsAndGivesThemBack(t *testing.T) {
	before := withSpares(t)
	m, moved := heal(t, before, 2)
	if !slices.Equal(m.GroupsOf(12), before.GroupsOf(2)) || moved != 20 {
		t.Errorf("%d moves led to %v", moved, m.Held())
	}
	if m, moved = heal(t, m, 2, 12); !slices.Equal(m.GroupsOf(13), before.GroupsOf(2)) || moved != 20 {
		t.Errorf("with the spare dead too, %d moves led to %v", moved, m.Held())
	}
	if m, _ = welcome(t, m, 2, 12); !slices.Equal(m.Held(), before.Held()) || !slices.Equal(m.Nodes, before.Nodes) {
		t.Errorf("with both back:\n%s", m.Marshal())
	}
}

func TestASpareKeepsItsSeatsOnceTheDeadNodeIsRemoved(t *testing.T) {
	m, _ := heal(t, withSpares(t), 2)
	m, moved := carryOut(t, m, topology.Change{Remove: "n1"})
	if spare, _ := m.Node(12); moved != 0 || spare.Spare || !m.HasRemoved("n1") {
		t.Errorf("%d seats moved, and the spare is %+v", moved, spare)
	}
}

func TestTheLastNodeOfAHomeZoneIsHealed(t *testing.T) {
	m, _ := carryOut(t, foundOn(t, fleet(0, 7, 5), 20), topology.Change{SetsHome: true, Home: topology.HomeRule{Zone: "z4"}})
	m, _ = heal(t, m, 5)
	if m, _ = welcome(t, m, 5); len(m.GroupsOf(5)) != 20 {
		t.Errorf("it is back in %v", m.GroupsOf(5))
	}
}

func TestAZoneOrManyNodesAreAnOutage(t *testing.T) {
	for _, c := range []struct {
		nodes, zones int
		down         []uint32
		want         string
	}{
		{7, 7, []uint32{1}, ""},
		{7, 0, []uint32{1, 2}, ""},
		{7, 3, []uint32{2, 5}, "all of zone z1 is down"},
		{30, 5, []uint32{1, 2, 3}, ""},
		{30, 5, []uint32{1, 2, 3, 4}, "4 of 30 nodes are down"},
	} {
		if got := foundOn(t, fleet(0, c.nodes, c.zones), 20).Outage(setOf(c.down...), nil); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}
