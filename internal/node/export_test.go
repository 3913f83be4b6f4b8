package node

import (
	"encoding/binary"
	"runtime"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// MaxCalls is how many calls a node works on at once.
var MaxCalls = maxCalls * Scale()

// Waiting returns how many reads wait.
func (n *Node) Waiting() int {
	n.watches.mu.Lock()
	defer n.watches.mu.Unlock()
	return n.watches.waiting
}

// AddWaiting stands in for many reads that wait, without the cost of their goroutines.
func (n *Node) AddWaiting(reads int) {
	n.watches.mu.Lock()
	defer n.watches.mu.Unlock()
	n.watches.waiting += reads
}

// Reaches reports whether the link to another node is up.
func (n *Node) Reaches(id uint32) bool { return n.mesh.Up(id) }

// Candidates returns the nodes that a read of the slot would ask.
func (n *Node) Candidates(slot string) (ids []uint32) {
	var p place
	route := n.replicasFor(n.Map(), &Request{Slot: slot})
	p.take(&call{node: n, route: route, gate: n.setOf(n.Map(), route.Group).gate(n.mesh.ID, false)})
	for a := p.choose(0); a != nil; a = p.choose(0) {
		ids = append(ids, a.node)
	}
	return ids
}

// Occupy takes the places of so many calls, until the function that it returns is called.
// With more than half of them, it also takes all that are kept for small windows.
func (n *Node) Occupy(calls int) (release func()) {
	taken, places := []vacated(nil), calls
	if calls > MaxCalls/2 {
		places += MaxCalls
	}
	for a := &n.admission; len(taken) < places; runtime.Gosched() { // a call that has just ended may still have its place
		a.mu.Lock()
		for len(taken) < places && a.used-len(a.free) < len(a.places) {
			taken = append(taken, vacated{place: a.vacant(), weight: 1, gate: new(gate)})
			a.weight++
		}
		a.count(time.Now())
		a.mu.Unlock()
	}
	return func() {
		b := n.Burst()
		b.vacated = append(b.vacated, taken...)
		b.End()
	}
}

// Connected reports whether messages are known to pass both ways to another node.
func (n *Node) Connected(id uint32) bool { return n.mesh.Peers.Connected(id) }

// LinkLoad returns the load of the link to another node.
func (n *Node) LinkLoad(id uint32) peer.Load { return n.mesh.Links.Load(id) }

// MayHaveBacklog reports what the store is told when a compaction is due.
func (n *Node) MayHaveBacklog() bool { return n.mayHaveBacklog() }

// CutLinks takes the node off the network for good, without waiting for its disk.
func (n *Node) CutLinks() { n.mesh.Peers.Close() }

// FullCopies returns the groups that each of some nodes has in full, as this one is told before it deletes records.
func (n *Node) FullCopies(nodes ...uint32) map[uint32][]uint32 {
	return n.replicas.FullCopies(n.mesh.Ctx, n.Map(), nodes)
}

// Holders returns the nodes that hold a group's seats, as this node's replica knows them.
func (n *Node) Holders(group uint32) (holders []uint32) {
	header, _, _ := n.replicas.Headers(group)
	for _, incarnation := range header.Epoch {
		holders = append(holders, incarnation.Holder)
	}
	return holders
}

// Stored returns a group's header as this node's disk has it.
func (n *Node) Stored(group uint32) replica.Header {
	_, stored, _ := n.replicas.Headers(group)
	return stored
}

// SettledEpoch returns a group's epoch, if the replica has flushed it and will not change it by itself.
func (n *Node) SettledEpoch(group uint32) (epoch replica.Epoch, settled bool) {
	header, _, steady := n.replicas.Headers(group)
	return header.Epoch, steady
}

// HasStore reports whether the store is open.
func (n *Node) HasStore() bool { return n.replicas.HasStore() }

// StopPollingUnprompted makes it seem that so many slots are waited for that none gets its turn.
func (n *Node) StopPollingUnprompted() {
	n.watches.mu.Lock()
	defer n.watches.mu.Unlock()
	n.watches.awaited += 1 << 30
}

// Deliver hands a replica a message as if a link had brought it.
func (n *Node) Deliver(group uint32, m *replica.Message) error {
	out := n.mesh.Outbox.Begin()
	defer out.End()
	return n.replicas.Receive(out, m.From, m.Append(binary.LittleEndian.AppendUint16(nil, uint16(group))))
}

// Hear takes a message for the replica of group 0, as if another node had sent it.
func (n *Node) Hear(m *replica.Message) {
	inbox{n}.Receive(m.From, peer.Urgent, [][]byte{m.Append([]byte{mesh.TagReplica, 0, 0})})
}
