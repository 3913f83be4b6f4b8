package copying

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// abstentionHeard is how long a new neighbour must listen before it can take silence for health.
const abstentionHeard = 2 * AbstainInterval

// unfitForClaim returns the seats whose copies must not count towards a new holder's claim. The claim ends the old holder's
// vote, and the new holder then votes only once a majority has flushed it, which may include the old holder. So unless
// that many are in reach and known to have working disks, the others count as if their links were down.
func (g *Group) unfitForClaim(now time.Time) (unfit paxos.Seats) {
	header, fit := g.replica.Header(), 0
	if old := header.Epoch[header.Seat]; old.Term >= header.Term || old.Holder == g.node.ID {
		return 0 // no claim is to come that would end a vote
	}
	for seat := range paxos.Seat(header.Epoch.Size()) {
		holder, linked := header.Epoch[seat].Holder, &g.linked[seat]
		if !g.node.Up(holder) {
			*linked = time.Time{}
		} else if linked.IsZero() || g.node.Links.BrokeWithin(holder, now.Sub(*linked)) {
			*linked = now
		}
		switch {
		case linked.IsZero() || now.Sub(*linked) < abstentionHeard || g.repair.host.Abstains(holder):
			unfit = unfit.With(seat)
		case seat == header.Seat || g.seats[seat].voting():
			fit++
		}
	}
	if fit >= paxos.Majority(header.Epoch.Size()) {
		return 0
	}
	return unfit
}

// TellUnfit tells the replica which seats must not count towards its claim: those of unfitForClaim, and any whose link is down.
func (g *Group) TellUnfit(now time.Time) {
	unfit := g.unfitForClaim(now)
	for seat := range paxos.Seat(g.replica.Epoch().Size()) {
		if g.replica.Copies(seat) && !g.node.Up(g.replica.Holder(seat)) {
			unfit = unfit.With(seat)
		}
	}
	g.replica.SetUnfit(unfit)
}
