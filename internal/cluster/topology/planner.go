package topology

import (
	"cmp"
	"slices"

	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// planner chooses the learners. It edits a target, which says who is to hold each seat once every move has ended. A
// learner costs nothing to drop, so the target may differ from that of the last plan in any seat.
//
// Each move serves one of these goals, in order of priority: to empty a leaving node, to give a home zone a seat in a group,
// to keep a zone from holding too many seats of a group, and to balance the nodes' loads. No move harms an earlier goal, so
// plans cannot undo each other, and every change comes to an end.
type planner struct {
	m       *Map
	target  [][]uint32 // by group and seat
	staying []Node
	nodes   []Node // by id, as is load
	load    []int
	added   uint32 // the node that this version adds, or 0
	down    map[uint32]bool
	limit   int                // of one zone's seats in a group
	homes   []string           // the zones that need a seat in every group
	met     map[[2]uint32]bool // pairs of nodes that share a group; made on first use
	next    int                // the group at which feed begins
	made    int                // moves so far
}

// move gives one seat to a node.
type move struct {
	group, seat int
	to          uint32
}

// Plan returns the decision with further steps, which enrol and drop learners as the map after it calls for. The nodes
// that are down get only seats that no other node can take.
func (m *Map) Plan(d Decision, down map[uint32]bool) (Decision, error) {
	next, err := m.Apply(d)
	if err != nil {
		return d, err
	}
	p := newPlanner(next, down)
	if added, ok := next.NodeNamed(d.Change.Add.Name); ok {
		p.added = added.ID
	}
	removed, _ := next.NodeNamed(d.Change.Remove)
	p.release(removed.ID)
	p.plan()
	d.Steps = slices.Concat(d.Steps, p.steps())
	return d, nil
}

func newPlanner(m *Map, down map[uint32]bool) *planner {
	p := &planner{m: m, staying: staying(m.Nodes), homes: m.homeZones(), nodes: make([]Node, m.nextID()), load: make([]int, m.nextID()), down: down}
	p.limit = zoneLimit(byZone(p.staying), len(m.Groups[0]))
	for _, n := range m.Nodes {
		p.nodes[n.ID] = n
	}
	for _, seats := range m.Groups {
		holders := make([]uint32, len(seats))
		for i, seat := range seats {
			if holders[i] = seat.Learner.Node; holders[i] == 0 || p.nodes[holders[i]].Leaving {
				holders[i] = seat.Node
			}
			p.load[holders[i]]++
		}
		p.target = append(p.target, holders)
	}
	return p
}

// release frees the seats of a node that has just been removed from learners that are down, or the removal would wait for them.
func (p *planner) release(node uint32) {
	for group, seats := range p.m.Groups {
		for i, seat := range seats {
			if seat.Node == node && p.down[seat.Learner.Node] {
				p.make(move{group, i, node})
			}
		}
	}
}

func (p *planner) plan() {
	for before := -1; before < p.made; {
		before = p.made
		for group, holders := range p.target {
			for seat := range holders {
				if p.nodes[holders[seat]].Leaving {
					p.vacate(group, seat)
				}
			}
			p.seatHomeZone(group)
			p.spread(group)
		}
		if p.balance(); before == p.made {
			p.relay()
		}
	}
}

// steps returns what it takes to give each seat the learner that the target calls for.
func (p *planner) steps() (steps []Step) {
	for group, seats := range p.m.Groups {
		for i, seat := range seats {
			add := func(kind moves.Kind, node uint32) {
				steps = append(steps, Step{uint32(group), moves.Step{Kind: kind, Seat: paxos.Seat(i), Node: node}})
			}
			to := p.target[group][i]
			if seat.Learner.Node != 0 && to != seat.Learner.Node {
				add(moves.Drop, seat.Learner.Node)
			}
			if to != seat.Node && to != seat.Learner.Node {
				add(moves.Enrol, to)
			}
		}
	}
	// A node must be dropped for one seat before it can be enrolled for another.
	slices.SortStableFunc(steps, func(a, b Step) int { return falseFirst(a.Kind == moves.Enrol, b.Kind == moves.Enrol) })
	return steps
}

// spread moves the seat of the busiest node in a zone that has too many, if another zone can take it.
func (p *planner) spread(group int) {
	holders, worst := p.target[group], -1
	for i, node := range holders {
		if p.crowd(move{group, i, node}) > p.limit && (worst < 0 || p.load[node] > p.load[holders[worst]]) {
			worst = i
		}
	}
	if worst < 0 {
		return
	}
	if m, ok := p.best(group, worst, p.harmless); ok {
		p.make(m)
	}
}

// vacate gives a leaving node's seat to the best node that can take it, if there is one. That may be a node which
// was to take another seat of the group, from a holder that can as well keep it.
func (p *planner) vacate(group, seat int) {
	if m, ok := p.best(group, seat, p.possible); !ok || p.down[m.to] {
		for i, s := range p.m.Groups[group] {
			if !p.nodes[s.Node].Leaving && p.target[group][i] != s.Node {
				p.make(move{group, i, s.Node})
			}
		}
	}
	if m, ok := p.best(group, seat, p.possible); ok {
		p.make(m)
	}
}

// best returns the best of a seat's moves that are allowed.
func (p *planner) best(group, seat int, allowed func(move) bool) (best move, found bool) {
	was := p.m.Groups[group][seat]
	better := func(a, b move) bool {
		order := cmp.Or(
			falseFirst(p.down[a.to], p.down[b.to]),
			falseFirst(a.to == was.From, b.to == was.From), // the old holder would have to give up its vote, and start afresh
			cmp.Compare(p.homeZonesSeated(b), p.homeZonesSeated(a)),
			cmp.Compare(max(p.crowd(a), p.limit), max(p.crowd(b), p.limit)),
			falseFirst(a.to != p.added, b.to != p.added),
			cmp.Compare(p.load[a.to], p.load[b.to]),
		)
		return order < 0 || order == 0 && p.compareTies(a, b) < 0
	}
	for _, n := range p.staying {
		if m := (move{group, seat, n.ID}); allowed(m) && (!found || better(m, best)) {
			best, found = m, true
		}
	}
	return best, found
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// seatHomeZone gives a home zone a seat in the group, if one has none. It goes from
// the busiest node that can spare it to the idlest.
func (p *planner) seatHomeZone(group int) {
	seats := p.target[group]
	seated := p.homeZonesSeated(move{group, 0, seats[0]})
	if seated == len(p.homes) {
		return
	}
	var choices []move
	for seat := range seats {
		for _, n := range p.staying {
			if m := (move{group, seat, n.ID}); p.optional(m) && p.homeZonesSeated(m) > seated {
				choices = append(choices, m)
			}
		}
	}
	if len(choices) > 0 {
		p.make(slices.MinFunc(choices, func(a, b move) int {
			return cmp.Or(
				falseFirst(p.down[a.to], p.down[b.to]),
				cmp.Compare(p.load[a.to], p.load[b.to]),
				cmp.Compare(p.load[seats[b.seat]], p.load[seats[a.seat]]),
				p.compareTies(a, b),
			)
		}))
	}
}

// homeZonesSeated returns how many home zones would have a seat in the group after the move.
func (p *planner) homeZonesSeated(m move) (count int) {
	for _, zone := range p.homes {
		for i, node := range p.target[m.group] {
			if i == m.seat {
				node = m.to
			}
			if p.nodes[node].Zone == zone {
				count++
				break
			}
		}
	}
	return count
}

// optional reports whether the move can be made though no node has to leave the seat. It leaves a new holder to
// finish, and takes no node that a leaving node's seat may need.
func (p *planner) optional(m move) bool {
	leaving := func(node uint32) bool { return p.nodes[node].Leaving }
	return p.possible(m) && !p.m.Groups[m.group][m.seat].Moving() && !slices.ContainsFunc(p.target[m.group], leaving)
}

// harmless reports whether the move can be made for the sake of load alone.
func (p *planner) harmless(m move) bool { return p.suitsZone(m) && p.suitsNode(m) }

func (p *planner) suitsNode(m move) bool { return p.optional(m) && !p.down[m.to] }

// suitsZone is the part of harmless that is the same for all nodes of a zone. A group's moves end in any order, so the
// zone must have room even if none of those that leave it has ended.
func (p *planner) suitsZone(m move) bool {
	zone, crowd := p.nodes[m.to].Zone, p.crowd(m)
	for i, seat := range p.m.Groups[m.group] {
		if i != m.seat && zone != "" && p.nodes[seat.Node].Zone == zone && p.nodes[p.target[m.group][i]].Zone != zone {
			crowd++
		}
	}
	return crowd <= p.limit && p.homeZonesSeated(m) == len(p.homes)
}

// balance moves seats from the nodes with the most to the node with the fewest, for as long as that evens them
// out.
func (p *planner) balance() {
	hungry := slices.Clone(p.staying)
	for len(hungry) > 0 {
		idlest := slices.MinFunc(hungry, func(a, b Node) int { return cmp.Compare(p.load[a.ID], p.load[b.ID]) })
		if p.load[idlest.ID]+2 > slices.Max(p.load) {
			return
		}
		if m, ok, zoneCan := p.feed(idlest.ID); ok {
			p.make(m)
		} else {
			hungry = slices.DeleteFunc(hungry, func(n Node) bool { return n.ID == idlest.ID || !zoneCan && n.Zone == idlest.Zone })
		}
	}
}

// comparedPerNode, times the number of nodes, is in how many groups feed compares moves. The fewer the nodes, the more
// seats each takes, and without a bound a plan for six nodes and 10,000 groups would take minutes.
const comparedPerNode = 50

// feed returns the best move to the node from one with at least two seats more. It also reports whether another node of
// the same zone might find one.
func (p *planner) feed(node uint32) (best move, found, zoneCan bool) {
	most, compared := p.load[node]+2, 0
	for range p.target {
		for i, holder := range p.target[p.next] {
			m, load := move{p.next, i, node}, p.load[holder]
			if load < most || !p.suitsZone(m) {
				continue
			}
			if zoneCan = true; p.suitsNode(m) && (!found || load > most || p.compareTies(m, best) < 0) {
				best, found, most = m, true, load
			}
		}
		if p.next = (p.next + 1) % len(p.target); found {
			if compared++; compared > comparedPerNode*len(p.staying) {
				break
			}
		}
	}
	return best, found, zoneCan
}

// relay evens out loads where the limits on zones forbid every direct move. The lightly loaded node takes a seat
// from a second node, which takes one from a third, and so on up to a heavily loaded one.
func (p *planner) relay() {
	// The searches share these sets. If a node led to no move for a lightly loaded node, it leads to none for a
	// busier one. A zone is spent once every holder has been reached from which its nodes could take a seat.
	reached, spent := make([]bool, len(p.nodes)), map[string]bool{}
	for _, n := range slices.SortedStableFunc(slices.Values(p.staying), func(a, b Node) int { return cmp.Compare(p.load[a.ID], p.load[b.ID]) }) {
		for _, m := range p.chain(n.ID, reached, spent) {
			p.make(m)
		}
	}
}

// chain returns the shortest run of moves, each in a group of its own, that
// passes a seat on to the node from one with at least two more.
func (p *planner) chain(node uint32, reached []bool, spent map[string]bool) []move {
	if reached[node] || p.load[node]+2 > slices.Max(p.load) {
		return nil
	}
	reached[node] = true
	chains := map[uint32][]move{}
	for queue := []uint32{node}; len(queue) > 0; queue = queue[1:] {
		taker, zone := queue[0], p.nodes[queue[0]].Zone
		if spent[zone] {
			continue
		}
		spent[zone] = true
		for group, holders := range p.target {
			used := slices.ContainsFunc(chains[taker], func(m move) bool { return m.group == group })
			for i, holder := range holders {
				switch m := (move{group, i, taker}); {
				case reached[holder] || !p.suitsZone(m):
				case used || !p.suitsNode(m):
					spent[zone] = false
				default:
					chains[holder] = append(slices.Clone(chains[taker]), m)
					if p.load[holder] >= p.load[node]+2 {
						return chains[holder]
					}
					reached[holder], queue = true, append(queue, holder)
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

// possible is false if the node is to hold a seat of the group already, or holds another or is handing it over.
func (p *planner) possible(m move) bool {
	for i, seat := range p.m.Groups[m.group] {
		if seat.Learner = (moves.Tenure{}); p.target[m.group][i] == m.to || i != m.seat && seat.Names(m.to) {
			return false
		}
	}
	return true
}

// crowd returns how many seats the node's zone would have after the move.
func (p *planner) crowd(m move) int {
	zone, count := p.nodes[m.to].Zone, 1
	for i, node := range p.target[m.group] {
		if i != m.seat && zone != "" && p.nodes[node].Zone == zone {
			count++
		}
	}
	return count
}

// strangers returns how many new neighbours the move would give the node.
func (p *planner) strangers(m move) (count int) {
	if p.met == nil {
		p.met = map[[2]uint32]bool{}
		for group := range p.target {
			p.introduce(group)
		}
	}
	for i, node := range p.target[m.group] {
		if i != m.seat && !p.met[[2]uint32{m.to, node}] {
			count++
		}
	}
	return count
}

func (p *planner) make(m move) {
	holder := &p.target[m.group][m.seat]
	p.load[*holder]--
	p.load[m.to]++
	*holder = m.to
	if p.made++; p.met != nil {
		p.introduce(m.group)
	}
}

func (p *planner) introduce(group int) {
	for _, a := range p.target[group] {
		for _, b := range p.target[group] {
			p.met[[2]uint32{a, b}] = true
		}
	}
}
