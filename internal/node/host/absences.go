package host

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// What package members needs to mark seats absent.

// holders returns those of the group's seats, by seat. The group must be entered.
func (g *group) holders() (nodes []uint32) {
	epoch := g.replica.Epoch()
	for _, incarnation := range epoch[:epoch.Size()] {
		nodes = append(nodes, incarnation.Holder)
	}
	return nodes
}

// markable returns the node's seat, and whether the replica may mark it. The group must be entered.
func (g *group) markable(node uint32) (paxos.Seat, bool) {
	seat := slices.Index(g.holders(), node)
	return paxos.Seat(seat), seat >= 0 && g.replica.MayMarkAbsent(paxos.Seat(seat))
}

// WouldMarkAbsent returns the other holders of the groups in which a seat of one of the nodes has yet to be marked, with repeats.
func (rs *Replicas) WouldMarkAbsent(nodes []uint32) (others []uint32) {
	rs.eachGroup(func(g *group) bool {
		if slices.ContainsFunc(nodes, func(node uint32) bool { _, may := g.markable(node); return may }) {
			others = append(others, g.holders()...)
		}
		return false
	})
	return slices.DeleteFunc(others, func(id uint32) bool { return id == rs.node.ID })
}

// MarkAbsent marks the node's seat in each group of which a majority agrees, and returns in how many.
func (rs *Replicas) MarkAbsent(node uint32, agrees func(holder uint32) bool) int {
	defer rs.WakeRepair()
	return rs.eachGroup(func(g *group) bool {
		seat, may := g.markable(node)
		agreed := slices.DeleteFunc(g.holders(), func(holder uint32) bool { return !agrees(holder) })
		if may = may && len(agreed) >= paxos.Majority(g.replica.Epoch().Size()); may {
			g.replica.MarkAbsent(seat)
		}
		return may
	})
}
