package host

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// fakeLinks is a failure detector that says what a test has set.
type fakeLinks struct {
	up, suspects   func(uint32) bool
	brokeWithin    func(uint32, time.Duration) bool
	roundTrip      func(uint32) time.Duration
	longestTimeout func() time.Duration
}

func (f *fakeLinks) Up(id uint32) bool                               { return f.up(id) }
func (f *fakeLinks) Suspects(id uint32, _ time.Duration) bool        { return f.suspects(id) }
func (f *fakeLinks) BrokeWithin(id uint32, while time.Duration) bool { return f.brokeWithin(id, while) }
func (f *fakeLinks) RoundTrip(id uint32) time.Duration               { return f.roundTrip(id) }
func (f *fakeLinks) LongestTimeout() time.Duration                   { return f.longestTimeout() }
func (f *fakeLinks) Load(uint32) peer.Load                           { return peer.Load{} }
func (f *fakeLinks) Crowded() bool                                   { return false }
func (f *fakeLinks) BulkReceived(uint32) int64                       { return 0 }
func (f *fakeLinks) Underway(uint32, time.Time, time.Duration) bool  { return false }

func (g *group) fakeLinks() *fakeLinks { return g.node.Links.(*fakeLinks) }

type fakeCalls struct{ busy bool }

func (f fakeCalls) Busy() bool                    { return f.busy }
func (f fakeCalls) BusyWithin(time.Duration) bool { return f.busy }
func (fakeCalls) HearOfDecision(string)           {}

// loneReplica opens a replica on fs, which does nothing unless the test makes it.
func loneReplica(t *testing.T, fs vfs.FS) *group {
	layout, _, err := topology.New([]topology.Node{
		{Name: "a", Address: "a:7400"}, {Name: "b", Address: "b:7400"}, {Name: "c", Address: "c:7400"},
	}, 1)
	if err != nil {
		t.Fatal(err)
	}
	self := layout.Nodes[0]
	m := mesh.New(t.Context(), self, nil, slog.New(slog.DiscardHandler))
	m.Links = &fakeLinks{
		up:          func(uint32) bool { return false },
		brokeWithin: func(uint32, time.Duration) bool { return false },
		roundTrip:   func(uint32) time.Duration { return 0 },
	}
	rs := New(m, gossip.New(m, layout, nil), Config{
		Store: store.Options{Dir: t.TempDir(), Cluster: layout.Cluster, Node: self.ID, NodeName: self.Name, FS: fs, CounterDir: t.TempDir(), Logger: m.Log},
		Calls: fakeCalls{}, Metrics: prometheus.NewRegistry(),
	})
	if err := rs.Open(); err != nil {
		t.Fatal(err)
	}
	<-rs.opened
	t.Cleanup(func() { _ = rs.host.Load().store.Close() })
	rs.group(0).replica.Permit(rs.host.Load().diskID)
	return rs.group(0)
}

// A node that is back with an empty disk goes by its old cluster file for a moment,
// and may answer a probe from a seat that has since passed to the one who asked.
func TestAPageFromAReplicasOwnSeatDoesNotKeepItFromFetching(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	header := g.replica.Header()
	other := (header.Seat + 1) % 3
	for _, seat := range []paxos.Seat{header.Seat, other} {
		differs := &replica.PullReply{Joined: true, Standing: replica.Current}
		g.takePage(g.node.Outbox.Begin(), &replica.Message{Kind: replica.Page, Seat: seat, Epoch: header.Epoch, Page: differs})
	}
	if g.copying.fetching != &g.copying.seats[other] {
		t.Error("the replica does not fetch from the other seat that differs")
	}
}

// A node whose store is still opening drops probes, and the group's majority may depend on this replica's catching up.
func TestAProbeThatWasDroppedIsRepeatedAsSoonAsItsNodeHasNews(t *testing.T) {
	g, began := loneReplica(t, vfs.Default), time.Now()
	other := (g.replica.Header().Seat + 1) % 3
	probed := func(after time.Duration) bool {
		g.tickSource(other, began.Add(after))
		return g.copying.seats[other].asked.Equal(began.Add(after))
	}
	if !probed(0) || probed(busyTick) {
		t.Error("there is not just one probe before the news")
	}
	var told news
	told.add(g.replica.Holder(other), g.node.ID, g.id)
	if _, err := g.node.hearNews(told.groups[g.node.ID]); err != nil || !probed(2*busyTick) {
		t.Errorf("no probe follows the news: %v", err)
	}
	if !probed(2*busyTick + pullTimeout) {
		t.Error("without news, a probe that was lost is never repeated")
	}
}

