package store_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// pull copies group 0 from source to n, and returns the cursor and the number of entries sent.
func (n *node) pull(source *node, after replica.Cursor) (_ replica.Cursor, sent int) {
	n.t.Helper()
	for page := (replica.Changes{}); !page.End; after = page.Next {
		page = n.pullPage(source, after, false)
		sent += len(page.Entries)
	}
	return after, sent
}

func (n *node) pullPage(source *node, after replica.Cursor, probe bool) replica.Changes {
	n.t.Helper()
	return n.pullWith(n.Group(0).Summary(after, probe), source, after, probe)
}

func (n *node) pullWith(summary replica.Summary, source *node, after replica.Cursor, probe bool) replica.Changes {
	n.t.Helper()
	page, err := source.Group(0).Changes(after, summary, probe)
	must(n.t, err)
	n.merge(0, page.Entries...)
	return page
}

func TestACopyCostsWhatWasMissed(t *testing.T) {
	source, twin, n := newNode(t), newNode(t), newNode(t)
	source.decide(0, 5000)
	cursor, sent := n.pull(source, "")
	if sent != 5000 {
		t.Errorf("the first copy took %d entries", sent)
	}

	twin.decide(0, 5000)
	twin.decide(5000, 5003)
	if _, sent := n.pull(twin, ""); sent != 3 {
		t.Errorf("a second source, which held the same a commit ago, sent %d entries", sent)
	}

	source.decide(6000, 6700)
	source.crash().open()
	if _, sent := n.pull(source, cursor); sent != 700 {
		t.Errorf("after a restart of the source, 700 missed records took %d entries", sent)
	}
	n.expectDecided(0, 5003)
	n.expectDecided(6000, 6700)
}

func TestACursorThatHasFallenOffTheLogStartsOver(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.decide(0, 10)
	cursor, _ := n.pull(source, "")
	source.OutwaitChanges()
	source.decide(10, 1500)
	must(t, source.FlushTables())
	source.decide(1500, 3000)
	must(t, source.FlushTables())
	if next := n.pullPage(source, cursor, false).Next; store.Scanning(cursor) || !store.Scanning(next) {
		t.Error("a scan is not told from a place in the log")
	}
	n.pull(source, cursor)
	n.expectDecided(0, 3000)
}

func TestAChangeLogThatIsLostOrRottenCostsOnlyAScan(t *testing.T) {
	for how, spoil := range map[string]func(*node, string){
		"lost": func(n *node, file string) { must(t, n.disk.Remove(file)) },
		"cut":  func(n *node, file string) { n.writeFile(file, n.readFile(file)[:100]) },
		"in a block": func(n *node, file string) {
			n.flip(file, strings.Index(string(n.readFile(file)), decision(700).Slot), 0)
		},
	} {
		source, n := workingNode(t), newNode(t)
		cursor, _ := n.pull(source, "")
		source.decide(10, 1500)
		source.stop()
		spoil(source, source.largest(".changes"))
		source.open().expectEvidence(0, replica.Current)
		if n.pull(source, cursor); n.Group(0).Digest() != source.Group(0).Digest() {
			t.Errorf("%s: the copy differs from its source", how)
		}
	}
}

func TestACopyThatTakesLongerThanTheLogLastsEnds(t *testing.T) {
	heavy.Skip(t)
	source, n := newNode(t), newNode(t)
	held, sent := 10000, 0
	source.decide(0, held)
	for page := (replica.Changes{}); !page.End; {
		source.decide(held, held+150) // while a page of 256 is on its way
		if held += 150; held%600 == 100 {
			must(t, source.FlushTables())
		}
		page = n.pullPage(source, page.Next, false)
		if sent += len(page.Entries); sent > 2*held || held > 60000 {
			t.Fatalf("%d entries were sent of a group of %d, and the copy has not ended", sent, held)
		}
	}
	n.expectDecided(0, held)
}

