package topology_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// machines returns zones of the given sizes, or nodes without zones if given one size.
func machines(zones ...int) []topology.Node {
	var nodes []topology.Node
	for z, size := range zones {
		for range size {
			n := topology.Node{Name: fmt.Sprint("n", len(nodes)+1), Address: fmt.Sprint("127.0.0.1:", 7400+2*len(nodes))}
			if len(zones) > 1 {
				n.Zone = fmt.Sprint("z", z)
			}
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func found(t testing.TB, groups int, zones ...int) *topology.Map {
	t.Helper()
	m, _, err := topology.New(machines(zones...), groups)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// shape measures a map's worst node and worst group.
type shape struct{ spread, neighbours, inOneZone int }

func shapeOf(t *testing.T, m *topology.Map) (s shape) {
	t.Helper()
	if _, err := topology.Parse(m.Marshal()); err != nil {
		t.Fatal(err)
	}
	var loads []int
	for _, n := range m.Nodes {
		loads = append(loads, len(m.GroupsOf(n.ID)))
		s.neighbours = max(s.neighbours, len(m.Neighbours(n.ID)))
	}
	s.spread = slices.Max(loads) - slices.Min(loads)
	for _, seats := range m.Groups {
		held := map[string]int{}
		for _, seat := range seats {
			if n, _ := m.Node(seat.Node); n.Zone != "" {
				held[n.Zone]++
				s.inOneZone = max(s.inOneZone, held[n.Zone])
			}
		}
	}
	return s
}

func TestPlacementIsBalancedZonedAndLocal(t *testing.T) {
	for _, c := range []struct {
		zones     []int
		inOneZone int
	}{
		{[]int{3}, 0}, {[]int{4}, 0}, {[]int{5}, 0}, {[]int{6}, 0}, {[]int{13}, 0}, {[]int{251}, 0}, {[]int{1000}, 0},
		{[]int{1, 1, 1}, 1}, {[]int{2, 2, 1}, 2}, {[]int{3, 3, 3}, 2}, {[]int{7, 6, 5, 2}, 2}, {[]int{333, 333, 334}, 2},
		{[]int{7, 7, 7, 7, 7}, 1}, {[]int{10, 10, 10, 10, 10}, 1}, {[]int{200, 200, 200, 200, 200}, 1},
	} {
		for _, groups := range []int{1, 7, 200, 1001} {
			s := shapeOf(t, found(t, groups, c.zones...))
			if s.spread > 1 || s.neighbours > 8 || s.inOneZone > c.inOneZone {
				t.Errorf("%d groups on zones %v: %+v", groups, c.zones, s)
			}
		}
	}
}

func TestZonesComeBeforeBalance(t *testing.T) {
	if s := shapeOf(t, found(t, 200, 10, 2, 2)); s.inOneZone != 2 {
		t.Errorf("%+v", s)
	}
}

func TestWeakLayoutsAreWarnedOf(t *testing.T) {
	for _, c := range []struct {
		zones []int
		want  string
	}{
		{[]int{5}, ""},
		{[]int{2, 2, 1}, ""},
		{[]int{4}, "survive the loss of one node"},
		{[]int{3, 3}, "holds a majority"},
		{[]int{4, 1, 1}, "zone z0 holds a majority of 20 of the 20 groups"},
		{[]int{10, 2, 2}, "from 4 to 15 replicas"},
		{[]int{110}, "10 nodes hold no replica"},
	} {
		_, warnings, err := topology.New(machines(c.zones...), 20)
		if all := strings.Join(warnings, "\n"); err != nil || !strings.Contains(all, c.want) || c.want == "" && all != "" {
			t.Errorf("zones %v: %q, %v; want %q", c.zones, warnings, err, c.want)
		}
	}
}
