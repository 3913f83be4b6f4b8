package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Large values can fill the links between nodes long before their calls fill a node. Each crosses them some ten times:
// to its home, in four votes and four decisions, and back. Package peer keeps the queue in each connection short, and
// says how full a link is. The rules here keep work that the links cannot carry from being begun, or begun twice:
//
//   - A call with a large value is admitted only when the links that it needs have room (admission.go). Other calls
//     pass it, and wait only if small messages alone have filled the links.
//   - It passes over a replica whose link has a queue, if a majority's have none. If those have one too, it waits
//     for the replica that it has asked, since another would only add to the queues.
//   - A replica refuses to begin a large round, or to send a large decision, over links that are jammed. That is for
//     the calls of other nodes, whose own links may have room.

// queueDelay is how late an echo must be to show a queue on a link, rather than a burst or a busy core.
const queueDelay = 50 * time.Millisecond

// linksFull is the reason for such a refusal. A call that ends with it is Overloaded.
const linksFull = "the links between the nodes are full; ask again later, or send smaller values"

func full(l peer.Load) bool   { return l.Large >= 1 }
func jammed(l peer.Load) bool { return l.Large >= 2 && l.Delay > queueDelay }

func queues(l peer.Load) bool {
	return l.Large >= 0.5 && l.Delay > queueDelay || l.Small >= 0.5 && l.Delay > Patience/2
}

// inUse takes in links that may have a queue. With less than a quarter of a window in flight, an echo need not be prompt.
func inUse(l peer.Load) bool { return full(l) || queues(l) || l.Large >= 0.25 && l.Delay > queueDelay }

// crowded is for links that small messages alone have filled. That takes very slow ones.
func crowded(l peer.Load) bool { return l.Small >= 1 && l.Delay > queueDelay }

// large reports whether the request's messages may be large. Their ballot and epoch take up to envelope bytes.
func (r *replicaRequest) large() bool {
	const envelope = 160
	return len(r.Slot)+len(r.Proposal.Owner)+len(r.Proposal.Key)+len(r.Proposal.Value)+envelope >= peer.Large
}

// majorityNeeds reports whether a group has a majority in reach, but none without a link that is in some state.
func (n *Node) majorityNeeds(group uint32, state func(peer.Load) bool) bool {
	seats := n.Map().Groups[group]
	reached, others := 0, 0
	for _, seat := range seats {
		if seat.Node == n.id || n.up(seat.Node) {
			if reached++; !state(n.links.Load(seat.Node)) {
				others++
			}
		}
	}
	return reached >= paxos.Majority(len(seats)) && others < paxos.Majority(len(seats))
}

// hasRoom reports whether the links to a majority have room for the call's value, and that to its first replica.
func (c *call) hasRoom() bool {
	n := c.node
	switch {
	case n.links.Crowded() && n.majorityNeeds(c.route.Group, crowded):
		return false
	case !c.req.large():
		return true
	case n.majorityNeeds(c.route.Group, full):
		return false
	}
	seats := n.Map().Groups[c.route.Group]
	for _, seat := range c.route.Order[:c.route.Size] {
		if id := seats[seat].Node; id == n.id || n.up(id) && !c.avoids(id) {
			return !full(n.links.Load(id))
		}
	}
	return true
}

// behindSlowLink reports whether the call's value would queue on its way to a node that the group can do without.
//
// The other links must be clearly free. If it is this node's own card that is full, they fill and empty by turns, and
// the call would end up at this node's replica, whose round sends the value through that card eight times and not once.
func (c *call) behindSlowLink(id uint32) bool {
	return c.req.large() && queues(c.node.links.Load(id)) && !c.node.majorityNeeds(c.route.Group, inUse)
}

// waitsForLinks reports whether full links are enough to explain why a node has not answered the call.
// A queue on that node's link alone explains why it is suspected, but not a wait of more than Patience.
func (c *call) waitsForLinks(id uint32, waited time.Duration) bool {
	link := c.node.links.Load(id)
	if id != c.node.id && !link.Moving {
		return false
	}
	return waited < Patience && c.req.large() && link.Large >= 0.5 || c.node.majorityNeeds(c.route.Group, queues)
}

// jams reports whether a request would begin a round that the links have no room for. The group must be entered.
func (g *group) jams(req *replicaRequest) bool {
	return req.large() && !g.replica.Knows(req.Slot) && !g.proposes(req.Slot) && g.node.majorityNeeds(g.id, jammed)
}

// waitsForLinks reports whether what a round has sent a while ago is more likely to be in a queue than lost.
func (g *group) waitsForLinks(while time.Duration) bool {
	return while < 2*Patience && g.node.majorityNeeds(g.id, queues)
}
