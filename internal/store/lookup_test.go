package store_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// voteFor returns a vote for the i-th decision.
func voteFor(i int, round uint64) replica.Entry {
	e := decision(i)
	e.Record, _ = paxos.Record{}.Accept(paxos.Ballot{Round: round, Boot: 1}, e.Record.Proposal)
	return e
}

// expectHolds reads a group in every way.
func (n *node) expectHolds(group uint32, held records) {
	n.t.Helper()
	g := n.Group(group)
	var all, undecided, conflicted []replica.Entry
	for _, slot := range slices.Sorted(maps.Keys(held)) {
		e := replica.Entry{Slot: slot, Record: held[slot]}
		if got := n.record(group, slot); got != e.Record {
			n.t.Fatalf("%s holds %+v, want %+v", slot, got, e.Record)
		}
		if all = append(all, e); !e.Record.Decided && e.Record.HasVote() {
			undecided = append(undecided, e)
		} else if e.Record.Conflicted() {
			conflicted = append(conflicted, e)
		}
	}
	expect := func(what string, want []replica.Entry, scan func(string, func(replica.Entry) bool) error) {
		n.t.Helper()
		var got []replica.Entry
		must(n.t, scan("", func(e replica.Entry) bool { got = append(got, e); return true }))
		if !slices.Equal(got, want) {
			n.t.Fatalf("a scan of %s shows %d, which are not the %d that there are", what, len(got), len(want))
		}
	}
	expect("all records", all, func(after string, visit func(replica.Entry) bool) error { return g.Scan("", after, visit) })
	expect("undecided records", undecided, g.ScanUndecided)
	expect("conflicts", conflicted, g.ScanConflicts)
	if g.Count() != uint64(len(all)) || g.Conflicts() != len(conflicted) {
		n.t.Fatalf("it counts %d of %d records, and %d of %d conflicts", g.Count(), len(all), g.Conflicts(), len(conflicted))
	}
}

// Checkpoints and merges go on in the background throughout, and the power fails wherever they happen to be.
func TestEveryReadShowsTheLastWriteThroughCheckpointsDiscardsAndCrashes(t *testing.T) {
	t.Parallel()
	n, random, held := newNode(t), rand.New(rand.NewPCG(1, 1)), [2]records{{}, {}}
	for run := range 60 {
		if run%4 > 0 {
			n.Shrink()
		}
		for range random.IntN(100) {
			group, first := random.Uint32N(2), 5*run+random.IntN(30)
			entries := make([]replica.Entry, 1+random.IntN(4))
			for i := range entries {
				e, round := decision(first+i), 1+random.Uint64N(1000)
				switch kind := random.IntN(20); {
				case kind < 4:
					e.Record, _ = paxos.Record{}.Prepare(paxos.Ballot{Round: round})
				case kind < 12:
					e = voteFor(first+i, round)
				case kind < 16:
					e = voteFor(first+i, round)
					fallthrough
				case kind == 16:
					e.Record.Proposal.Value = strings.Repeat("rival", random.IntN(2)*1000)
				}
				entries[i], held[group][e.Slot] = e, held[group][e.Slot].Merge(e.Record)
			}
			n.merge(group, entries...)
			switch event := random.IntN(300); {
			case event == 0:
				must(t, n.Group(group).Discard())
				clear(held[group])
			case event < 30:
				n.expectHolds(group, held[group])
			}
		}
		must(t, n.Scrub(t.Context(), 0))
		n.crash().open()
		for group := range held {
			n.expectHolds(uint32(group), held[group])
		}
		must(t, n.Scrub(t.Context(), 0))
	}
}

func TestAfterEachCrashNewSlotsAreKnownFromMemoryAtOnce(t *testing.T) {
	n := newNode(t)
	for run := range 3 {
		n.decide(1000*run, 1000*(run+1))
		n.crash().open().expectDecided(0, 1000*(run+1))
		cold := 0
		for i := range 10_000 {
			if _, known := n.Group(0).Recall(decision(10_000 + i).Slot); !known {
				cold++
			}
		}
		if cold > 300 {
			t.Errorf("after crash %d, %d of 10,000 new slots need the disk", run, cold)
		}
	}
}

func TestAVoteIsRecalledWithoutTheDiskEvenAfterACheckpoint(t *testing.T) {
	const groups, backlog = 20, 50
	n := newNode(t)
	for i := range groups * backlog {
		n.merge(uint32(i%groups), voteFor(i, 1))
	}
	for range 2 {
		for i := range groups * backlog {
			if record, ok := n.Group(uint32(i % groups)).Recall(decision(i).Slot); !ok || record != voteFor(i, 1).Record {
				t.Fatalf("vote %d is recalled as %+v, %t", i, record, ok)
			}
		}
		must(t, n.FlushTables())
	}
}

