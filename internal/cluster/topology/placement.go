package topology

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// place lays out a new cluster's groups.
//
// Think of the seats as a table, with a column for each group and a row for each seat of a group. Each node gets a
// share of the cells. The table is filled row by row, with one node's share after another, and with the nodes of a
// zone next to each other. Therefore:
//
//   - a share is at most one row long, so no node has two seats in a group;
//   - a zone's shares are at most zoneLimit rows long, so it has no more seats than that in any group;
//   - a share overlaps at most two others of its length in each other row, so a node shares groups
//     with at most eight others, however large the cluster;
//   - a zone that a home rule names is at least one row long, so it has a seat in every group.
func place(nodes []Node, groups, size int, homeZones []string) [][]Seat {
	zones := byZone(nodes)
	inHomeZone := map[uint32]bool{}
	for _, n := range nodes {
		inHomeZone[n.ID] = slices.Contains(homeZones, n.Zone)
	}
	share := shares(zones, groups, size, inHomeZone)
	placement := make([][]Seat, groups)
	at := 0
	for _, node := range slices.Concat(zones...) {
		for range share[node] {
			placement[at%groups] = append(placement[at%groups], Seat{Node: node})
			at++
		}
	}
	return placement
}

// byZone returns the ids in each zone. A node that names none is alone in its own.
func byZone(nodes []Node) [][]uint32 {
	var zones [][]uint32
	index := map[string]int{}
	for _, n := range nodes {
		if _, known := index[n.Zone]; !known || n.Zone == "" {
			index[n.Zone] = len(zones)
			zones = append(zones, nil)
		}
		zones[index[n.Zone]] = append(zones[index[n.Zone]], n.ID)
	}
	return zones
}

// mostOverload is how many times the average load a node may get, for the sake of one seat in each zone. Without a bound, the
// first node of a fifth zone would get a seat in every group of a large cluster.
const mostOverload = 2

// zoneLimit returns how many seats of a group one zone may hold. That is one if the zones are many and even enough, so
// that a group of five survives the loss of a zone and one more node. Otherwise it is a minority, or else the fewest with
// which these zones can fill a group.
func zoneLimit(zones [][]uint32, size int) int {
	nodes, capacity := len(slices.Concat(zones...)), 0 // capacity is in seats of a group, times nodes
	for _, zone := range zones {
		capacity += min(nodes, mostOverload*size*len(zone))
	}
	if capacity >= size*nodes {
		return 1
	}
	for limit := paxos.Majority(size) - 1; limit < size; limit++ {
		room := 0
		for _, zone := range zones {
			room += min(len(zone), limit)
		}
		if room >= size {
			return limit
		}
	}
	return size
}

// shares deals out the seats like cards: each goes to the zone that has the
// fewest for its size and is not full, and there to the next node in turn.
// Before that, each home zone gets a seat for every group.
func shares(zones [][]uint32, groups, size int, inHomeZone map[uint32]bool) map[uint32]int {
	limit := zoneLimit(zones, size)
	share, dealt := map[uint32]int{}, make([]int, len(zones))
	for range groups * size {
		best := -1
		for z, zone := range zones {
			if dealt[z] == groups*min(len(zone), limit) {
				continue
			}
			if dealt[z] < groups && inHomeZone[zone[0]] {
				best = z
				break
			}
			if best < 0 || dealt[z]*len(zones[best]) < dealt[best]*len(zone) {
				best = z
			}
		}
		share[zones[best][dealt[best]%len(zones[best])]]++
		dealt[best]++
	}
	return share
}

// Warnings says where the layout is weaker than more or other nodes would allow.
func (m *Map) Warnings() []string {
	var warnings []string
	size := len(m.Groups[0])
	if size < paxos.MaxSeats {
		warnings = append(warnings, fmt.Sprintf("groups have %d replicas and survive the loss of one node, however many nodes are added; "+
			"to survive two, found a cluster with at least %d, and bring any decisions over with `verdict export` and `verdict import`", size, paxos.MaxSeats))
	}
	if zone, groups := m.worstZone(); groups > 0 {
		warnings = append(warnings, fmt.Sprintf("zone %s holds a majority of %d of the %d groups, which stop if it fails; spread the nodes over at least three zones", zone, groups, len(m.Groups)))
	}
	nodes, load, unzoned, idle := takingSeats(m.Nodes), m.Held(), 0, 0
	least, most := len(m.Groups), 0
	for _, n := range nodes {
		least, most = min(least, load[n.ID]), max(most, load[n.ID])
		if idle += count(load[n.ID] == 0); n.Zone == "" {
			unzoned++
		}
	}
	if unzoned > 0 && unzoned < len(nodes) {
		warnings = append(warnings, fmt.Sprintf("%d nodes name no zone, so each counts as a zone of its own; write NAME=HOST:PORT@ZONE if that is wrong", unzoned))
	}
	if most-least > 1 {
		warnings = append(warnings, fmt.Sprintf("to keep zones apart or honour the home rules, nodes hold from %d to %d replicas; zones of equal size would even that out", least, most))
	} else if least == 0 {
		warnings = append(warnings, fmt.Sprintf("%d nodes hold no replica and only pass requests on; it takes %d groups to use them all", idle, (len(nodes)+size-1)/size))
	}
	return warnings
}

// Held returns how many seats each node holds, by id.
func (m *Map) Held() []int {
	load := make([]int, m.nextID())
	for _, seats := range m.Groups {
		for _, seat := range seats {
			load[seat.Node]++
		}
	}
	return load
}

// worstZone returns the zone that holds a majority of the most groups.
func (m *Map) worstZone() (worst string, groups int) {
	majorities := map[string]int{}
	for _, seats := range m.Groups {
		held := map[string]int{}
		for _, seat := range seats {
			n, _ := m.Node(seat.Node)
			if held[n.Zone]++; n.Zone == "" || held[n.Zone] != paxos.Majority(len(seats)) {
				continue
			}
			if majorities[n.Zone]++; majorities[n.Zone] > groups {
				worst, groups = n.Zone, majorities[n.Zone]
			}
		}
	}
	return worst, groups
}
