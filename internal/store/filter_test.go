package store_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/store"
)

// knowsNewSlots reports whether group 0 can tell from memory that a slot is new.
func (n *node) knowsNewSlots() bool {
	_, known := n.Group(0).Recall("never written")
	return known
}

func TestAfterEachCrashTheFilterIsBackWithoutAScrubAndHidesNoRecord(t *testing.T) {
	n, random, held := newNode(t), rand.New(rand.NewPCG(1, 1)), map[string]paxos.Record{}
	for run := range 60 {
		n.Shrink()
		for range random.IntN(30) {
			e := decision(random.IntN(200))
			if random.IntN(2) == 0 {
				e.Record, _ = paxos.Record{}.Prepare(paxos.Ballot{Round: uint64(run + 1)})
			}
			n.merge(0, e)
			held[e.Slot] = held[e.Slot].Merge(e.Record)
			if random.IntN(100) == 0 {
				must(t, n.Group(0).Discard())
				clear(held)
			}
		}
		if n.crash().open(); run%3 == 0 {
			continue // this run never fills its filter, and must store whole slot lists all the same
		}
		if must(t, n.FillFilter(t.Context())); !n.knowsNewSlots() {
			t.Fatalf("in run %d a new slot needs the disk", run)
		}
		for slot, want := range held {
			if got := n.record(0, slot); got != want {
				t.Fatalf("in run %d %s holds %+v, want %+v", run, slot, got, want)
			}
		}
	}
}

func TestRollsWithOneMissingAreNotTrustedAndTheScrubFillsTheFilter(t *testing.T) {
	for _, lost := range []int{0, 1, 2} {
		n := newNode(t)
		n.Shrink()
		for from := 0; from < 40; from += 10 {
			n.decide(from, from+10)
		}
		must(t, n.Group(0).LoseSlotList(lost))
		must(t, n.crash().open().FillFilter(t.Context()))
		if n.knowsNewSlots() {
			t.Errorf("the filter is trusted without slot list %d", lost)
		}
		n.expectDecided(0, 40)
		if must(t, n.Scrub(t.Context(), 0)); !n.knowsNewSlots() {
			t.Error("a new slot needs the disk even after a scrub")
		}
		n.expectDecided(0, 40)
	}
}

func TestAScrubFindsOutAFilterThatLacksASlot(t *testing.T) {
	n := newNode(t)
	n.decide(0, 10)
	n.ForgetFilter()
	if err := n.Scrub(t.Context(), 0); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("the scrub says %v", err)
	}
}
