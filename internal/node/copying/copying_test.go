package copying

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// A node that is back with an empty disk goes by its old cluster file for a moment,
// and may answer a probe from a seat that has since passed to the one who asked.
func TestAPageFromAReplicasOwnSeatDoesNotKeepItFromFetching(t *testing.T) {
	g := loneReplica(t)
	header := g.replica.Header()
	other := (header.Seat + 1) % 3
	for _, seat := range []paxos.Seat{header.Seat, other} {
		differs := &replica.PullReply{Joined: true, Standing: replica.Current}
		g.TakePage(g.node.Outbox.Begin(), &replica.Message{Kind: replica.Page, Seat: seat, Epoch: header.Epoch, Page: differs})
	}
	if g.fetching != &g.seats[other] {
		t.Error("the replica does not fetch from the other seat that differs")
	}
}

func TestAFetchEndsWhenItsSourceGoesDown(t *testing.T) {
	g, b, _ := loneVoter(t)
	differs := &replica.PullReply{Joined: true, Standing: replica.Current}
	g.TakePage(g.node.Outbox.Begin(), &replica.Message{Kind: replica.Page, Seat: b, Epoch: g.replica.Header().Epoch, Page: differs})
	source := &g.seats[b]
	if g.tick(source.asked); source.fetch == nil {
		t.Fatal("the replica does not fetch from a seat that differs")
	}
	g.fakeLinks().up = func(node uint32) bool { return node != source.node }
	if g.tick(source.asked); source.fetch != nil || source.differs {
		t.Error("the fetch keeps its credit or its turn")
	}
}

// A node whose store is still opening drops probes, and the group's majority may depend on this replica's catching up.
func TestAProbeThatWasDroppedIsRepeatedAsSoonAsItsNodeHasNews(t *testing.T) {
	g, began := loneReplica(t), time.Now()
	other := (g.replica.Header().Seat + 1) % 3
	probed := func(after time.Duration) bool {
		g.tickSource(other, began.Add(after))
		return g.seats[other].asked.Equal(began.Add(after))
	}
	if !probed(0) || probed(busyTick) {
		t.Error("there is not just one probe before the news")
	}
	if g.ProbeSoon(g.replica.Holder(other)); !probed(2 * busyTick) {
		t.Error("no probe follows the news")
	}
	if !probed(2*busyTick + PullTimeout) {
		t.Error("without news, a probe that was lost is never repeated")
	}
}