func TestWarmingNeverHasAStoredSlotCalledNew(t *testing.T) {
	n := newNode(t)
	warm := func(group uint32, slot string) { store.Warm([]store.Hint{n.Group(group).Hint(slot)}) }
	for i, suffix := range []string{"", strings.Repeat("x", 200)} {
		e := decision(i)
		e.Slot += suffix
		expectStored := func(when string) {
			t.Helper()
			if record, err := n.Group(0).Record(e.Slot); err != nil || record != e.Record {
				t.Errorf("%s, %q reads as %+v, %v", when, e.Slot, record, err)
			}
		}
		warm(0, e.Slot)
		n.merge(0, e)
		expectStored("once it is written")
		for range 2 {
			must(t, n.FlushTables())
			expectStored("after a checkpoint")
		}
		for _, other := range []string{e.Slot, e.Slot + "x", e.Slot[:min(len(e.Slot)-1, 119)], "x" + e.Slot[1:]} {
			warm(0, other)
			warm(1, e.Slot)
			expectStored("after a hint for " + other)
		}
	}
}

func TestALargeCommitDoesNotWriteTheLargeValueOfAVoteAgain(t *testing.T) {
	n := newNode(t)
	n.merge(0, padded(voteFor(1, 1)), padded(voteFor(2, 1)))
	decisions := inALargeCommit(padded(decision(2)), padded(decision(1)))
	n.merge(0, decisions...)
	expectAll := func(n *node) {
		t.Helper()
		for _, e := range decisions {
			if n.record(0, e.Slot) != e.Record {
				t.Errorf("%s lacks its decision", e.Slot)
			}
		}
	}
	n.crash()
	log := string(n.readFile(n.largest("a.log")))
	if values, slots := strings.Count(log, decision(1).Record.Proposal.Value), strings.Count(log, decision(1).Slot); values != 1 || slots != 1 {
		t.Errorf("the log has the value %d times, and the name %d times", values, slots)
	}
	expectAll(n.rebooted(t).open())

	n.writeFile(n.largest("MANIFEST"), nil)
	expectAll(n.open().salvage())
}

// Otherwise the salvage would call a value decided that had only one vote.
func TestASalvageDoesNotTakeAnEarlierVoteForTheOneThatWasDecided(t *testing.T) {
	n, rival := newNode(t), voteFor(1, 1)
	rival.Record.Proposal.Value = "rival!" + padding
	n.merge(0, rival)
	n.merge(0, padded(voteFor(1, 2)))
	n.merge(0, inALargeCommit(padded(decision(1)))...)
	log := n.crash().largest("a.log")
	n.flip(log, strings.Index(string(n.readFile(log)), decision(1).Record.Proposal.Value), 0)
	n.spoilParity(log)
	if got := n.open().salvage().record(0, rival.Slot); got != rival.Record {
		t.Errorf("the slot holds %+v", got)
	}
}

func TestAVoteAndItsDecisionAllocateNothing(t *testing.T) {
	const perCommit, rounds = 500, 20
	n := newNode(t)
	g := n.Group(0)
	var entries []replica.Entry
	for i := range 2 * perCommit * (rounds + 1) {
		if slot := i/(2*perCommit)*perCommit + i%perCommit; i/perCommit%2 == 0 {
			entries = append(entries, voteFor(slot, 1))
		} else {
			entries = append(entries, decision(slot))
		}
	}
	updates := []store.Update{{Group: g, Batch: replica.Batch{Writes: make([]replica.Write, perCommit)}}}
	perRun := testing.AllocsPerRun(2*rounds, func() {
		for i, e := range entries[:perCommit] {
			was, _ := g.Recall(e.Slot)
			updates[0].Batch.Writes[i] = replica.Write{Slot: e.Slot, Was: was, Now: e.Record}
		}
		entries = entries[perCommit:]
		must(t, n.Commit(updates))
	})
	if perRun > perCommit/10 {
		t.Errorf("a commit of %d records allocates %v times", perCommit, perRun)
	}
	n.expectDecided(0, perCommit*rounds)
}

func TestCommitsAndReadsGoOnWhileACheckpointHangs(t *testing.T) {
	var hung atomic.Bool
	resume := make(chan struct{})
	n := newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
		if hung.Load() && op.Kind == errorfs.OpCreate {
			<-resume
		}
		return nil
	}).open()
	defer close(resume)
	held := records{}
	write := func(entries ...replica.Entry) {
		n.merge(0, entries...)
		for _, e := range entries {
			held[e.Slot] = e.Record
		}
		n.expectHolds(0, held)
	}
	write(voteFor(1, 1), voteFor(2, 1), voteFor(3, 1), voteFor(7, 1))
	must(t, n.FlushTables())
	write(voteFor(2, 2), voteFor(3, 2), voteFor(4, 1), voteFor(5, 1))
	hung.Store(true)
	must(t, n.BeginFlushingTables())
	write(decision(3), decision(5), decision(6), decision(7))
	n.rebooted(t).open().expectHolds(0, held)
}
