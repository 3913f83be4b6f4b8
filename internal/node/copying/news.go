package copying

import (
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A replica tells the others of its group when it starts, and whenever its pages would describe it differently, as
// when it begins to vote. They then probe it at once, so nobody has to poll. News that is lost costs unsettledInterval.

// TopicNews is that of news: a node's id, and then the groups that are to call Group.ProbeSoon for it.
const TopicNews = "news"

// portrait is what a replica's pages say about the replica itself.
type portrait struct {
	header                replica.Header // without its cursors
	permitted, recovering bool
}

// news collects the groups that each node is to hear about, so that one message serves them all. Only the
// repair loop uses it.
type news struct {
	groups map[uint32][]byte // by node, after this node's id
}

// spreadNews tells the holders in reach who have not heard how the replica now stands. The group must be entered.
func (g *Group) spreadNews() {
	now := portrait{g.replica.Header(), g.replica.Permitted(), g.replica.Recovering()}
	own := now.header.Epoch[now.header.Seat] // the other seats tell of their own incarnations
	now.header.Epoch, now.header.Cursors = replica.Epoch{own}, [paxos.MaxSeats]replica.Cursor{}
	now.header.Turns = paxos.Turns{} // whoever begins a turn pulls from all the others, which tells them
	changed := now != g.portrait
	g.portrait = now
	for seat := range paxos.Seat(g.replica.Epoch().Size()) {
		s, holder := &g.seats[seat], g.replica.Holder(seat)
		reached := g.replica.Copies(seat) && g.node.Up(holder)
		if reached && (changed || !s.told) {
			g.repair.news.add(g.node.ID, holder, g.id)
		}
		s.told = reached
	}
}

func (n *news) add(from, to, group uint32) {
	if n.groups == nil {
		n.groups = map[uint32][]byte{}
	}
	if n.groups[to] == nil {
		n.groups[to] = wire.AppendUint(nil, uint64(from))
	}
	n.groups[to] = wire.AppendUint(n.groups[to], uint64(group))
}

func (n *news) send(out *mesh.Batch, rpc *mesh.RPC) {
	for _, to := range slices.Sorted(maps.Keys(n.groups)) {
		rpc.Tell(out, to, TopicNews, n.groups[to])
	}
	n.groups = nil
}

// ProbeSoon has the next tick probe a node. It does not wait for a probe that is out: the node dropped it if its store was still opening.
func (g *Group) ProbeSoon(node uint32) {
	for i := range g.seats {
		if s := &g.seats[i]; s.node == node {
			if s.due = (time.Time{}); s.fetch == nil {
				s.asked = time.Time{}
			}
		}
	}
}
