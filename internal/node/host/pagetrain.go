package host

import (
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Far from its source, even the widest page in each round trip may be less than a group writes. A pull is then answered by a train of
// pages, as fast as the link takes them. Each goes on from the cursor that the last ended with, and is otherwise the same blankPage.
// So the replica merges one only after all before it, as it would the answers to so many pulls.

const (
	// longestTrain of wide pages is more than a connection carries in a round trip.
	longestTrain = 16
	// farRoundTrip is the least for which a train is worth the memory that it takes at its receiver.
	farRoundTrip = 20 * time.Millisecond
	// The next page is read once the link has no more than trainBacklog to send.
	trainBacklog, trainPoll = 2 * joinedBytes, 2 * time.Millisecond
)

// follower returns the page that is to follow this one, which has been read, or nil.
func (p *blankPage) follower() *blankPage {
	n := p.group.node
	if p.Page.End || !p.getsOn(p.Pull.After) || (p.before+1)*mostWidening >= p.chase.widening ||
		n.Links.RoundTrip(p.To) < farRoundTrip || n.Map().Level < topology.PageTrainLevel {
		return nil
	}
	next, reply := *p, *p.Page
	reply.Changes = replica.Changes{Next: replica.Cursor(p.have)}
	next.Page, next.Pull.After, next.before = &reply, p.Page.Next, p.before+1
	return &next
}

// sendWhenRoom gives up when the receiver would, which then pulls again.
func (p *blankPage) sendWhenRoom() {
	n := p.group.node
	for began := time.Now(); n.Links.BulkBacklog(p.To) > trainBacklog; {
		if time.Since(began) > copying.PullTimeout || !sleep.For(n.Ctx, trainPoll) {
			return
		}
	}
	p.Read()
	out := n.Outbox.Begin()
	defer out.End()
	p.Finish(out)
}

// arrivals keeps the pages of a train in order, while the records of an earlier one are looked up. The group must be entered.
type arrivals struct {
	lookUps int
	waiting []replica.Message
}

// receivePage hands a page to the replica once its records are in memory.
func (g *group) receivePage(out *mesh.Batch, m replica.Message) {
	a, car := &g.arrivals, copying.CarOf(&m)
	if car.Follows && a.lookUps > 0 {
		if len(a.waiting) < longestTrain {
			a.waiting = append(a.waiting, m)
		}
		return
	}
	l := g.lookUp(func(out *mesh.Batch) { g.copying.TakePage(out, &m) }, slotsOf(m.Page.Entries)...)
	if car.Followed {
		a.lookUps++
		l.then = func(out *mesh.Batch) {
			waiting := a.waiting
			a.lookUps, a.waiting = a.lookUps-1, nil
			for _, next := range waiting {
				g.receivePage(out, next)
			}
		}
	}
	l.start(out, g.host.pages)
}
