package topology

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// What healing does to the map. It marks a node as Away, and may have a spare cover for it. The planner then moves
// its seats, as it would those of a leaving node. Package members decides when.

// HealAfter is how long a node may be down before its seats go to others. Zero stands for DefaultHealAfter.
type HealAfter uint64

const (
	// DefaultHealAfter outlasts a restart and most reboots. To heal a node that then returns costs only copying.
	DefaultHealAfter = 5 * time.Minute
	// HealNever turns healing off.
	HealNever HealAfter = math.MaxInt64

	leastHealAfter = time.Second
	mostHealAfter  = 365 * 24 * time.Hour
)

// Duration returns the time, which for HealNever is centuries.
func (h HealAfter) Duration() time.Duration {
	if h == 0 {
		return DefaultHealAfter
	}
	return time.Duration(h)
}

func (h HealAfter) String() string {
	if h == HealNever {
		return "off"
	}
	return h.Duration().String()
}

// MarshalText returns what UnmarshalText reads.
func (h HealAfter) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads a duration, or "off".
func (h *HealAfter) UnmarshalText(text []byte) error {
	if string(text) == "off" {
		*h = HealNever
		return nil
	}
	d, err := time.ParseDuration(string(text))
	if err != nil || d < leastHealAfter || d > mostHealAfter {
		return fmt.Errorf("cannot heal after %q; give a time from 1s to a year, such as 10m, or \"off\"", text)
	}
	*h = HealAfter(d)
	return nil
}

// Findings are what a coordinator has found of the nodes, by id.
type Findings struct {
	Down    map[uint32]bool // now
	Full    map[uint32]bool // those of Down that answer, and whose disks have no room
	Overdue []uint32        // down for too long
	Back    []uint32        // away, and sound again
	// Parked says, of each node that has answered, whether it is drained.
	Parked map[uint32]bool
}

// Heal returns the decision that the findings call for, without its steps. It has no Nodes if there is nothing to
// record. Heal also returns the overdue nodes whose seats no node could take.
func (m *Map) Heal(found Findings) (_ Decision, stuck []uint32) {
	nodes := slices.Clone(m.Nodes)
	for i, n := range nodes {
		if parked, answered := found.Parked[n.ID]; answered {
			nodes[i].Maintenance = parked
		}
		nodes[i].Away = n.Away && !slices.Contains(found.Back, n.ID)
	}
	releaseSpares(nodes)
	for _, id := range found.Overdue {
		i, _ := indexOf(nodes, id)
		was, groups := nodes[i], m.GroupsOf(id)
		nodes[i].Away, nodes[i].Maintenance = true, found.Parked[id]
		if j := m.spareFor(nodes, was, groups, found); j >= 0 {
			for k, full := range nodes {
				if full.Covers == id && m.Held()[full.ID] == 0 {
					nodes[k].Covers = 0
				}
			}
			nodes[j].Covers = id
		}
		if len(groups) > 0 && !m.canRelieve(nodes, id, groups, found.Down) {
			nodes[i], stuck = was, append(stuck, id)
		}
	}
	return Decision{Nodes: m.changesTo(nodes), Effort: Thrifty, returns: len(found.Back) > 0}, stuck
}

// spareFor returns the index of a spare that can take the seats which a node has in these groups, or -1. One of the node's own zone is best.
// A node gets a further spare only if those that cover for it are full, or are away and have no seat to pass on.
func (m *Map) spareFor(nodes []Node, dead Node, groups []uint32, found Findings) int {
	covers := func(n Node) bool {
		return n.Covers == dead.ID && !found.Full[n.ID] && (!n.Away || m.Held()[n.ID] > 0)
	}
	if len(groups) == 0 || dead.inReserve() || slices.ContainsFunc(nodes, covers) {
		return -1
	}
	free := func(n Node) bool { return n.FreeSpare() && !n.Maintenance && !found.Down[n.ID] }
	if i := slices.IndexFunc(nodes, func(n Node) bool { return free(n) && n.Zone == dead.Zone }); i >= 0 {
		return i
	}
	return slices.IndexFunc(nodes, func(spare Node) bool {
		if !free(spare) {
			return false
		}
		limit := zoneLimit(byZone(append(takingSeats(nodes), spare)), len(m.Groups[0]))
		return slices.ContainsFunc(groups, func(group uint32) bool {
			held := 0
			for _, zone := range m.zonesOf(group) {
				held += count(zone != "" && zone == spare.Zone)
			}
			return held < limit
		})
	})
}

// canRelieve reports whether the node is only a learner in one of the groups, or a live node could take its seat there.
func (m *Map) canRelieve(nodes []Node, id uint32, groups []uint32, down map[uint32]bool) bool {
	return slices.ContainsFunc(groups, func(group uint32) bool {
		seat, _ := m.SeatOf(group, id)
		return m.Groups[group][seat].Learner.Node == id || slices.ContainsFunc(nodes, func(n Node) bool {
			other, named := m.SeatOf(group, n.ID)
			return n.TakesSeats() && !down[n.ID] && (!named || other == seat || m.Groups[group][other].Node != n.ID)
		})
	})
}

// coverOf returns the index of a spare that covers for a node, or -1.
func coverOf(nodes []Node, id uint32) int {
	return slices.IndexFunc(nodes, func(n Node) bool { return n.Covers == id })
}

// FreeSpare reports whether the node is a spare that healing may still call on.
func (n Node) FreeSpare() bool { return n.inReserve() && !n.Leaving && !n.Away }

// releaseSpares puts each spare back in reserve whose node no longer needs it.
func releaseSpares(nodes []Node) {
	for again := true; again; {
		again = false
		for i, n := range nodes {
			if n.Covers == 0 {
				continue
			}
			j, member := indexOf(nodes, n.Covers)
			if !n.Spare || n.Leaving || !member || !nodes[j].Away || nodes[j].Leaving || nodes[j].inReserve() {
				nodes[i].Covers, again = 0, true // a second spare may cover for this one
			}
		}
	}
}

// Unhealed returns how many seats each node that is away has yet to hand over, leaving out the nodes with none.
func (m *Map) Unhealed() map[uint32]int {
	away, seats := make([]bool, m.nextID()), map[uint32]int{}
	for _, n := range m.Nodes {
		away[n.ID] = n.Away
	}
	for _, group := range m.Groups {
		for _, s := range group {
			if away[s.Node] {
				seats[s.Node]++
			} else if away[s.From] {
				seats[s.From]++
			}
		}
	}
	return seats
}

// An outage takes more than fewNodes, and more than one node in outageShare.
const (
	fewNodes    = 2
	outageShare = 10
)

// Outage says why these nodes, which are down, look like an outage and not like dead machines. It is empty if they do not.
// Such nodes are likely to return together, and the rest may have no room for their seats. The ignored nodes count as no members.
func (m *Map) Outage(down, ignored map[uint32]bool) string {
	nodes, missing := slices.DeleteFunc(takingSeats(m.Nodes), func(n Node) bool { return ignored[n.ID] }), 0
	for _, zone := range byZone(nodes) {
		gone := 0
		for _, id := range zone {
			gone += count(down[id])
		}
		if missing += gone; gone == len(zone) && gone > 1 {
			n, _ := m.Node(zone[0])
			return fmt.Sprintf("all of zone %s is down", n.Zone)
		}
	}
	if missing > max(fewNodes, len(nodes)/outageShare) {
		return fmt.Sprintf("%d of %d nodes are down", missing, len(nodes))
	}
	return ""
}
