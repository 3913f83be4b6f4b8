package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// How a call takes account of the load on the links: see mesh/load.go.

// isBetterElsewhere reports whether a call waits in line for a replica that is cut off, though its caller could ask another.
func (c *call) isBetterElsewhere() bool { return c.gate.cutOff.Load() && (c.forwarded() || c.alone()) }

// linksHaveRoom reports whether the links that a large call's value will take from here have room: that to its first replica, or those
// to a majority if that is this node's.
func (c *call) linksHaveRoom() bool {
	n := c.node
	if !c.forwarded() {
		seats := n.Map().Groups[c.route.Group]
		for _, seat := range c.route.Order[:c.route.Size] {
			if id := seats[seat].Node; id == n.mesh.ID {
				break
			} else if n.mesh.Up(id) && !c.avoids(id) {
				return !mesh.Full(n.mesh.Links.Load(id))
			}
		}
	}
	return !c.majorityNeeds(mesh.Full)
}

// behindSlowLink reports whether the call's value would queue on its way to a node that the group can do without.
//
// The other links must be clearly free. If it is this node's own card that is full, they fill and empty by turns, and
// the call would end up at this node's replica, whose round sends the value through that card four times and not once.
func (c *call) behindSlowLink(id uint32) bool {
	return c.req.Large() && mesh.Queues(c.node.mesh.Links.Load(id)) && !c.majorityNeeds(mesh.InUse)
}

// waitsForLinks reports whether full links are enough to explain why a node has not answered the call.
// A queue on that node's link alone explains why it is suspected, but not a wait of more than Patience.
func (c *call) waitsForLinks(id uint32, waited time.Duration) bool {
	link := c.node.mesh.Links.Load(id)
	if id != c.node.mesh.ID && !link.Moving {
		return false
	}
	return waited < mesh.Patience && c.req.Large() && link.Large >= 0.5 || c.majorityNeeds(mesh.Queues)
}

func (c *call) majorityNeeds(state func(peer.Load) bool) bool {
	return c.node.mesh.MajorityNeeds(c.node.Map().Groups[c.route.Group], state)
}

// RoundTrips returns the least recent round trip to each neighbour in reach.
func (n *Node) RoundTrips() map[uint32]time.Duration {
	trips := map[uint32]time.Duration{}
	for _, id := range n.maps.Neighbours() {
		if trip := n.mesh.Links.RoundTrip(id); trip > 0 && n.mesh.Up(id) {
			trips[id] = trip
		}
	}
	return trips
}
