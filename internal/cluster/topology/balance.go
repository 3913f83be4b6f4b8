package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// How the planner evens out the load. It first works out each node's quota, and then passes seats only from nodes over
// their quota to nodes under it, so that hardly a seat moves in vain.
//
// It also decides how well the cluster batches. A node sends one frame to each neighbour for all the groups that they share, so it
// should have few neighbours. Hence it moves as many seats of one group as it can, and to nodes that share groups already. If 50
// nodes grow to 60, five of the new nodes take 16 whole groups, and so do the other five.

// Effort is how far a plan goes to even out the load.
type Effort uint8

const (
	// Upkeep moves no seat for that, unless a node has less than four fifths of its quota. It then goes as far as Thrifty.
	Upkeep Effort = iota
	// Thrifty moves one seat in vain for every five that have to move. Zones can call for that: if a new node may not take
	// a busy node's seats, it has to take a third node's, and that third node the busy node's.
	Thrifty
	// Even goes on until the loads are even.
	Even
)

// starved reports whether some node has less than four fifths of its quota.
func (p *planner) starved() bool {
	return slices.ContainsFunc(p.wanting(), func(id uint32) bool { return 5*p.load[id] < 4*p.quota[id] })
}

// affords reports whether so many more seats may move in vain.
func (p *planner) affords(seats int) bool {
	return p.effort == Even || p.effort == Thrifty && (seats == 0 || seats <= p.allowance())
}

// allowance returns how many more seats a Thrifty plan may move in vain.
func (p *planner) allowance() int { return p.gained/5 - (p.moved - p.gained) }

// worthwhile reports whether the plan's effort covers a move that only evens out the load.
func (p *planner) worthwhile(m move) bool {
	from := p.target[m.group][m.seat]
	if from != p.m.Groups[m.group][m.seat].Node || p.vacates(from) || p.crowded(m.group, m.seat) || p.stranded(m.group, m.seat) {
		return true
	}
	return p.affords(count(p.load[from] > p.held[from]) + count(p.load[m.to] < p.held[m.to]))
}

// setQuotas deals the seats out a round at a time, to each node whose zone has room. Each home zone is first dealt one
// for every group. The last round does not reach all nodes, so it begins with those that hold such a seat already.
func (p *planner) setQuotas() {
	clear(p.quota)
	groups := len(p.target)
	left, dealt := groups*len(p.target[0]), map[string]int{}
	deal := func(nodes []Node, zoneRoom int) {
		full := func(n Node) bool { return left == 0 || n.Zone != "" && dealt[n.Zone] >= zoneRoom }
		for round := 0; round < groups && len(nodes) > 0; round++ {
			for _, holding := range []bool{true, false} {
				for _, n := range nodes {
					if p.quota[n.ID] == round && (p.load[n.ID] > round) == holding && !full(n) {
						p.quota[n.ID]++
						dealt[n.Zone]++
						left--
					}
				}
			}
			nodes = slices.DeleteFunc(nodes, full)
		}
	}
	order := slices.SortedStableFunc(slices.Values(p.takers), func(a, b Node) int {
		return cmp.Or(falseFirst(p.down[a.ID], p.down[b.ID]), cmp.Compare(p.load[a.ID], p.load[b.ID]))
	})
	for _, zone := range p.homes {
		deal(slices.DeleteFunc(slices.Clone(order), func(n Node) bool { return n.Zone != zone }), groups)
	}
	deal(order, groups*p.limit)
	clear(p.lack)
	for _, n := range p.m.Nodes {
		p.lack[n.Zone] -= p.surplus(n.ID)
	}
}

func (p *planner) surplus(node uint32) int { return p.load[node] - p.quota[node] }

func (p *planner) wants(node uint32) bool { return p.surplus(node) < 0 && p.available(node) }

