package topology

// pairZones keeps a zone from holding too many seats of a group in the middle of a plan. A group's moves end in any order, so a
// node that enters the zone may get its seat before one that leaves the zone has given up another. If it takes that very seat
// instead, no zone ever has more seats than it has now or will have at the end.
func (p *planner) pairZones(full map[uint32]bool) {
	for group := range p.target {
		for p.pairOnce(group, full) {
		}
	}
}

// pairOnce swaps the takers of two seats so that one more stays in its zone, and reports whether it did.
func (p *planner) pairOnce(group int, full map[uint32]bool) bool {
	seats, target := p.m.Groups[group], p.target[group]
	from := func(seat int) string { return p.nodes[seats[seat].Node].Zone }
	to := func(seat int) string { return p.nodes[target[seat]].Zone }
	// A node that is down must not be left waiting for another, and no node for a full disk.
	waits := func(seat int, taker uint32) bool {
		return p.down[taker] && !p.down[target[seat]] && (p.down[seats[seat].Node] || full[taker])
	}
	suits := func(seat, other int) bool {
		taker := target[other]
		return taker != seats[other].From && taker != seats[other].Skipped.Node && !waits(seat, taker)
	}
	for in := range seats {
		zone, most := to(in), 0
		if zone == "" || zone == from(in) {
			continue
		}
		for i := range seats {
			most += count(from(i) == zone || to(i) == zone)
		}
		for out := range seats {
			if most > p.limit && from(out) == zone && to(out) != zone && suits(in, out) && suits(out, in) {
				target[in], target[out] = target[out], target[in]
				return true
			}
		}
	}
	return false
}