func TestAReplicaHasNewsForEachSeatThatComesIntoReachAndWhenItChanges(t *testing.T) {
	g := loneReplica(t, vfs.NewMem())
	told := func() int {
		g.host.repair.news = news{}
		g.spreadNews()
		return len(g.host.repair.news.groups)
	}
	if told() != 0 {
		t.Error("news goes to nodes that are down")
	}
	if g.fakeLinks().up = func(uint32) bool { return true }; told() != 2 || told() != 0 {
		t.Error("the two others are not told just once")
	}
	for seat := range paxos.Seat(3) {
		g.pageFrom(seat, replica.PullReply{Joined: true})
	}
	if !g.replica.Voting() || told() != 2 {
		t.Error("they are not told that it votes")
	}
}

// syncStory is a replica on a simulated clock that has just been compared with both other seats.
type syncStory struct {
	*group
	b, c  paxos.Seat
	broke map[uint32]time.Time
}

func tellSyncStory(t *testing.T, story func(*syncStory)) {
	synctest.Test(t, func(t *testing.T) {
		g := loneReplica(t, vfs.NewMem())
		own := g.replica.Header().Seat
		s := &syncStory{g, (own + 1) % 3, (own + 2) % 3, map[uint32]time.Time{}}
		g.fakeLinks().up = func(uint32) bool { return true }
		g.fakeLinks().brokeWithin = func(id uint32, while time.Duration) bool { return time.Since(s.broke[id]) < while }
		s.compare(s.b)
		s.compare(s.c)
		if !s.full() {
			t.Fatal("it is no full copy to begin with")
		}
		story(s)
	})
}

func (s *syncStory) full() bool { return s.isFullCopy(time.Now()) }

func (s *syncStory) probe(seat paxos.Seat) {
	s.pull(seat, time.Now())
	s.replica.Effects() // nobody is there to send it to
	time.Sleep(time.Millisecond)
}

func (s *syncStory) hearEnd(seat paxos.Seat, standing replica.Standing) {
	end := &replica.PullReply{Changes: replica.Changes{End: true}, Joined: true, Standing: standing}
	s.takePage(s.node.Outbox.Begin(), &replica.Message{Kind: replica.Page, Seat: seat, Epoch: s.replica.Header().Epoch, Page: end})
	time.Sleep(time.Millisecond)
}

func (s *syncStory) compare(seat paxos.Seat) {
	s.probe(seat)
	s.hearEnd(seat, replica.Current)
}

func (s *syncStory) reconnect(seat paxos.Seat) {
	s.broke[s.replica.Holder(seat)] = time.Now()
	time.Sleep(time.Millisecond)
}

func TestAReplicaThatWakesIsNoFullCopyFromItsFirstNewLinkOn(t *testing.T) {
	tellSyncStory(t, func(s *syncStory) {
		if s.reconnect(s.b); s.full() {
			t.Error("it is a full copy, though a link has broken between two ticks")
		}
		if s.compare(s.b); !s.full() {
			t.Error("it is no full copy after it has been compared again")
		}
	})
}

func TestAPageThatWaitedThroughAFreezeMakesNoFullCopy(t *testing.T) {
	tellSyncStory(t, func(s *syncStory) {
		s.probe(s.b)
		time.Sleep(syncLasts)
		if s.hearEnd(s.b, replica.Current); s.full() {
			t.Error("an old page counts as new")
		}
	})
}

func TestACopyOfASeatThatWasBehindDoesNotCountOnceItVotes(t *testing.T) {
	tellSyncStory(t, func(s *syncStory) {
		time.Sleep(syncLasts)
		s.probe(s.b)
		s.hearEnd(s.b, replica.Behind)
		if s.copying.seats[s.b].standing = replica.Current; s.full() {
			t.Error("a copy of an empty disk counts")
		}
	})
}

func TestAReplicaThatDropsADecisionIsNoFullCopy(t *testing.T) {
	tellSyncStory(t, func(s *syncStory) {
		s.host.flusher.full.Store(true)
		if s.admit(replica.Decided, 100) || s.full() {
			t.Error("it is a full copy, though its disk had no room for a decision")
		}
	})
}

// Under load every seat always differs, so one that was preferred each time would keep the others from their end.
func TestACatchUpFetchesFromTheSeatsThatItHasYetToCopy(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	own := g.replica.Header().Seat
	first, second := min((own+1)%3, (own+2)%3), max((own+1)%3, (own+2)%3)
	voter := replica.PullReply{Joined: true, Standing: replica.Current}
	if g.pageFrom(first, voter); g.needs(first) || !g.needs(second) {
		t.Fatal("the catch-up has not copied just the first seat")
	}
	for _, seat := range []paxos.Seat{first, second} {
		g.copying.seats[seat] = source{joined: true, standing: replica.Current, differs: true}
	}
	if best, _ := g.bestSource(time.Now()); best != second {
		t.Error("it fetches again from the seat that it has copied")
	}
}

