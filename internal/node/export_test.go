package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// MaxCalls is how many calls a node works on at once.
const MaxCalls = maxCalls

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
func (n *Node) Reaches(id uint32) bool { return n.up(id) }

// Candidates returns the nodes that a read of the slot would ask.
func (n *Node) Candidates(slot string) (ids []uint32) {
	c := n.newCall(&Request{Slot: slot})
	for a := c.choose(time.Now()); a != nil; a = c.choose(time.Now()) {
		ids = append(ids, a.node)
	}
	return ids
}

// Occupy takes so many of the places for calls, until the function that it returns is called.
func (n *Node) Occupy(places int) (release func()) {
	n.admission.mu.Lock()
	defer n.admission.mu.Unlock()
	n.admission.working += places
	return func() {
		out := n.outbox.Begin()
		defer out.End()
		for range places {
			if next := n.admission.leave(); next != nil {
				next.admit(out)
			}
		}
	}
}

// Holders returns the nodes that hold a group's seats, as this node's replica knows them.
func (n *Node) Holders(group uint32) (holders []uint32) {
	if g := n.replicas.group(group); g.enter() {
		defer g.mu.Unlock()
		for _, incarnation := range g.replica.Header().Epoch {
			holders = append(holders, incarnation.Holder)
		}
	}
	return holders
}

// Stored returns a group's header as this node's disk has it.
func (n *Node) Stored(group uint32) replica.Header {
	saved, _ := n.replicas.host.Load().store.Group(group).Saved()
	return saved
}

// Connected reports whether messages are known to pass both ways to another node.
func (n *Node) Connected(id uint32) bool { return n.peers.Connected(id) }

// MayHaveBacklog reports what the store is told when a compaction is due.
func (n *Node) MayHaveBacklog() bool { return n.storeOptions().Backlogged() }

// SettledEpoch returns a group's epoch, if the replica has flushed it and will not change it by itself.
func (n *Node) SettledEpoch(group uint32) (epoch replica.Epoch, settled bool) {
	if g := n.replicas.group(group); g.enter() {
		defer g.mu.Unlock()
		return g.replica.Header().Epoch, !g.replica.CatchingUp() && !g.replica.Gated()
	}
	return epoch, false
}

// SpareGroups counts the groups of which the open store holds records, though the node has no seat there.
func (n *Node) SpareGroups() int { return len(n.replicas.host.Load().spare(n.Map())) }

// CutLinks takes the node off the network for good, without waiting for its disk.
func (n *Node) CutLinks() { n.peers.Close() }

// Answers reports whether another node answers a question.
func (n *Node) Answers(id uint32) bool { return len(n.answering(n.ctx, []uint32{id})) > 0 }

// ActsOnADifference reports whether the replica of group 0 would now probe a seat that differs, and fetch from it.
// It returns false for known while the replica is catching up, or is fetching already.
func (n *Node) ActsOnADifference() (probes, fetches, known bool) {
	g, out := n.replicas.group(0), n.outbox.Begin()
	defer out.End()
	if !g.enter() {
		return false, false, false
	}
	defer g.leave(out)
	defer g.host.repair.wake()
	c, seat, now := &g.copying, (g.replica.Header().Seat+1)%3, time.Now()
	s := &c.seats[seat]
	if g.replica.CatchingUp() || c.fetching != nil || now.Before(c.notUntil) || !s.asked.IsZero() || !s.voting() {
		return false, false, false
	}
	s.misses, s.due = 1, time.Time{}
	g.tickSource(seat, now)
	probes, s.asked = !s.asked.IsZero(), time.Time{}
	g.beginFetch(now)
	return probes, c.fetching != nil, true
}

// FullCopies returns the groups that each of some nodes has in full, as this one is told before it deletes records.
func (n *Node) FullCopies(nodes ...uint32) map[uint32][]uint32 {
	return n.fullCopies(n.ctx, n.Map(), nodes)
}

var MapSlot = mapSlot

// Lacks reports whether the node tells a removal that it may lack a decision of a leaving node.
func (n *Node) Lacks() bool { return n.lagReports(n.ctx, n.id)[n.id].lacks }

// HasStore reports whether the store is open.
func (n *Node) HasStore() bool { return n.replicas.host.Load() != nil }
