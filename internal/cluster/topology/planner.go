package topology

import (
	"cmp"
	"slices"
)

// planner starts the hand-overs of one version. It edits a map in place.
//
// A seat that changes hands cannot vote for a moment, so a group moves one seat at a time. Each move serves one of
// these goals, in order of priority: to empty a leaving node, to give a home zone a seat in a group, to keep a
// zone from holding too many seats of a group, and to balance the nodes' loads. No move harms an earlier goal, so
// versions cannot undo each other, and every change comes to an end.
type planner struct {
	m       *Map
	staying []Node
	nodes   map[uint32]Node
	limit   int      // of one zone's seats in a group
	homes   []string // the zones that need a seat in every group
	load    map[uint32]int
	met     map[[2]uint32]bool // pairs of nodes that share a group
}

// move gives one seat to a node.
type move struct {
	group, seat int
	to          uint32
}

func newPlanner(m *Map) *planner {
	p := &planner{m: m, staying: staying(m.Nodes), homes: m.homeZones(), nodes: map[uint32]Node{}, load: m.load(), met: map[[2]uint32]bool{}}
	p.limit = zoneLimit(byZone(p.staying), len(m.Groups[0]))
	for _, n := range m.Nodes {
		p.nodes[n.ID] = n
	}
	for group := range m.Groups {
		p.introduce(group)
	}
	return p
}

func (p *planner) plan() {
	for group := range p.m.Groups {
		if seat, ok := p.misplaced(group); ok {
			p.vacate(group, seat)
		}
		if !slices.ContainsFunc(p.m.Groups[group], Seat.Moving) {
			p.seatHomeZone(group)
		}
	}
	p.balance()
	if !p.m.Moving() {
		p.relay()
	}
}

// rescue moves every seat of one node, whatever else its group is doing.
func (p *planner) rescue(node uint32) {
	for group, seats := range p.m.Groups {
		if seat := slices.IndexFunc(seats, func(s Seat) bool { return s.Node == node }); seat >= 0 {
			p.vacate(group, seat)
		}
	}
}

// misplaced returns a seat whose node is leaving, or else the seat of the
// busiest node in a zone that has too many.
func (p *planner) misplaced(group int) (worst int, found bool) {
	seats := p.m.Groups[group]
	for i, seat := range seats {
		if p.nodes[seat.Node].Leaving {
			return i, true
		}
		if p.crowd(move{group, i, seat.Node}) > p.limit && (!found || p.load[seat.Node] > p.load[seats[worst].Node]) {
			worst, found = i, true
		}
	}
	return worst, found
}

// vacate gives the seat to the best node that can take it, if there is one.
func (p *planner) vacate(group, seat int) {
	var moves []move
	for _, n := range p.staying {
		if m := (move{group, seat, n.ID}); p.possible(m) {
			moves = append(moves, m)
		}
	}
	if len(moves) == 0 {
		return
	}
	p.make(slices.MinFunc(moves, func(a, b move) int {
		return cmp.Or(
			cmp.Compare(p.homeZonesSeated(b), p.homeZonesSeated(a)),
			cmp.Compare(max(p.crowd(a), p.limit), max(p.crowd(b), p.limit)),
			cmp.Compare(p.load[a.to], p.load[b.to]),
			p.compareTies(a, b),
		)
	}))
}

// seatHomeZone gives a home zone a seat in the group, if one has none. It goes from
// the busiest node that can spare it to the idlest.
func (p *planner) seatHomeZone(group int) {
	seats := p.m.Groups[group]
	seated := p.homeZonesSeated(move{group, 0, seats[0].Node})
	if seated == len(p.homes) {
		return
	}
	var moves []move
	for seat := range seats {
		for _, n := range p.staying {
			if m := (move{group, seat, n.ID}); p.possible(m) && p.homeZonesSeated(m) > seated {
				moves = append(moves, m)
			}
		}
	}
	if len(moves) > 0 {
		p.make(slices.MinFunc(moves, func(a, b move) int {
			return cmp.Or(cmp.Compare(p.load[a.to], p.load[b.to]), cmp.Compare(p.load[seats[b.seat].Node], p.load[seats[a.seat].Node]), p.compareTies(a, b))
		}))
	}
}

// homeZonesSeated returns how many home zones would have a seat in the group after the move.
func (p *planner) homeZonesSeated(m move) (count int) {
	for _, zone := range p.homes {
		for i, seat := range p.m.Groups[m.group] {
			if i == m.seat {
				seat.Node = m.to
			}
			if p.nodes[seat.Node].Zone == zone {
				count++
				break
			}
		}
	}
	return count
}