// scanStory is a catch-up whose fetch has scanned far into one seat when all its links break.
func scanStory(t *testing.T) (g *group, far, other paxos.Seat, answer func(seat paxos.Seat, scannedTo string)) {
	g = loneReplica(t, vfs.NewMem())
	own := g.replica.Header().Seat
	other, far = min((own+1)%3, (own+2)%3), max((own+1)%3, (own+2)%3)
	answer = func(seat paxos.Seat, scannedTo string) {
		header := g.replica.Header()
		pull := replica.PullRequest{Boot: header.Epoch[own].Boot, After: header.Cursors[seat], Probe: scannedTo == ""}
		page := &replica.PullReply{Changes: replica.Changes{Next: pull.After}, Joined: true, Standing: replica.Current}
		if !pull.Probe {
			page.Next, page.Entries = scanningFrom(scannedTo), []replica.Entry{{Slot: "a", Record: paxos.Decision(paxos.Proposal{Value: "v"})}}
		}
		g.takePage(g.node.Outbox.Begin(), &replica.Message{
			Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch, Pull: pull, Page: page,
		})
	}
	answer(far, "")
	answer(far, "x")
	if g.copying.fetching != &g.copying.seats[far] || store.CompareProgress(g.replica.Header().Cursors[far], scanningFrom("w")) <= 0 {
		t.Fatal("no scan is under way")
	}
	g.copying.seats[far].giveUp()
	return g, far, other, answer
}

// waitInVain gives up a fetch that has brought nothing.
func (g *group) waitInVain(seat paxos.Seat) {
	g.host.repair.stream(g.replica.Holder(seat)).timed(time.Now().Add(-pullTimeout)).measure(time.Now(), false)
	g.copying.seats[seat].giveUp()
}

// scanningFrom writes a cursor as a store does.
func scanningFrom(slot string) replica.Cursor {
	b := wire.AppendUint(wire.AppendUint(nil, 1), 0)
	b = wire.AppendUint(wire.AppendString(wire.AppendBool(b, true), slot), uint64(iblt.Narrow))
	return replica.Cursor(append(b, 0, 0, 0, 0)) // no advice
}

func TestACopyThatWasCutShortGoesOnThoughAnotherSeatAnswersFirst(t *testing.T) {
	g, far, other, answer := scanStory(t)
	g.waitInVain(far)
	g.fakeLinks().brokeWithin = func(uint32, time.Duration) bool { return true }
	answer(other, "")
	answer(other, "b")
	if answer(far, ""); g.copying.fetching != &g.copying.seats[far] {
		t.Error("the scan begins again at another seat")
	}
}

// Such is a seat whose reads hang, since a probe reads nothing.
func TestACopyDoesNotGoBackForEverToASeatThatAnswersOnlyProbes(t *testing.T) {
	g, far, other, answer := scanStory(t)
	answer(far, "")
	g.waitInVain(far)
	answer(other, "")
	if answer(far, ""); g.copying.fetching != &g.copying.seats[other] {
		t.Error("it leaves a seat that sends pages")
	}
}

// Messages that lead to no write, such as those to a replica that cannot vote, make a backlog on an idle disk.
func TestAPageIsTakenDuringABacklogButNoneIsAskedFor(t *testing.T) {
	g := loneReplica(t, vfs.NewMem())
	g.host.flusher.charge(maxBacklog)
	if !g.admit(replica.Page, 100) {
		t.Error("a page that was under way is dropped")
	}
	if g.host.repair.hasRoom() || g.admit(replica.Accept, 100) {
		t.Error("nothing bounds the backlog")
	}
	if g.host.flusher.full.Store(true); g.admit(replica.Page, 100) {
		t.Error("a full disk takes a page")
	}
}

func TestRepairWaitsWhileABusyNodeClearsTheBacklogOfAnOutage(t *testing.T) {
	g := newDistantReplica(t)
	header := g.replica.Header()
	seat := (header.Seat + 1) % 3
	for range 3 { // it renews its incarnation, and catches up in that
		header = g.replica.Header()
		g.takePage(g.node.Outbox.Begin(), &replica.Message{
			Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch,
			Pull: replica.PullRequest{Boot: 1}, Page: &replica.PullReply{Joined: true, Changes: replica.Changes{End: true}},
		})
	}
	onePass, cancel := context.WithCancel(t.Context())
	cancel()
	for _, state := range []struct{ busy, backlog bool }{{false, true}, {true, true}, {false, true}, {true, false}} {
		g.node.cfg.Calls, g.node.cfg.Store.Backlogged = fakeCalls{state.busy}, func() bool { return state.backlog }
		g.host.repair.run(onePass)
		s, now := &g.copying.seats[seat], time.Now()
		s.differs, s.due, s.asked = true, time.Time{}, time.Time{}
		g.tickSource(seat, now)
		probes := !s.asked.IsZero()
		s.asked = time.Time{}
		g.fetchNext(now)
		if fetches, want := s.fetch != nil, !state.busy || !state.backlog; probes != want || fetches != want {
			t.Errorf("with %+v it probes: %t; it fetches: %t", state, probes, fetches)
		}
		g.stopFetching()
	}
}
