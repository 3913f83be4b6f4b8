package copying

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func (g *Group) differsFrom(seat paxos.Seat) {
	header := g.replica.Header()
	g.TakePage(g.node.Outbox.Begin(), &replica.Message{
		Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch, Page: &replica.PullReply{Joined: true, Standing: replica.Current},
	})
}

func TestAStarvedNodeIsCopiedOnlyIfTheOthersMakeNoMajority(t *testing.T) {
	g, b, c := loneVoter(t)
	g.fakeHost().starved = g.replica.Holder(b)
	g.pageFrom(c, replica.PullReply{Joined: true, Standing: replica.Current})
	if g.differsFrom(b); g.seats[b].fetch != nil {
		t.Error("it is copied beside a sound voter")
	}
	g.fakeLinks().up = func(id uint32) bool { return id != g.replica.Holder(c) }
	if g.differsFrom(b); g.seats[b].fetch == nil {
		t.Error("it is not copied though no other is left")
	}
}

func TestAFetchThatEarnsATurnWaitsForNoOtherGroup(t *testing.T) {
	for _, turn := range []bool{false, true} {
		g, b, c := loneVoter(t)
		g.seats[b].synced.reached = time.Now()
		for range maxCredit {
			g.repair.stream(g.replica.Holder(b)).spend(time.Now())
		}
		if turn {
			g.replica.NextTurn(c, true)
			g.replica.BeginFlush()
			g.replica.EndFlush()
		}
		if g.differsFrom(b); (g.seats[b].fetch != nil) != turn {
			t.Errorf("with turn=%t and no credit, it fetches: %t", turn, !turn)
		}
	}
}

func TestAFetchThatEarnsATurnWaitsForQueuesOnlyForAMoment(t *testing.T) {
	for _, turn := range []bool{false, true} {
		g, b, c := loneVoter(t)
		g.seats[b].synced.reached, g.fakeLinks().load.Delay = time.Now(), 4*mesh.QueueDelay
		if turn {
			g.replica.NextTurn(c, true)
			g.replica.BeginFlush()
			g.replica.EndFlush()
		}
		if g.differsFrom(b); g.seats[b].fetch != nil {
			t.Errorf("with turn=%t it fetches at once", turn)
		}
		if g.fetchNext(time.Now().Add(mesh.Patience)); (g.seats[b].fetch != nil) != turn {
			t.Errorf("with turn=%t and queues that last, it fetches: %t", turn, !turn)
		}
	}
}

func TestAStarvedNodeSpendsATenthOfItsTimeOnFetches(t *testing.T) {
	r, now := &ration{spareCores: 3}, time.Now()
	r.starved.Store(true)
	begun := r.fill(now, 0)
	if len(begun) != 1 {
		t.Fatalf("%d fetches began", len(begun))
	}
	if r.end(begun[0], 1, now.Add(pageWork), 0); r.allows(now.Add(9*pageWork), 0) || !r.allows(now.Add(10*pageWork), 0) {
		t.Error("it does not rest for nine times as long as the fetch took")
	}
}
