package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func marking(g *store.Group, stage seal.Stage, span seal.Span) store.Update {
	return store.Update{Group: g, Batch: replica.Batch{Markers: g.Markers().With(seal.Marker{Span: span, Stage: stage})}}
}

func (n *node) mark(stage seal.Stage, span seal.Span, groups ...uint32) {
	for _, group := range groups {
		must(n.t, n.Commit([]store.Update{marking(n.Group(group), stage, span)}))
	}
}

// awaitErasure is for a test with a fake clock.
func (n *node) awaitErasure() {
	n.t.Helper()
	for began := time.Now(); n.Erasing(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			n.t.Fatalf("the store is still erasing; a checkpoint says: %v", n.Checkpoint())
		}
	}
}

func (n *node) expectInNoFile(texts ...string) {
	n.t.Helper()
	synctest.Wait()
	for _, path := range n.files(dataDir) {
		content := n.readFile(path)
		for _, text := range texts {
			if bytes.Contains(content, []byte(text)) {
				n.t.Fatalf("%s still holds %q", path, text)
			}
		}
	}
}

// withMixedRecords gives two groups decisions, votes that decisions hide, votes and conflicts, in tables and in the log.
func withMixedRecords(t *testing.T, keep func(slot string) bool) (*node, [2]records) {
	n, held := newNode(t), [2]records{{}, {}}
	for round := range 3 {
		for i := range 300 {
			e, group := voteFor(i, 1), uint32(i%2)
			if round > 0 {
				e = decision(i)
			}
			if round == 2 {
				e.Record.Proposal.Value = "rival"
			}
			if keep(e.Slot) && [...]bool{true, i%3 > 0, i%25 == 0}[round] {
				n.merge(group, e)
				held[group][e.Slot] = held[group][e.Slot].Merge(e.Record)
			}
		}
		if round == 0 {
			must(t, n.FlushTables())
		}
	}
	return n, held
}

// few and most are spans of those records. A cut reads the records of the first, and those outside the second.
var few, most = seal.Prefix("orders/0001"), seal.Before("orders/", "orders/00028")

func TestAfterARetirementAStoreIsAsIfItHadNeverHeldTheSpan(t *testing.T) {
	for _, span := range []seal.Span{few, most, seal.Prefix(""), seal.Slot(decision(151).Slot)} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := withMixedRecords(t, func(string) bool { return true })
			twin, held := withMixedRecords(t, func(slot string) bool { return !span.Contains(slot) })
			n.mark(seal.Retired, span, 0, 1)
			if got := n.record(1, decision(151).Slot); got.Decided {
				t.Errorf("%s: a retired slot is read before it is erased", span)
			}
			n.awaitErasure()
			if n.expectInNoFile("value151", "key151"); span.Kind != seal.KindSlot {
				n.expectInNoFile(decision(150).Slot, decision(151).Slot, decision(153).Slot)
			}
			twin.mark(seal.Retired, span, 0, 1)
			twin.awaitErasure()
			for range 2 {
				for group := range uint32(2) {
					n.expectHolds(group, held[group])
					if n.Group(group).SummaryOfAll() != twin.Group(group).SummaryOfAll() {
						t.Errorf("%s: the sums of group %d differ from those of a store that never held the span", span, group)
					}
				}
				must(t, n.Scrub(t.Context(), 0))
				n.crash().open()
			}
		})
	}
}

func TestAnErasureGoesOnAfterALossOfPowerAtAnyWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, held := withMixedRecords(t, func(string) bool { return true })
		var cutting atomic.Bool
		disks := make(chan *pebblefs.Mem, 1000)
		disk := n.crash().disk
		n.inject(func(op errorfs.Op) error {
			if cutting.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				disks <- disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: len(disks) % 3 * 50, RNG: rand.New(rand.NewPCG(uint64(len(disks)), 0))})
			}
			return nil
		}).open()
		n.mark(seal.Retired, few, 0, 1)
		cutting.Store(true)
		n.awaitErasure()
		if cutting.Store(false); len(disks) < 40 {
			t.Fatalf("the erasure took only %d writes", len(disks))
		}
		for len(disks) > 0 {
			n.opts.CounterDir = t.TempDir() // which would know the disk for an old copy
			n.swap(<-disks).open().awaitErasure()
			for group := range uint32(2) {
				maps.DeleteFunc(held[group], func(slot string, _ paxos.Record) bool { return few.Contains(slot) })
				n.expectHolds(group, held[group])
			}
			n.expectInNoFile("value151", decision(151).Slot)
			must(t, n.Scrub(t.Context(), 0))
		}
	})
}

