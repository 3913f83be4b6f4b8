package host

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A node that drains at every stop cannot know whether its rollback counter will be there at the next start. If it is, a
// replica that was not parked votes at once, while a parked one needs three witnesses. If it is not, both need three other
// seats. So where two other seats have failed, the replica only pauses.
//
// A seat that left with a drain has not failed. The whole cluster may be shutting down, and then every replica must park.

// AllowForRestart puts that rule in force for a drain that follows.
func (rs *Replicas) AllowForRestart() { rs.node.orders.mayRestart.Store(true) }

// wouldLackAWitness reports whether the group decides only with this replica's vote, and its other seats have failed.
// The group must be entered.
func (g *group) wouldLackAWitness() bool {
	n, epoch, voters, witnesses := g.node, g.replica.Epoch(), 1, 0
	for seat := range paxos.Seat(epoch.Size()) {
		switch id, said := epoch[seat].Holder, g.copying.Said(seat); {
		case id == n.ID || n.replicas.IsLost(id):
		case n.wasDrained(id):
			witnesses++
		case n.replicas.Suspects(id) || n.replicas.Abstains(id):
		case g.copying.MayVote(seat):
			voters, witnesses = voters+1, witnesses+1
		case said.Joined && said.Standing != replica.Behind:
			witnesses++
		}
	}
	majority := paxos.Majority(epoch.Size())
	return voters >= majority && witnesses < majority
}

// wasDrained reports whether another node is drained, or was when it stopped.
func (n *machine) wasDrained(id uint32) bool {
	said := n.abstentions.of(id)
	member, _ := n.Map().Node(id)
	return said.drained && said.process == n.Links.Process(id) || member.Maintenance
}

// ConfirmDrain gives the neighbours a moment to hear that this node is drained, before it stops. The map cannot tell
// them once the control group has stopped.
func (rs *Replicas) ConfirmDrain() {
	n := rs.node
	ctx, cancel := context.WithTimeout(n.Ctx, mesh.Patience)
	defer cancel()
	inReach := slices.DeleteFunc(slices.Clone(n.Neighbours()), func(id uint32) bool { return id == n.ID || !n.Up(id) })
	n.RPC.AskEach(ctx, inReach, topicAbstains, n.abstention(false))
}
