package store_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestADiscardedGroupIsEmptyKnowsItAndCanBeFilledAgain(t *testing.T) {
	source, n, follower := newNode(t), newNode(t), newNode(t)
	source.decide(0, 2010)
	n.join(0)
	n.decide(0, 2000)
	n.decide(2000, 2010)
	n.merge(1, decision(1))
	cursor, _ := follower.pull(n, "")

	must(t, n.Group(0).Discard())
	for range 2 {
		header, _ := n.Group(0).Saved()
		if n.Group(0).Count() != 0 || n.record(0, decision(2009).Slot) != (paxos.Record{}) || header.Standing != replica.Behind {
			t.Fatalf("it holds %d records, and is %v", n.Group(0).Count(), header.Standing)
		}
		if n.record(1, decision(1).Slot) != decision(1).Record {
			t.Fatal("another group has lost its record")
		}
		must(t, n.Scrub(t.Context(), 0))
		n.crash().open()
	}

	n.pull(source, "")
	n.decide(2010, 2020)
	n.crash().open().expectDecided(0, 2020)
	if _, sent := follower.pull(n, cursor); sent != 10 {
		t.Errorf("10 missed records took %d entries", sent)
	}
}

func TestAStoreMayBeClosedAtAnyMomentOfTheCompactionAfterADiscard(t *testing.T) {
	n := newNode(t)
	for pause := range 100 {
		n.decide(0, 10)
		must(t, n.FlushTables())
		must(t, n.Group(0).Discard())
		must(t, n.FlushTables())
		time.Sleep(time.Duration(pause) * time.Microsecond)
		n.stop()
		n.open()
	}
}

func TestADiscardGivesTheSpaceBackWithNoFurtherWrites(t *testing.T) {
	n := newNode(t)
	n.decide(0, 5000)
	must(t, n.FlushTables())
	before := n.TableBytes()
	must(t, n.Group(0).Discard())
	for end := time.Now().Add(time.Minute); n.TableBytes() > before/4; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the tables still have %d of %d bytes", n.TableBytes(), before)
		}
	}
}