// Watermarks move in each group by itself. Writes, scrubs, discards and crashes fall into every step of the erasures.
func TestUnderRetentionAStoreHoldsWhatIsNotRetiredAndStopsGrowing(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const days, day = 60, 24 * time.Hour
		n, random, held := newNode(t), rand.New(rand.NewPCG(2, 2)), [2]records{{}, {}}
		first := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		write := func(group uint32, today time.Time, count int) {
			var entries []replica.Entry
			for _, i := range random.Perm(500)[:count] {
				e := [...]replica.Entry{decision(i), voteFor(i, 1+random.Uint64N(9))}[random.IntN(2)]
				if e.Slot = fmt.Sprint("batch/", today.Format(time.DateOnly), "/", i); i == 0 {
					e.Slot = "batch/" + today.Format(time.DateOnly) + "0 is no date"
				}
				entries, held[group][e.Slot] = append(entries, e), held[group][e.Slot].Merge(e.Record)
			}
			n.merge(group, entries...)
		}
		var sizes []int64
		for today := first; today.Before(first.Add(days * day)); today = today.Add(day) {
			for group := range uint32(2) {
				write(group, today, 300)
				span := seal.Dated("batch/", uint64(today.Add(-day*time.Duration(random.IntN(3))).UnixMilli()))
				if group == 1 {
					span = seal.Before("batch/", "batch/"+today.Truncate(4*day).Format(time.DateOnly))
				}
				n.mark(seal.Retired, span, group)
				maps.DeleteFunc(held[group], func(slot string, _ paxos.Record) bool { return span.Contains(slot) })
			}
			time.Sleep(time.Second - time.Millisecond) // the erasure is about to begin
			for range random.IntN(20) {
				time.Sleep(700 * time.Microsecond)
				write(0, today, 5)
				write(1, today, 5)
			}
			if group := random.Uint32N(12); group < 2 {
				must(t, n.Group(group).Discard())
				clear(held[group])
			}
			if random.IntN(2) == 0 {
				n.crash().open()
			}
			must(t, n.Scrub(t.Context(), 0))
			n.awaitErasure()
			for group := range uint32(2) {
				n.expectHolds(group, held[group])
			}
			must(t, n.Scrub(t.Context(), 0))
			time.Sleep(time.Minute)
			sizes = append(sizes, n.TableBytes())
		}
		if early, late := slices.Max(sizes[:days/4]), slices.Max(sizes[days/2:]); late > early*3/2 {
			t.Errorf("the tables keep growing: %v", sizes)
		}
		n.expectInNoFile("2027-01-20/", "2027-02-20/")
	})
}

func TestAScrubThatRetirementsOvertakeStillFindsAWrongDigest(t *testing.T) {
	for _, wrong := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n, ended := newNode(t), make(chan error, 1)
			n.Shrink()
			n.voteBulky(0, 1000)
			if wrong { // it claims to replace nothing
				n.decide(500, 501)
			}
			go func() { ended <- n.Scrub(t.Context(), slowPace) }()
			time.Sleep(4 * time.Minute) // by which it is half way through the group
			n.mark(seal.Retired, few, 0)
			n.mark(seal.Retired, seal.Prefix("orders/0009"), 0)
			if n.awaitErasure(); len(ended) > 0 {
				t.Fatal("the scrub ended too early")
			}
			if err := <-ended; errors.Is(err, store.ErrDamaged) != wrong {
				t.Errorf("wrong: %v; the scrub returns %v", wrong, err)
			}
		})
	}
}

func TestReplicasThatHaveDeletedDifferentSpansKeepTheirCursorsAndNeitherLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, n := newNode(t), newNode(t)
		source.decide(0, 3000)
		cursor, _ := n.pull(source, "")
		source.decide(3000, 3020)
		source.mark(seal.Retired, seal.Before("orders/", decision(3010).Slot), 0)
		source.awaitErasure()
		source.crash().open()
		page := n.pullPage(source, cursor, false)
		if store.Scanning(page.Next) || store.Lagging(page.Next) || !page.End || len(page.Entries) != 10 {
			t.Errorf("the page has %d entries; end: %v, lagging: %v", len(page.Entries), page.End, store.Lagging(page.Next))
		}
	})
}

func TestAShipmentCarriesMarkersAndBringsNoRetiredRecordBack(t *testing.T) {
	for _, overtakes := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			source, n := newNode(t), newNode(t)
			source.decide(0, 400)
			source.mark(seal.Retired, seal.Prefix("orders/0003"), 0)
			if !overtakes {
				n.mark(seal.Retired, few, 0)
				n.awaitErasure()
			}
			table := n.Group(0).NewTable(0, "", func() {})
			must(t, addPiece(table, source.piece("")))
			n.mark(seal.Retired, few, 0) // which must not spoil the table
			time.Sleep(time.Minute)
			if err := table.Ingest(); err != nil || table.Retired.Stage(decision(300).Slot) != seal.Retired {
				t.Errorf("a table with the markers %v gives %v", table.Retired.List(), err)
			}
			if got := n.record(0, decision(151).Slot); got.Decided {
				t.Errorf("a retired slot reads as %+v", got)
			}
			table.Close()
			n.awaitErasure()
			if n.expectInNoFile("value151", "value351"); n.Group(0).Count() != 200 {
				t.Errorf("it holds %d records", n.Group(0).Count())
			}
			must(t, n.Scrub(t.Context(), 0))
		})
	}
}

