package mesh

import (
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Large values can fill the links between nodes long before their calls fill a node. Each crosses them five or six times:
// to its home, in four requests for votes, and perhaps back. Package peer keeps the queue in each connection short, and
// says how full a link is. The rules here keep work that the links cannot carry from being begun, or begun twice:
//
//   - A call with a large value is admitted only when the links that it needs have room (node/admission.go). Other calls
//     pass it, and wait only if small messages alone have filled the links.
//   - It passes over a replica whose link has a queue, if a majority's have none. If those have one too, it waits
//     for the replica that it has asked, since another would only add to the queues.
//   - A replica refuses to begin a large round, or to send a large decision, over links that are jammed. That is for
//     the calls of other nodes, whose own links may have room.

// queueDelay is how late an echo must be to show a queue on a link, rather than a burst or a busy core.
const queueDelay = 50 * time.Millisecond

// LinksFull is the reason for such a refusal. A call that ends with it is Overloaded.
const LinksFull = "the links between the nodes are full; ask again later, or send smaller values"

// Full reports whether a link has a whole window of large messages in flight.
func Full(l peer.Load) bool { return l.Large >= 1 }

// Jammed reports whether twice that many wait, and are late.
func Jammed(l peer.Load) bool { return l.Large >= 2 && l.Delay > queueDelay }

// Queues reports whether a message would have to wait behind others.
func Queues(l peer.Load) bool {
	return l.Large >= 0.5 && l.Delay > queueDelay || l.Small >= 0.5 && l.Delay > Patience/2
}

// InUse takes in links that may have a queue. With less than a quarter of a window in flight, an echo need not be prompt.
func InUse(l peer.Load) bool { return Full(l) || Queues(l) || l.Large >= 0.25 && l.Delay > queueDelay }

// Crowded is for links that small messages alone have filled. That takes very slow ones.
func Crowded(l peer.Load) bool { return l.Small >= 1 && l.Delay > queueDelay }

// MajorityNeeds reports whether a group has a majority in reach, but none without a link that is in some state.
func (m *Mesh) MajorityNeeds(seats []topology.Seat, state func(peer.Load) bool) bool {
	reached, others := 0, 0
	for _, seat := range seats {
		if seat.Node == m.ID || m.Up(seat.Node) {
			if reached++; !state(m.Links.Load(seat.Node)) {
				others++
			}
		}
	}
	return reached >= paxos.Majority(len(seats)) && others < paxos.Majority(len(seats))
}