func (p *planner) wanting() (ids []uint32) {
	for _, n := range p.takers {
		if p.wants(n.ID) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// balance makes every direct move from a node over its quota to one under it: first whole groups, and last single seats.
func (p *planner) balance() {
	next := p.neediest()
	for least := len(p.target[0]); least > 0; least-- {
		for group := 0; group < len(p.target) && len(next) >= least; group++ {
			if p.handOver(group, least, next) && slices.ContainsFunc(p.team, p.content) {
				next = p.neediest()
			}
		}
	}
}

// A new team is chosen among so many zones, and so many nodes of each. To compare 2,000 nodes for each seat takes minutes.
const comparedZones, comparedInZone = 10, 8

// neediest returns the nodes that lack the most seats, in the zones that lack the most.
func (p *planner) neediest() []uint32 {
	nodes, taken := p.wanting(), map[string]int{}
	slices.SortStableFunc(nodes, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(p.lack[p.nodes[b].Zone], p.lack[p.nodes[a].Zone]), cmp.Compare(p.surplus(a), p.surplus(b)))
	})
	return slices.DeleteFunc(nodes, func(id uint32) bool {
		zone := p.nodes[id].Zone
		if taken[zone] == comparedInZone || taken[zone] == 0 && len(taken) == comparedZones {
			return true
		}
		taken[zone]++
		return false
	})
}

func (p *planner) content(node uint32) bool { return !p.wants(node) }

// handOver moves as many seats of a group as it can, or none if those are fewer than least.
func (p *planner) handOver(group, least int, wanting []uint32) bool {
	var offered paxos.Seats
	for i, holder := range p.target[group] {
		if p.surplus(holder) > 0 || p.stranded(group, i) {
			offered = offered.With(paxos.Seat(i))
		}
	}
	if offered.Len() < least {
		return false
	}
	var undo []move
	made := p.made
	for offered != 0 {
		m, ok := p.pick(group, offered, p.acquainted(group, offered))
		if !ok {
			if m, ok = p.pick(group, offered, wanting); !ok {
				break
			}
		}
		undo, offered = append(undo, move{group, m.seat, p.target[group][m.seat]}), offered&^paxos.Seats(0).With(paxos.Seat(m.seat))
		p.make(m)
	}
	if len(undo) < least {
		for _, m := range slices.Backward(undo) {
			p.make(m)
		}
		p.made = made
		return false
	}
	p.team = p.team[:0]
	for _, m := range undo {
		p.team = append(p.team, p.target[group][m.seat])
	}
	return true
}

