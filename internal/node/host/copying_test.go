package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// Messages that lead to no write, such as those to a replica that cannot vote, make a backlog on an idle disk.
func TestAPageIsTakenDuringABacklogButNoneIsAskedFor(t *testing.T) {
	g := loneReplica(t, pebblefs.NewMem())
	g.host.flusher.charge(maxBacklog)
	if !g.admit(replica.Page, 100) {
		t.Error("a page that was under way is dropped")
	}
	if g.host.flusher.HasRoom() || g.admit(replica.Accept, 100) {
		t.Error("nothing bounds the backlog")
	}
	if g.host.flusher.full.Store(true); g.admit(replica.Page, 100) {
		t.Error("a full disk takes a page")
	}
}

// pulls runs one pass of the repair loop, and returns what the replica has pulled since the last call.
func (r *pullRecorder) pulls(t *testing.T) (probes, fetches int) {
	onePass, cancel := context.WithCancel(t.Context())
	cancel()
	r.host.repair.Run(onePass, func(time.Time) {})
	probes, fetches, r.probes, r.fetches = r.probes, r.fetches, 0, 0
	return probes, fetches
}

type pullRecorder struct {
	owner
	probes, fetches int
}

func (r *pullRecorder) Pull(seat paxos.Seat, probe, ripeOnly bool, held *store.Range) {
	if r.owner.Pull(seat, probe, ripeOnly, held); probe {
		r.probes++
	} else {
		r.fetches++
	}
}

// comparedReplica returns a voter that has just been compared with both other seats.
func comparedReplica(t *testing.T) (r *pullRecorder, b, c paxos.Seat) {
	r = &pullRecorder{owner: owner{newDistantReplica(t).group}}
	r.copying = r.host.repair.NewGroup(r, r.id, r.replica, r.disk)
	b, c = (r.replica.Header().Seat+1)%3, (r.replica.Header().Seat+2)%3
	for range 3 { // it renews its incarnation, and catches up in that
		r.copying.ProbeAllSoon()
		r.pulls(t)
		for _, seat := range []paxos.Seat{b, c} {
			r.copying.TakePage(r.node.Outbox.Begin(), &replica.Message{
				Kind: replica.Page, From: r.replica.Holder(seat), Seat: seat, Epoch: *r.replica.Epoch(),
				Pull: replica.PullRequest{Boot: 1, Doubts: replica.NoDoubts}, Page: &replica.PullReply{Joined: true, Changes: replica.Changes{End: true}},
			})
		}
	}
	return r, b, c
}

func TestAReplicaThatDropsADecisionIsNoFullCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _, _ := comparedReplica(t)
		if time.Sleep(time.Millisecond); !r.copying.IsFullCopy(time.Now()) {
			t.Fatal("it is no full copy to begin with")
		}
		r.host.flusher.full.Store(true)
		if r.admit(replica.Decided, 100) || r.copying.IsFullCopy(time.Now()) {
			t.Error("it is a full copy, though its disk had no room for a decision")
		}
	})
}

func TestNewsHasItsNodeProbedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, b, _ := comparedReplica(t)
		_, err := r.node.hearNews(wire.AppendUint(wire.AppendUint(nil, uint64(r.replica.Holder(b))), uint64(r.id)))
		if probes, _ := r.pulls(t); probes != 1 || err != nil {
			t.Errorf("%d probes follow the news: %v", probes, err)
		}
	})
}

func TestANodeClearsABacklogWhileItIsBusyAfterAnOutage(t *testing.T) {
	g := loneReplica(t, pebblefs.NewMem())
	for _, state := range []struct{ busy, backlog bool }{{false, true}, {true, true}, {true, false}} {
		g.node.cfg.Calls, g.node.cfg.Store.Backlogged = fakeCalls{state.busy}, func() bool { return state.backlog }
		if g.host.ClearsBacklog(time.Second) != (state.busy && state.backlog) {
			t.Errorf("%+v: got the opposite", state)
		}
	}
}
