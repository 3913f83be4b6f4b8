package node

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// Which replica a call asks next.

// choose returns the best node not yet tried.
func (c *call) choose() (uint32, bool) {
	n := c.node
	seats := n.Map().Groups[c.route.Group]
	best, bestRank := paxos.Seat(0), unfit
	for _, seat := range c.route.Order[:c.route.Size] {
		if c.tried.Has(seat) {
			continue
		}
		if rank := c.rank(seats[seat].Node); rank < bestRank {
			best, bestRank = seat, rank
		}
	}
	if bestRank == unfit {
		return 0, false
	}
	c.tried = c.tried.With(best)
	return seats[best].Node, true
}

// The ranks of a replica for a call, from the best.
const (
	preferred = iota
	healthy
	suspected
	down // or not dialled yet
	unfit
)

func (c *call) rank(id uint32) int {
	n := c.node
	switch {
	case id == n.id && (c.direct || !c.req.Propose):
		return preferred // a read starts no round, so it need not go to the home
	case id == n.id:
		return healthy
	case c.alone(), n.peers.Down(id): // what is sent to a node that is down is dropped
		return unfit
	case !n.up(id):
		return down
	case n.suspects(id):
		return suspected
	}
	return healthy
}

// alone reports whether this node's replica is the only one to be asked. Not so at
// either end of a seat that is changing hands: the caller cannot know which end votes,
// and would take a refusal for a sign that the whole node is sick.
func (c *call) alone() bool {
	settled := func(s topology.Seat) bool { return s.Node == c.node.id && !s.Moving() }
	return c.direct && c.node.replicas.Has(c.route.Group) && slices.ContainsFunc(c.node.Map().Groups[c.route.Group], settled)
}
