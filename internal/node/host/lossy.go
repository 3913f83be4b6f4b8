package host

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Avoids reports whether the link to a node is lossy, while those to a majority of a group are steady. A round of that
// node's is then likely to stall, and one of the others' is not. But on slow disks a round with a phase one, which waits
// for up to four flushes, costs more than a stall, so nobody is avoided there. Nor is anybody while most links
// queue, or large values fill the others: behind a full processor or network card, the links stall by turns.
func (rs *Replicas) Avoids(group, id uint32) bool {
	n := rs.node
	if !n.Links.IsLossy(id) || n.IsQueueing() || n.wasOverloaded() {
		return false
	}
	seats := n.Map().Groups[group]
	spare := len(seats) - paxos.Majority(len(seats))
	for _, seat := range seats {
		if n.Links.IsLossy(seat.Node) || rs.Suspects(seat.Node) || rs.Abstains(seat.Node) || n.Links.Load(seat.Node).Filled {
			if spare--; spare < 0 {
				return false
			}
		}
	}
	return 4*rs.ballotCost() < mesh.Patience/2
}

// noteQueueing is called every few milliseconds. The stalls of an overload make links count as lossy for seconds after it has ended. To avoid a
// node for those would give a fifth of the slots two phases, just as the backlog is to be cleared.
func (n *machine) noteQueueing() {
	const overloaded = 25 * time.Millisecond
	if n.Links.Queueing() > overloaded {
		n.overloadedAt.Store(new(time.Now()))
	}
}

func (n *machine) wasOverloaded() bool {
	at := n.overloadedAt.Load()
	return at != nil && time.Since(*at) < peer.LossyFor
}

// overrules reports whether an avoided rival's round is to be preempted. That is only for a slot's first few ballots, since the
// two ends of one lossy link avoid each other, and would duel for as long.
func (g *group) overrules(r rival) bool {
	const lastRound = 2
	return r.ballot.Round <= lastRound && g.node.replicas.Avoids(g.id, r.node)
}