func TestAReplicaHasNewsForEachSeatThatComesIntoReachAndWhenItChanges(t *testing.T) {
	g := loneReplica(t)
	told := func() int {
		g.repair.news = news{}
		g.spreadNews()
		return len(g.repair.news.groups)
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
	*Group
	b, c  paxos.Seat
	broke map[uint32]time.Time
}

func tellSyncStory(t *testing.T, story func(*syncStory)) {
	synctest.Test(t, func(t *testing.T) {
		g := loneReplica(t)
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

func (s *syncStory) full() bool { return s.IsFullCopy(time.Now()) }

func (s *syncStory) probe(seat paxos.Seat) {
	s.pull(seat, time.Now())
	s.replica.Effects() // nobody is there to send it to
	time.Sleep(time.Millisecond)
}

func (s *syncStory) hearEnd(seat paxos.Seat, standing replica.Standing) {
	end := &replica.PullReply{Changes: replica.Changes{End: true}, Joined: true, Standing: standing}
	s.TakePage(s.node.Outbox.Begin(), &replica.Message{Kind: replica.Page, Seat: seat, Epoch: s.replica.Header().Epoch, Page: end})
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
		if s.seats[s.b].standing = replica.Current; s.full() {
			t.Error("a copy of an empty disk counts")
		}
	})
}

// Under load every seat always differs, so one that was preferred each time would keep the others from their end.
func TestACatchUpFetchesFromTheSeatsThatItHasYetToCopy(t *testing.T) {
	g := loneReplica(t)
	own := g.replica.Header().Seat
	first, second := min((own+1)%3, (own+2)%3), max((own+1)%3, (own+2)%3)
	voter := replica.PullReply{Joined: true, Standing: replica.Current}
	if g.pageFrom(first, voter); g.needs(first) || !g.needs(second) {
		t.Fatal("the catch-up has not copied just the first seat")
	}
	for _, seat := range []paxos.Seat{first, second} {
		g.seats[seat] = source{joined: true, standing: replica.Current, differs: true}
	}
	if best, _ := g.bestSource(time.Now()); best != second {
		t.Error("it fetches again from the seat that it has copied")
	}
}

// scanStory is a catch-up whose fetch has scanned far into one seat when all its links break.
func scanStory(t *testing.T) (g *Group, far, other paxos.Seat, answer func(seat paxos.Seat, scannedTo string)) {
	g = loneReplica(t)
	own := g.replica.Header().Seat
	other, far = min((own+1)%3, (own+2)%3), max((own+1)%3, (own+2)%3)
	answer = func(seat paxos.Seat, scannedTo string) {
		header := g.replica.Header()
		pull := replica.PullRequest{Boot: header.Epoch[own].Boot, Doubts: replica.NoDoubts, After: header.Cursors[seat], Probe: scannedTo == ""}
		page := &replica.PullReply{Changes: replica.Changes{Next: pull.After}, Joined: true, Standing: replica.Current}
		if !pull.Probe {
			page.Next, page.Entries = scanningFrom(scannedTo), []replica.Entry{{Slot: "a", Record: paxos.Decision(paxos.Proposal{Value: "v"})}}
		}
		g.TakePage(g.node.Outbox.Begin(), &replica.Message{
			Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch, Pull: pull, Page: page,
		})
	}
	answer(far, "")
	answer(far, "x")
	if g.fetching != &g.seats[far] || store.CompareProgress(g.replica.Header().Cursors[far], scanningFrom("w")) <= 0 {
		t.Fatal("no scan is under way")
	}
	g.seats[far].giveUp()
	return g, far, other, answer
}

// waitInVain gives up a fetch that has brought nothing.
func (g *Group) waitInVain(seat paxos.Seat) {
	g.repair.stream(g.replica.Holder(seat)).timed(time.Now().Add(-PullTimeout)).measure(time.Now(), false)
	g.seats[seat].giveUp()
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
	if answer(far, ""); g.fetching != &g.seats[far] {
		t.Error("the scan begins again at another seat")
	}
}

// Such is a seat whose reads hang, since a probe reads nothing.
func TestACopyDoesNotGoBackForEverToASeatThatAnswersOnlyProbes(t *testing.T) {
	g, far, other, answer := scanStory(t)
	answer(far, "")
	g.waitInVain(far)
	answer(other, "")
	if answer(far, ""); g.fetching != &g.seats[other] {
		t.Error("it leaves a seat that sends pages")
	}
}

func TestRepairWaitsWhileABusyNodeClearsTheBacklogOfAnOutage(t *testing.T) {
	g, seat, _ := loneVoter(t)
	g.pageFrom(seat, replica.PullReply{Joined: true})
	onePass, cancel := context.WithCancel(t.Context())
	cancel()
	for _, state := range []struct{ busy, backlog bool }{{false, true}, {true, true}, {false, true}, {true, false}} {
		g.fakeHost().busy, g.fakeHost().backlog = state.busy, state.backlog
		g.repair.Run(onePass, func(time.Time) {})
		s, now := &g.seats[seat], time.Now()
		s.differs, s.due, s.asked = true, time.Time{}, time.Time{}
		g.tickSource(seat, now)
		probes := !s.asked.IsZero()
		s.asked = time.Time{}
		g.fetchNext(now)
		if fetches, want := s.fetch != nil, !state.busy || !state.backlog; probes != want || fetches != want {
			t.Errorf("with %+v it probes: %t; it fetches: %t", state, probes, fetches)
		}
		g.StopFetching()
	}
}

func TestAFlushThatHungDoesNotPutOffTheNextFetch(t *testing.T) {
	g, b, other := loneVoter(t)
	now := time.Now()
	g.fetching, g.brought = &g.seats[b], fewEntries+1
	g.reachedEnd(g.fetching, now, true)
	next := &g.seats[other]
	next.endPull()
	next.differs, next.joined = true, true
	if g.fetchNext(now); next.fetch != nil {
		t.Error("the next fetch does not wait for the flush of the last")
	}
	g.fakeHost().flushes += 2
	if g.fetchNext(now); next.fetch == nil {
		t.Error("the next fetch waits for more than that flush")
	}
}