func TestAPurgeErasesWhatADiscardedGroupHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		n.decide(0, 150)
		n.merge(1, decision(151))
		n.mark(seal.Sealed, few, 1)
		must(t, errors.Join(n.FlushTables(), n.Group(1).Discard(), n.Purge(few)))
		n.crash().open().awaitErasure()
		n.expectInNoFile("value151", decision(151).Slot)
		n.expectDecided(0, 150) // only its own marker deletes a group's records
		if markers := n.Group(1).Markers(); markers != nil {
			t.Errorf("%v has outlasted its records", markers.List())
		}
	})
}

func TestAThousandSealsAreStoredOnceAndACommitWritesOnlyTheNewOne(t *testing.T) {
	n := newNode(t)
	var sealed *seal.Markers
	for i := range 1000 {
		sealed = sealed.With(seal.Marker{Span: seal.Prefix(fmt.Sprintf("day %d/", i)), Stage: seal.Sealed})
	}
	for group := range uint32(20) {
		must(t, n.Commit([]store.Update{{Group: n.Group(group), Batch: replica.Batch{Markers: sealed}}}))
	}
	must(t, n.FlushTables())
	n.mark(seal.Closed, few, 3)
	n.crash().open()
	if got := n.Group(3).Markers(); got.Len() != 1001 || got.StageOf(few) != seal.Closed || n.Group(4).Markers().Digest() != sealed.Digest() {
		t.Errorf("after a crash, two groups have %d and %d markers", got.Len(), n.Group(4).Markers().Len())
	}
	copies := func(file string) int { return strings.Count(string(n.readFile(n.largest(file))), "day 7/") }
	if stored, logged := copies("MANIFEST"), copies("a.log")+copies("b.log"); stored != 1 || logged != 20 {
		t.Errorf("one marker is in the manifest %d times, and in the logs %d times", stored, logged)
	}
}

func TestAVoteThatASealHasOutrankedLeavesTheUndecidedSlots(t *testing.T) {
	n := newNode(t)
	finishing := replica.Entry{Slot: decision(101).Slot, Record: paxos.Record{Promised: paxos.Ballot{Round: paxos.SealRound + 1, Boot: 1}}}
	n.merge(0, voteFor(100, 1), finishing, voteFor(200, 1))
	n.mark(seal.Sealed, few, 0)
	for _, want := range []int{3, 2, 2} {
		got := 0
		if must(t, n.Group(0).ScanUndecided("", func(replica.Entry) bool { got++; return true })); got != want {
			t.Errorf("%d slots are undecided, and should be %d", got, want)
		}
	}
}

func TestACutOfMostRecordsFollowsWritesOnBothSidesOfItAndGivesWayToADiscard(t *testing.T) {
	for _, discard := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n, ended, want := newNode(t), make(chan error, 1), uint64(1000)
			n.decide(0, 3000)
			must(t, n.FlushTables())
			if n.mark(seal.Retired, seal.Before("orders/", decision(2000).Slot), 0); !discard {
				n.SetPieceBytes(500) // so that the cut takes several snapshots
			}
			go func() { ended <- n.CutGroups() }()
			for step := 0; len(ended) == 0; step++ {
				if time.Sleep(300 * time.Microsecond); discard && step == 0 {
					must(t, n.Group(0).Discard())
					want = 0
				}
				for _, e := range []replica.Entry{decision(2000), decision(2999)} {
					e.Slot, want = fmt.Sprint(e.Slot, "/", step), want+1
					n.merge(0, e)
				}
			}
			must(t, errors.Join(<-ended, n.Scrub(t.Context(), 0)))
			if got := n.Group(0).Count(); got != want {
				t.Errorf("discard: %v; it counts %d records of %d", discard, got, want)
			}
		})
	}
}

func TestACutThatOnlyTheCommitOfATableHasStoredIsNotMadeTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, n := newNode(t), newNode(t)
		source.decide(1000, 1100)
		n.decide(0, 400)
		n.mark(seal.Retired, few, 0)
		must(t, n.CutGroups())
		n.ship(source, "")
		n.crash().open().awaitErasure()
		if must(t, n.Scrub(t.Context(), 0)); n.Group(0).Count() != 400 {
			t.Errorf("it counts %d records", n.Group(0).Count())
		}
	})
}

func TestAGroupThatIsDiscardedAfterARetirementLeavesNoneOfItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		n.decide(1000, 1150)
		n.merge(1, decision(151))
		must(t, n.FlushTables())
		n.mark(seal.Retired, few, 0) // group 1 has been handed over, and hears nothing
		n.awaitErasure()
		must(t, n.Group(1).Discard())
		n.awaitErasure()
		n.expectInNoFile("value151", decision(151).Slot)
		n.expectDecided(1000, 1150)
	})
}
