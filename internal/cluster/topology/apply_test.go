package topology_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func beginning(t *testing.T, m *topology.Map, change topology.Change) topology.Decision {
	t.Helper()
	d, _, err := m.Begin(change)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// fleet returns the nodes from n<first> to before n<end>, dealt over the zones in turn.
func fleet(first, end, zones int) (nodes []topology.Node) {
	for i := first; i < end; i++ {
		zone := ""
		if zones > 0 {
			zone = fmt.Sprint("z", i%zones)
		}
		nodes = append(nodes, newNode(fmt.Sprint("n", i), zone))
	}
	return nodes
}

func foundOn(t *testing.T, nodes []topology.Node, groups int) *topology.Map {
	t.Helper()
	m, _, err := topology.New(nodes, groups)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// loads returns each node's seats by name, and how many neighbours a node with seats has on average.
func loads(m *topology.Map) (seats map[string]int, neighbours float64) {
	seats, pairs := map[string]int{}, map[[2]uint32]bool{}
	for _, group := range m.Groups {
		for _, a := range group {
			n, _ := m.Node(a.Node)
			seats[n.Name]++
			for _, b := range group {
				pairs[[2]uint32{a.Node, b.Node}] = true
			}
		}
	}
	return seats, float64(len(pairs))/float64(len(seats)) - 1
}

func TestAListIsReachedWithFewMovesAndBatchesLikeANewCluster(t *testing.T) {
	heavy.Skip(t)
	for _, c := range []struct{ from, first, to int }{{5, 0, 12}, {5, 0, 15}, {5, 0, 203}, {15, 0, 16}, {50, 0, 60}, {30, 10, 60}, {30, 0, 29}, {15, 0, 5}} {
		for _, zones := range [][2]int{{0, 0}, {3, 3}, {5, 5}, {3, 5}} {
			before := foundOn(t, fleet(0, c.from, zones[0]), 200)
			list := slices.Concat(fleet(c.first, min(c.from, c.to), zones[0]), fleet(c.from, c.to, zones[1]))
			after, moved := carryOut(t, before, topology.Change{Nodes: list})
			fresh, least := foundOn(t, list, 200), 0
			was, _ := loads(before)
			is, neighbours := loads(after)
			best, fewest := loads(fresh)
			for _, n := range list {
				if least += max(0, is[n.Name]-was[n.Name]); 5*is[n.Name] < 4*(best[n.Name]-1) || 4*is[n.Name] > 5*(best[n.Name]+1) {
					t.Errorf("%+v in %v zones: %s has %d seats, and %d in a new cluster", c, zones, n.Name, is[n.Name], best[n.Name])
				}
			}
			if 5*moved > 6*least || len(after.Nodes) != len(list) || neighbours > 1.5*fewest || shapeOf(t, after).inOneZone > shapeOf(t, fresh).inOneZone {
				t.Errorf("%+v in %v zones: %d moves for %d, %.1f neighbours for %.1f, %+v", c, zones, moved, least, neighbours, fewest, shapeOf(t, after))
			}
		}
	}
}

func TestAClusterThatGrowsInManyStepsKeepsFewNeighbours(t *testing.T) {
	heavy.Skip(t)
	for zones, most := range map[int]float64{0: 6.2, 3: 8.2, 5: 5.5} {
		m := foundOn(t, fleet(0, 5, zones), 200)
		for _, size := range []int{7, 9, 12, 16, 22, 30, 40, 50} {
			after, moved := carryOut(t, m, topology.Change{Nodes: fleet(0, size, zones)})
			least := 0
			for _, seats := range after.Held()[1+len(m.Nodes):] {
				least += seats
			}
			if m = after; 5*moved > 6*least {
				t.Errorf("to %d nodes in %d zones: %d moves for %d", size, zones, moved, least)
			}
		}
		if _, neighbours := loads(m); neighbours > most {
			t.Errorf("%.1f neighbours in %d zones", neighbours, zones)
		}
	}
}

func TestTwoThousandNodesJoinInDecisionsThatFitTheirSlots(t *testing.T) {
	m, change := foundOn(t, fleet(0, 5, 5), 2000), topology.Change{Nodes: fleet(0, topology.MaxNodes, 5)}
	for whole := false; !whole || len(m.Moves()) == 0; {
		d, err := m.Plan(beginning(t, m, change), nil)
		if d, whole = d.Trimmed(); err != nil || len(d.Marshal()) > topology.MaxValue || m.Version > 20 {
			t.Fatalf("version %d takes %d bytes: %v", m.Version+1, len(d.Marshal()), err)
		}
		if m, err = m.Follow(d.Marshal()); err != nil {
			t.Fatal(err)
		}
	}
	if seats, neighbours := loads(m.Finished()); len(m.Moves()) != 9975 || len(seats) != topology.MaxNodes || neighbours > 4.1 {
		t.Errorf("%d moves seat %d nodes, with %.1f neighbours", len(m.Moves()), len(seats), neighbours)
	}
}

func TestAListCanGiveNodesZones(t *testing.T) {
	m, _ := carryOut(t, foundOn(t, fleet(0, 15, 0), 60), topology.Change{Nodes: fleet(0, 15, 3)})
	if s := shapeOf(t, m); s.inOneZone != 2 || m.Nodes[1].Zone != "z1" {
		t.Errorf("%+v", s)
	}
}

func TestANewZoneGivesTheHomesNewIDs(t *testing.T) {
	before, _ := carryOut(t, foundOn(t, fleet(0, 6, 3), 4), topology.Change{SetsHome: true, Home: topology.HomeRule{Zone: "z0"}})
	after := begin(t, before, topology.Change{Nodes: fleet(0, 6, 2)})
	if was, is := before.HomesOf(0), after.HomesOf(0); is.ID() <= was.ID() {
		t.Errorf("the homes went from %x to %x", was.ID(), is.ID())
	}
}

func TestAListThatArrivesLateRemovesNoNodeThatHasJoinedSince(t *testing.T) {
	m := foundOn(t, fleet(0, 5, 0), 4)
	late, err := topology.ListRequest(fleet(0, 6, 0), m).Parse()
	if m, _ = carryOut(t, m, topology.Change{Nodes: fleet(0, 7, 0)}); err != nil || begin(t, m, late) != m {
		t.Errorf("it changed the map: %v", err)
	}
}
