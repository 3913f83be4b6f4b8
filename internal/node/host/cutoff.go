package host

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A link is down only after a second without an echo, and a call has less than two. So a replica whose links to a majority have
// fallen silent does not wait for that. It is cut off, and gives way to the replicas that may still have a majority:
//
//   - It tells its callers, which ask another replica at once. It keeps their requests, and answers them if its links recover.
//   - It tells the seats that can still hear it not to wait for its rounds.
//   - It begins no ballot, which could only preempt a round that can end.
//
// The callers and the other seats could not tell by themselves, since their own links to this node may be sound.

func (g *group) isCutOff() bool { return g.node.IsCutOff(mesh.Holders(g.replica.Epoch())) }

// giveWay tells whoever waits for a slot, and has not been told, that the replica is cut off.
func (g *group) giveWay(out *mesh.Batch, s *openSlot, now time.Time) {
	tell := func(asker mesh.Ticket, since time.Time) {
		if asker.Hedges && !since.Before(s.gaveWay) {
			out.Answer(asker, replica.Refused, mesh.CutOff)
		}
	}
	for _, p := range s.parked {
		tell(p.asker, p.since)
	}
	for _, id := range s.asks {
		tell(g.asks.get(id).asker, g.asks.get(id).since)
	}
	if s.prepared && !s.asked.Before(s.gaveWay) {
		g.sendAbandoned(out, s.slot)
	}
	s.gaveWay = now.Add(1)
}
