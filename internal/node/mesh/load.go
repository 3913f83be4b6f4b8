package mesh

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Large values can fill the links between nodes long before their calls fill a node. Each crosses them five or six times:
// to its home, in four requests for votes, and perhaps back. Package peer keeps the queue in each connection short, and
// says how full a link is. The rules here keep work that the links cannot carry from being begun, or begun twice:
//
//   - A call with a large value is admitted only when the links that it needs have room (node/admission.go). Other calls
//     pass it.
//   - It passes over a replica whose link has a queue, if a majority's have none. If those have one too, it waits
//     for the replica that it has asked, since another would only add to the queues.
//   - A node refuses to send another many large decisions over a link that is jammed, since a read is small on its way in.

// QueueDelay is how late an echo must be to show a queue on a link, rather than a burst or a busy core.
const QueueDelay = 50 * time.Millisecond

// Overloaded is the reason with which a node refuses another's call for want of room, on its links or in its line. Nodes of 0.3.0 know it by these words.
const Overloaded = "the links between the nodes are full; ask again later, or send smaller values"

// Full reports whether a link has a whole window of large messages in flight.
func Full(l peer.Load) bool { return l.Large >= 1 }

// Jammed reports whether twice that many wait, and are late.
func Jammed(l peer.Load) bool { return l.Large >= 2 && l.Delay > QueueDelay }

// Queues reports whether a message would have to wait behind others.
func Queues(l peer.Load) bool {
	return l.Large >= 0.5 && l.Delay > QueueDelay || l.Small >= 0.5 && l.Delay > Patience/2
}

// InUse takes in links that may have a queue. With less than a quarter of a window in flight, an echo need not be prompt.
func InUse(l peer.Load) bool { return Full(l) || Queues(l) || l.Large >= 0.25 && l.Delay > QueueDelay }

// mayBeFull reports whether a link holds enough to explain a delay.
func mayBeFull(l peer.Load) bool { return l.Large >= 0.25 || l.Filled || l.Small >= 1 }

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

// IsQueueing reports whether the echoes of most neighbours wait longer than they would for a core that has time to spare.
func (m *Mesh) IsQueueing() bool { return m.Links.Queueing() > 10*time.Millisecond }

// Delay returns how late a queue makes the echoes of a node. It is 0 if that is this node or is down, or if its link only stalls.
func (m *Mesh) Delay(id uint32) time.Duration {
	if id == m.ID || !m.Up(id) {
		return 0
	}
	m.Links.Suspects(id, 0) // which asks for an echo, if one is overdue
	l := m.Links.Load(id)
	if l.Stalls && !mayBeFull(l) {
		return 0
	}
	return l.Delay
}

// MajorityDelay returns the delay of the slowest among the quickest majority of some nodes, or 0 if no majority is up.
func (m *Mesh) MajorityDelay(nodes []uint32) time.Duration {
	delays := make([]time.Duration, 0, paxos.MaxSeats)
	for _, id := range nodes {
		if id == m.ID || m.Up(id) {
			delays = append(delays, m.Delay(id))
		}
	}
	if slices.Sort(delays); len(delays) < paxos.Majority(len(nodes)) {
		return 0
	}
	return delays[paxos.Majority(len(nodes))-1]
}

// EpochDelay is MajorityDelay for the holders of a group's seats.
func (m *Mesh) EpochDelay(epoch *replica.Epoch) time.Duration {
	return m.MajorityDelay(Holders(epoch))
}

// Holders returns the nodes of an epoch.
func Holders(epoch *replica.Epoch) []uint32 {
	nodes := make([]uint32, 0, paxos.MaxSeats)
	for _, incarnation := range epoch[:epoch.Size()] {
		nodes = append(nodes, incarnation.Holder)
	}
	return nodes
}

// IsTooFar reports whether even the quickest round trips to a node take so long that its link is faulty, and not just long. The detector
// gets used to that, and the node's rounds would outlast the calls that wait for them.
func (m *Mesh) IsTooFar(id uint32) bool { return m.Links.RoundTrip(id) >= Patience*3/4 }

// Hiccup returns how late any node is now and again, given how long most links queue.
func (m *Mesh) Hiccup() time.Duration { return 4 * m.Links.Queueing() }

// IsCutOff reports whether the echoes of a majority of some nodes have stopped (host/cutoff.go). A link that keeps stalling will go on.
func (m *Mesh) IsCutOff(nodes []uint32) bool {
	const late = Patience / 2 // TCP takes 200 ms to repeat a packet, and one loss is no cut
	heard := 0
	for _, id := range nodes {
		if id == m.ID || !m.Links.Suspects(id, late+m.Hiccup()) || m.Links.IsLossy(id) {
			heard++
		}
	}
	return heard < paxos.Majority(len(nodes))
}
