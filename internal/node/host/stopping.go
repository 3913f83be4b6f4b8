package host

import (
	"context"
	"errors"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A node that drains at every stop cannot know whether its rollback counter will be there at the next start. If it is, a
// replica that was not parked votes at once, while a parked one needs three witnesses. If it is not, both need three other
// seats. So where two other seats have failed, the replica only pauses.
//
// A seat that left with a drain has not failed. The whole cluster may be shutting down, and then every replica must park.
// Beside a failed seat it names the two that are left as its sponsors, which are enough after a restart (replica/parking.go).
// It names none while no seat has failed, since it would wait for a sponsor that does not come back from a reboot.

const topicDrains = "drains"

// AllowForRestart puts that rule in force for a drain that has been announced. It finds out which neighbours are stopping
// too. The map says only whom to ask: it shows a maintenance for a while after its end, and for good if the node dies then.
func (rs *Replicas) AllowForRestart() {
	n := rs.node
	ctx, cancel := context.WithTimeout(n.Ctx, mesh.Patience)
	defer cancel()
	asked := slices.DeleteFunc(n.neighboursInReach(), func(id uint32) bool {
		member, _ := n.Map().Node(id)
		return !member.Maintenance
	})
	var draining []uint32
	for _, got := range n.RPC.AskEach(ctx, asked, topicDrains, nil) {
		// If a node cannot answer the question yet, the map's word stands.
		if r := wire.NewReader(got.Body); !errors.Is(got.Err, mesh.ErrSilent) && (got.Err != nil || r.Bool()) {
			draining = append(draining, got.From)
		}
	}
	n.orders.stopsWith.Store(&draining)
}

func (n *machine) answerDrains([]byte) ([]byte, error) {
	return wire.AppendBool(nil, n.replicas.Parked()), nil
}

func (n *machine) neighboursInReach() []uint32 {
	return slices.DeleteFunc(slices.Clone(n.Neighbours()), func(id uint32) bool { return id == n.ID || !n.Up(id) })
}

// stopForRestart pauses or parks the replica by that rule. The group must be entered.
func (g *group) stopForRestart() {
	n, epoch := g.node, g.replica.Epoch()
	var voters, witnesses, inReach paxos.Seats // inReach has the witnesses that have not left
	for seat := range paxos.Seat(epoch.Size()) {
		switch id, said := epoch[seat].Holder, g.copying.Said(seat); {
		case id == n.ID || n.replicas.IsLost(id):
		case n.wasDrained(id):
			if witnesses = witnesses.With(seat); n.Up(id) {
				inReach = inReach.With(seat)
			}
		case n.replicas.Suspects(id) || n.replicas.Abstains(id) && !n.restartedSinceItAbstained(id):
		case g.copying.MayVote(seat):
			voters, witnesses, inReach = voters.With(seat), witnesses.With(seat), inReach.With(seat)
		case said.Joined && said.Standing != replica.Behind:
			witnesses, inReach = witnesses.With(seat), inReach.With(seat)
		}
	}
	majority, sponsors := paxos.Majority(epoch.Size()), paxos.Seats(0)
	if voters.Len()+1 >= majority && witnesses.Len() < majority {
		g.replica.Pause()
		return
	}
	for _, seats := range []paxos.Seats{voters, inReach, witnesses} {
		if failed := epoch.Size() - 1 - witnesses.Len(); failed > 0 && seats.Len() == 2 && sponsors == 0 && n.Map().Level >= topology.SponsorLevel {
			sponsors = seats
		}
	}
	g.replica.ParkWith(sponsors)
}

// wasDrained reports whether another node is drained or about to be, or told this one so when it stopped.
func (n *machine) wasDrained(id uint32) bool {
	return n.abstentions.of(id).drained && !n.restartedSinceItAbstained(id) || slices.Contains(*n.orders.stopsWith.Load(), id)
}

func (n *machine) restartedSinceItAbstained(id uint32) bool {
	return n.abstentions.of(id).process != n.Links.Process(id)
}

// ConfirmDrain gives the neighbours a moment to hear that this node is drained, before it stops. The map cannot tell
// them once the control group has stopped.
func (rs *Replicas) ConfirmDrain() {
	n := rs.node
	ctx, cancel := context.WithTimeout(n.Ctx, mesh.Patience)
	defer cancel()
	n.RPC.AskEach(ctx, n.neighboursInReach(), topicAbstains, n.abstention(false))
}