// acquainted returns the last team, and the neighbours of the nodes that stay in the group.
func (p *planner) acquainted(group int, offered paxos.Seats) []uint32 {
	nodes := slices.Clone(p.team)
	for i, holder := range p.target[group] {
		if !offered.Has(paxos.Seat(i)) {
			nodes = slices.AppendSeq(nodes, maps.Keys(p.neighbours(holder)))
		}
	}
	nodes = slices.DeleteFunc(nodes, p.content)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// pick returns the best move of an offered seat to one of the nodes.
func (p *planner) pick(group int, offered paxos.Seats, nodes []uint32) (best move, found bool) {
	var least [6]int
	for _, node := range nodes {
		if p.content(node) {
			continue
		}
		m, ok := p.seatFor(group, offered, node)
		if !ok {
			continue
		}
		inTeam, zone, fellows := slices.Contains(p.team, node), p.nodes[node].Zone, 0
		for i, holder := range p.target[group] {
			fellows += count(!offered.Has(paxos.Seat(i)) && zone != "" && p.nodes[holder].Zone == zone)
		}
		// A team takes the seats of its own zones first, or one member might take the only seat that suits another.
		cost := [...]int{p.newNeighbours(m, offered), count(!inTeam), count(inTeam && p.changesZone(m)), fellows, -p.lack[zone], p.surplus(node)}
		if !found || slices.Compare(cost[:], least[:]) < 0 {
			best, least, found = m, cost, true
		}
	}
	return best, found
}

// seatFor returns the best of the offered seats that the node can take without harm.
func (p *planner) seatFor(group int, offered paxos.Seats, node uint32) (best move, found bool) {
	var least [6]int
	for i, holder := range p.target[group] {
		m := move{group, i, node}
		if !offered.Has(paxos.Seat(i)) || !p.suitsZone(m) || !p.mayPass(m) || !p.worthwhile(m) {
			continue
		}
		cost := [...]int{
			count(!p.vacates(holder)), count(!p.crowded(group, i)), count(holder == p.m.Groups[group][i].Node),
			count(p.changesZone(m)), p.lack[p.nodes[holder].Zone], -p.surplus(holder),
		}
		if !found || slices.Compare(cost[:], least[:]) < 0 {
			best, least, found = m, cost, true
		}
	}
	return best, found
}

// mayPass is suitsNode for any seat. One that has to move goes to no node that is down, nor back to its old holder.
func (p *planner) mayPass(m move) bool {
	if was := &p.m.Groups[m.group][m.seat]; p.vacates(was.Node) {
		return p.possible(m) && !p.down[m.to] && m.to != was.From
	}
	return p.suitsNode(m)
}

func (p *planner) changesZone(m move) bool {
	return p.nodes[m.to].Zone != p.nodes[p.target[m.group][m.seat]].Zone
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// trade fills quotas from nodes that were dealt a seat in the last round, which other nodes can have as well.
func (p *planner) trade() {
	for _, node := range p.neediest() {
		for group := 0; group < len(p.target) && p.wants(node); group++ {
			for i, holder := range p.target[group] {
				m, load := move{group, i, node}, p.load[holder]
				if load == p.quota[node]+1 && p.surplus(holder) == 0 && p.suitsZone(m) && p.mayPass(m) && p.worthwhile(m) {
					p.make(m)
				}
			}
		}
	}
	p.setQuotas()
}

// relay fills quotas where no direct move can. The node that lacks a seat takes one from a second node, which takes one from a
// third, and so on up to a node with a seat too many. If free is set, the nodes in between give up only seats that
// they have yet to get, so that no further seat moves.
func (p *planner) relay(free bool) {
	wanting := p.wanting()
	if len(wanting) == 0 || !p.affords(count(!free)) {
		return
	}
	var extra, passable seatRing
	for group, holders := range p.target {
		for i, holder := range holders {
			if p.surplus(holder) > 0 {
				extra.seats = append(extra.seats, move{group: group, seat: i})
			} else if !free || holder != p.m.Groups[group][i].Node {
				passable.seats = append(passable.seats, move{group: group, seat: i})
			}
		}
	}
	// A node that led one search nowhere leads that for a busier node nowhere either.
	reached := make([]bool, len(p.nodes))
	slices.SortStableFunc(wanting, func(a, b uint32) int { return cmp.Compare(p.load[a], p.load[b]) })
	for _, node := range wanting {
		for p.wants(node) && !reached[node] {
			chain := p.chain(node, &extra, &passable, reached)
			if !free && chain != nil && !p.affords(len(chain)-1) {
				return
			}
			for _, m := range chain {
				p.make(m)
			}
			if chain != nil {
				clear(reached)
			}
		}
	}
}

// seatRing has moves that lack a node to go to. Each search goes on where the last one stopped, since like groups lie together.
type seatRing struct {
	seats []move
	at    int
}

func (r *seatRing) next() move {
	r.at = (r.at + 1) % len(r.seats)
	return r.seats[r.at]
}

// chain returns the shortest run of moves, each in a group of its own, that passes one of the extra seats on to the node.
func (p *planner) chain(node uint32, extra, passable *seatRing, reached []bool) []move {
	chains := map[uint32][]move{}
	// takes yields the node's moves. A zone is spent once no seat is left that any of its nodes could take.
	takes := func(taker uint32, ring *seatRing, spent map[string]bool) func(func(move) bool) {
		return func(yield func(move) bool) {
			zone := p.nodes[taker].Zone
			if spent[zone] {
				return
			}
			spent[zone] = true
			for range ring.seats {
				m := ring.next()
				holder := p.target[m.group][m.seat]
				switch m.to = taker; {
				case ring == extra && (p.surplus(holder) <= 0 || p.load[holder] < p.load[node]+2 || !p.worthwhile(move{m.group, m.seat, node})):
				case reached[holder] || !p.suitsZone(m):
				case !p.mayPass(m) || slices.ContainsFunc(chains[taker], func(made move) bool { return made.group == m.group }):
					spent[zone] = false
				case !yield(m):
					return
				}
			}
		}
	}
	noExtra, noPassable := map[string]bool{}, map[string]bool{}
	reached[node] = true
	for queue := []uint32{node}; len(queue) > 0; queue = queue[1:] {
		for m := range takes(queue[0], passable, noPassable) {
			holder := p.target[m.group][m.seat]
			chains[holder] = append(slices.Clone(chains[m.to]), m)
			for last := range takes(holder, extra, noExtra) {
				return append(chains[holder], last)
			}
			reached[holder], queue = true, append(queue, holder)
		}
	}
	return nil
}