// harmless reports whether the move can be made for the sake of load alone.
func (p *planner) harmless(m move) bool {
	return p.possible(m) && p.crowd(m) <= p.limit && p.homeZonesSeated(m) == len(p.homes)
}

// balance moves seats from the nodes with the most to the node with the fewest, for as long as that evens them
// out.
func (p *planner) balance() {
	hungry := slices.Clone(p.staying)
	for len(hungry) > 0 {
		idlest := slices.MinFunc(hungry, func(a, b Node) int { return cmp.Compare(p.load[a.ID], p.load[b.ID]) })
		if m, ok := p.feed(idlest.ID); ok {
			p.make(m)
		} else {
			hungry = slices.DeleteFunc(hungry, func(n Node) bool { return n.ID == idlest.ID })
		}
	}
}

// feed returns the best move to the node from one with at least two seats more.
func (p *planner) feed(node uint32) (best move, found bool) {
	most := p.load[node] + 2
	for group, seats := range p.m.Groups {
		if slices.ContainsFunc(seats, Seat.Moving) {
			continue
		}
		for i, seat := range seats {
			m, load := move{group, i, node}, p.load[seat.Node]
			if load < most || !p.harmless(m) {
				continue
			}
			if !found || load > most || p.compareTies(m, best) < 0 {
				best, found, most = m, true, load
			}
		}
	}
	return best, found
}

// relay evens out loads where the limits on zones forbid every direct move. The lightly loaded node takes a seat
// from a second node, which takes one from a third, and so on up to a heavily loaded one.
func (p *planner) relay() {
	// The searches share this set. If a node led to no move for a lightly loaded node, it leads to none for a
	// busier one.
	reached := map[uint32]bool{}
	for _, n := range slices.SortedStableFunc(slices.Values(p.staying), func(a, b Node) int { return cmp.Compare(p.load[a.ID], p.load[b.ID]) }) {
		for _, m := range p.chain(n.ID, reached) {
			p.make(m)
		}
	}
}

// chain returns the shortest run of moves, each in a group of its own, that
// passes a seat on to the node from one with at least two more.
func (p *planner) chain(node uint32, reached map[uint32]bool) []move {
	if reached[node] {
		return nil
	}
	reached[node] = true
	chains := map[uint32][]move{}
	for queue := []uint32{node}; len(queue) > 0; queue = queue[1:] {
		taker := queue[0]
		for group, seats := range p.m.Groups {
			if slices.ContainsFunc(seats, Seat.Moving) || slices.ContainsFunc(chains[taker], func(m move) bool { return m.group == group }) {
				continue
			}
			for i, seat := range seats {
				if m := (move{group, i, taker}); !reached[seat.Node] && p.harmless(m) {
					chains[seat.Node] = append(slices.Clone(chains[taker]), m)
					if p.load[seat.Node] >= p.load[node]+2 {
						return chains[seat.Node]
					}
					reached[seat.Node], queue = true, append(queue, seat.Node)
				}
			}
		}
	}
	return nil
}

// compareTies prefers the move that spreads zones more, and then the one that
// makes fewer new neighbours.
func (p *planner) compareTies(a, b move) int {
	return cmp.Or(cmp.Compare(p.crowd(a), p.crowd(b)), cmp.Compare(p.strangers(a), p.strangers(b)))
}

// possible is false if the node holds the seat, or has another in the group. A
// node may take back the seat that it was handing over.
func (p *planner) possible(m move) bool {
	for i, seat := range p.m.Groups[m.group] {
		if seat.Node == m.to || seat.From == m.to && i != m.seat {
			return false
		}
	}
	return true
}

// crowd returns how many seats the node's zone would have after the move.
func (p *planner) crowd(m move) int {
	zone, count := p.nodes[m.to].Zone, 1
	for i, seat := range p.m.Groups[m.group] {
		if i != m.seat && zone != "" && p.nodes[seat.Node].Zone == zone {
			count++
		}
	}
	return count
}

// strangers returns how many new neighbours the move would give the node.
func (p *planner) strangers(m move) (count int) {
	for i, seat := range p.m.Groups[m.group] {
		if i != m.seat && !p.met[[2]uint32{m.to, seat.Node}] {
			count++
		}
	}
	return count
}

func (p *planner) make(m move) {
	seat := &p.m.Groups[m.group][m.seat]
	p.load[seat.Node]--
	p.load[m.to]++
	from := seat.Incumbent()
	*seat = Seat{Node: m.to, Term: p.m.Version, From: from.Node, FromTerm: from.Term}
	p.introduce(m.group)
}

func (p *planner) introduce(group int) {
	for _, a := range p.m.Groups[group] {
		for _, b := range p.m.Groups[group] {
			p.met[[2]uint32{a.Node, b.Node}] = true
		}
	}
}