// The widest sketches are as large as a page, so on a slow link each further pull lets the group write as much again.
func TestAllThatTheWidestSketchShowsComesInOnePage(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.decide(0, 10)
	cursor, _ := n.pull(source, "")
	source.decide(10, 310)
	source.decide(1000, 10_000) // so that the log is not searched as far back as those
	n.decide(1000, 10_000)
	page := n.pullPage(source, cursor, false)
	if len(page.Entries) == 0 { // it asks for the widest sketch
		page = n.pullPage(source, page.Next, false)
	}
	if len(page.Entries) != 300 {
		t.Fatalf("the page has %d of the 300 records that were missed", len(page.Entries))
	}
	n.expectDecided(0, 310)
}

func TestACopyThatStandsStillDoesNotKeepTheLogForEver(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.Shrink()
	source.decide(0, 20)
	stuck := n.pullPage(source, "", false).Next
	first := n.pullPage(source, stuck, false).Entries[0].Slot
	for round := uint64(1); n.pullPage(source, stuck, false).Entries[0].Slot == first; round++ {
		if round > 100 {
			t.Fatal("the log of a group of 21 records still reaches back 100 changes")
		}
		source.merge(0, replica.Entry{Slot: "~", Record: paxos.Record{Promised: paxos.Ballot{Round: round}}})
		source.AwaitCheckpoint()
	}
}

func TestASourceThatLagsSaysSoUntilItHasCaughtUpAndCanBeCopiedAllTheSame(t *testing.T) {
	slow, n := newNode(t), newNode(t)
	n.decide(0, 1000)
	slow.decide(1000, 1001)
	if !store.Lagging(n.pullPage(slow, "", true).Next) || store.Lagging(slow.pullPage(n, "", true).Next) {
		t.Error("the probes do not tell which of the two lags")
	}
	cursor, _ := n.pull(slow, "")
	n.expectDecided(0, 1001)
	slow.pull(n, "")
	if store.Lagging(n.pullPage(slow, cursor, true).Next) {
		t.Error("it has caught up, and is still said to lag")
	}
}

func TestWithoutACursorACopyStillCostsWhatWasMissed(t *testing.T) {
	t.Parallel()
	for name, missed := range map[string]int{"lately": 19_000, "longer ago than the log goes": 300} {
		t.Run(name, func(t *testing.T) {
			source, n := newNode(t), newNode(t)
			for from := 0; from < 20_000; from += 100 {
				if source.decide(from, from+100); from != missed {
					n.decide(from, from+100)
				}
			}
			n.decide(30_000, 30_100) // so it never holds the same as the source
			source.crash().open()
			n.crash().open()
			if _, sent := n.pull(source, ""); sent != 100 {
				t.Errorf("100 missed records took %d entries", sent)
			}
			n.expectDecided(0, 20_000)
		})
	}
}

func TestACursorStaysFreshThoughTwoReplicasNeverHoldTheSame(t *testing.T) {
	source, n := newNode(t), newNode(t)
	var cursor replica.Cursor
	for from := 0; from < 5000; from += 500 {
		source.decide(from, from+500)
		n.decide(from, from+495)
		n.decide(10_000+from, 10_005+from)
		cursor, _ = n.pull(source, cursor)
	}
	source.decide(5000, 5700) // more than a sketch tells
	if _, sent := n.pull(source, cursor); sent != 700 {
		t.Errorf("700 missed records took %d entries", sent)
	}
	n.expectDecided(0, 5700)
}

// The summary is compared with the source as it was. A record that has changed
// since is not among those that the caller lacks, and must be sent all the same.
func TestAScanThatRacesWithCommitsSkipsOnlyWhatTheCallerHolds(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.Shrink()
	promise := func(slot string, round uint64) replica.Entry {
		return replica.Entry{Slot: slot, Record: paxos.Record{Promised: paxos.Ballot{Round: round}}}
	}
	source.merge(0, promise("a", 1))
	source.decide(0, 20)
	n.decide(0, 20)
	page, err := source.Group(0).ChangesAround("", n.Group(0).Summary("", false), func() { source.merge(0, promise("a", 2)) })
	must(t, err)
	if !slices.Contains(page.Entries, promise("a", 2)) {
		t.Errorf("the scan passed a promise by: %v", page.Entries)
	}
}

