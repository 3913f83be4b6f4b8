package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// How a call takes account of the load on the links: see mesh/load.go.

// hasRoom reports whether the links to a majority have room for the call's value, and that to its first replica.
func (c *call) hasRoom() bool {
	n := c.node
	switch {
	case n.mesh.Links.Crowded() && c.majorityNeeds(mesh.Crowded):
		return false
	case !c.req.Large():
		return true
	case c.majorityNeeds(mesh.Full):
		return false
	}
	seats := n.Map().Groups[c.route.Group]
	for _, seat := range c.route.Order[:c.route.Size] {
		if id := seats[seat].Node; id == n.mesh.ID || n.mesh.Up(id) && !c.avoids(id) {
			return !mesh.Full(n.mesh.Links.Load(id))
		}
	}
	return true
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

const (
	// lateEcho is how much longer than a link's distance an echo takes when either end has a backlog of input.
	lateEcho = 25 * time.Millisecond
	// A node that has echoed nothing at all for silentAfter is more likely to have failed than to be busy. That is known
	// before calls for it can have made the line too long.
	silentAfter = promptWait
)

// survey reports whether a fifth of the nodes in reach are late to echo what this one has sent them. An echo needs no disk,
// so only a full processor or link delays it. It also returns the nodes from which no vote is to be expected, or nil.
func (n *Node) survey() (behind bool, missing map[uint32]bool) {
	reached, late := 0, 0
	for _, other := range n.Map().Nodes {
		var load peer.Load
		if other.ID != n.mesh.ID && n.mesh.Up(other.ID) {
			reached++
			load = n.mesh.Links.Load(other.ID)
		}
		if !load.Moving && n.mesh.Links.Suspects(other.ID, silentAfter) || n.replicas.Abstains(other.ID) {
			if missing == nil {
				missing = map[uint32]bool{}
			}
			missing[other.ID] = true
		} else if load.Delay > lateEcho {
			late++
		}
	}
	return 5*late > reached, missing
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