func TestACopyThatRacesWithCommitsAndPruningMissesNothing(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.Shrink()
	written := make(chan error)
	go func() {
		var err error
		for i := 0; i < 300 && err == nil; i++ {
			err = source.tryDecide(299-i, 300-i) // behind the back of any scan
		}
		written <- err
	}()
	var cursor replica.Cursor
	for source.Group(0).Count() < 300 && len(source.Failed()) == 0 {
		before := int(source.Group(0).Count())
		cursor, _ = n.pull(source, cursor)
		n.expectDecided(300-before, 300)
	}
	must(t, <-written)
	n.pull(source, cursor)
	n.expectDecided(0, 300)
}

func TestPagesAreBounded(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.decide(0, 1000)
	if page := n.pullPage(source, "", false); len(page.Entries) != 256 || page.End {
		t.Errorf("a page of %d small entries", len(page.Entries))
	}
	cursor, _ := n.pull(source, "")
	for i := range 10 {
		source.merge(0, replica.Entry{Slot: decision(1000 + i).Slot, Record: paxos.Decision(paxos.Proposal{Value: strings.Repeat("v", 64<<10)})})
	}
	if page := n.pullPage(source, cursor, false); len(page.Entries) != 4 || page.End {
		t.Errorf("a page of %d large entries", len(page.Entries))
	}
}

// Each set of large records is more than a page holds, so the copy has to follow the log through the first set's changes.
func TestACopySendsARecordOnceHoweverOftenItWasWritten(t *testing.T) {
	const set, rounds = 5, 20
	source, n := newNode(t), newNode(t)
	source.decide(0, 10)
	cursor, _ := n.pull(source, "")
	vote := paxos.Record{Voted: paxos.Ballot{Round: 1}, Proposal: paxos.Proposal{Value: strings.Repeat("v", 64<<10)}}
	writeSet := func(first int) {
		vote.Promised.Round++
		for i := range set {
			source.merge(0, replica.Entry{Slot: decision(first + i).Slot, Record: vote})
		}
	}
	for round := range rounds {
		writeSet(1000)
		source.decide(10+round, 11+round)
	}
	writeSet(2000)
	if _, sent := n.pull(source, cursor); sent != 2*set+rounds {
		t.Errorf("%d missed records took %d entries", 2*set+rounds, sent)
	}
	if n.Group(0).Digest() != source.Group(0).Digest() {
		t.Error("the copy differs from its source")
	}
}

// records is the model of a group.
type records map[string]paxos.Record

// modelled is a node with what it must hold.
type modelled struct {
	*node
	holds   records
	cursors []replica.Cursor // all that it was ever given, by any node
}

func (m *modelled) note(entries []replica.Entry) {
	for _, e := range entries {
		m.holds[e.Slot] = m.holds[e.Slot].Merge(e.Record)
	}
}

// drawEntry draws from few slots and ballots, so that nodes often come to hold
// the same. Some of the proposals are ripe, and some stay unripe for a few seconds.
func drawEntry(t *rapid.T, now time.Time) replica.Entry {
	slot := rapid.SampledFrom([]string{"a", "a/", "ab", "b", "c", "d", "e", "f"}).Draw(t, "slot")
	ballot := paxos.Ballot{Round: rapid.Uint64Range(1, 5).Draw(t, "round")}
	proposal := paxos.Proposal{Value: slot, At: uint64(now.UnixMilli() + [...]int64{-60_000, -4000, 3000, 4000}[slot[0]%4])}
	kinds := []paxos.Record{{Promised: ballot}, {Promised: ballot, Voted: ballot, Proposal: proposal}, paxos.Decision(proposal)}
	return replica.Entry{Slot: slot, Record: kinds[rapid.IntRange(0, 2).Draw(t, "kind")]}
}

// Three nodes write, crash, roll back and copy from each other, with any cursor
// that they ever held. Whoever is told End must hold all that the source does.
func TestWhoeverReachesTheEndOfACopyHoldsEverything(t *testing.T) {
	heavy.Skip(t)
	counterDirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	rapid.Check(t, func(t *rapid.T) {
		type backup struct {
			disk *pebblefs.Mem
			modelled
		}
		var nodes [3]*modelled
		var backups [3][]backup
		for i := range nodes {
			nodes[i] = &modelled{newNodeIn(t, counterDirs[i]).open(), records{}, []replica.Cursor{"", "rubbish"}}
			nodes[i].Shrink()
		}
		pick, now := rapid.IntRange(0, len(nodes)-1), time.Now()
		entry := rapid.Custom(func(t *rapid.T) replica.Entry { return drawEntry(t, now) })
		write := func(t *rapid.T) {
			m := nodes[pick.Draw(t, "node")]
			entries := rapid.SliceOfNDistinct(entry, 1, 5, func(e replica.Entry) string { return e.Slot }).Draw(t, "entries")
			m.merge(0, entries...)
			m.note(entries)
		}
		flood := func(t *rapid.T) { // more than a narrow sketch tells, and sometimes than any
			m, from := nodes[pick.Draw(t, "node")], rapid.IntRange(0, 40).Draw(t, "from")
			var entries []replica.Entry
			for i := range rapid.SampledFrom([]int{3, 3, 10, 10, 10, 30, 30, 30, 40, 40, 40, 400}).Draw(t, "count") {
				entries = append(entries, decision(from+i))
			}
			m.merge(0, entries...)
			m.note(entries)
		}
		pull := func(t *rapid.T) {
			to, from := nodes[pick.Draw(t, "to")], nodes[pick.Draw(t, "from")]
			cursor := to.cursors[len(to.cursors)-1-rapid.IntRange(0, len(to.cursors)-1).Draw(t, "age")]
			if rapid.IntRange(0, 2).Draw(t, "ripe only") == 0 {
				var entries []replica.Entry
				cursor, entries = to.pullRipe(from.node, cursor)
				to.note(entries)
				to.cursors = append(to.cursors, cursor)
			}
			to.pullAndCheck(from, cursor, rapid.Bool().Draw(t, "probe"), rapid.SampledFrom([]int{1, 2, 3, 5, 10, enoughPages}).Draw(t, "pages"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write, "write again": write, "flood": flood, "pull": pull, "pull again": pull,
			"back up": func(t *rapid.T) {
				i := pick.Draw(t, "node")
				m := nodes[i]
				backups[i] = append(backups[i], backup{m.backup(), modelled{m.node, maps.Clone(m.holds), slices.Clone(m.cursors)}})
			},
			"restore": func(t *rapid.T) {
				i := pick.Draw(t, "node")
				if len(backups[i]) == 0 {
					t.Skip()
				}
				b := backups[i][rapid.IntRange(0, len(backups[i])-1).Draw(t, "backup")]
				nodes[i].swap(b.disk).open().Shrink()
				nodes[i].holds, nodes[i].cursors = maps.Clone(b.holds), slices.Clone(b.cursors)
			},
			"": func(t *rapid.T) {
				a, b := nodes[0], nodes[1]
				if same := a.Group(0).Digest() == b.Group(0).Digest(); same != maps.Equal(a.holds, b.holds) {
					t.Fatalf("digests equal: %v, but the records say otherwise", same)
				}
			},
		})
	})
}

// enoughPages copy any group of the model.
const enoughPages = 600

// pullAndCheck pulls some pages.
func (m *modelled) pullAndCheck(from *modelled, cursor replica.Cursor, probe bool, pages int) {
	var page replica.Changes
	for i := 0; i < pages && !page.End && (!probe || i == 0); i, cursor = i+1, page.Next {
		page = m.pullPage(from.node, cursor, probe)
		if probe && len(page.Entries) > 0 {
			m.t.Fatalf("a probe was sent entries")
		}
		m.note(page.Entries)
	}
	m.cursors = append(m.cursors, cursor)
	if !page.End {
		if pages == enoughPages && !probe {
			m.t.Fatalf("the copy does not end")
		}
		return
	}
	for slot, theirs := range from.holds {
		if ours := m.record(0, slot); ours.Merge(theirs) != ours {
			m.t.Fatalf("at the end of a copy, %s lacks what the source holds", slot)
		}
	}
}
