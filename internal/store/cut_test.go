package store_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/verdict-project/verdict/internal/store"
)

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

func TestAfterACutAStoreIsAsIfItHadNeverHeldTheRange(t *testing.T) {
	from, to := decision(100).Slot, decision(200).Slot
	n, _ := withMixedRecords(t, func(string) bool { return true })
	twin, held := withMixedRecords(t, func(slot string) bool { return slot < from || slot >= to })
	r, err := n.SumRange(t.Context(), from, to, 0)
	must(t, err)
	defer r.Close()
	for _, n := range []*node{n, twin} { // writes outside the range do not matter
		n.merge(0, decision(1000))
	}
	maps.Copy(held[0], records{decision(1000).Slot: decision(1000).Record})
	if must(t, r.Cut()); r.Records != 100 {
		t.Errorf("the range has %d records", r.Records)
	}
	if err := r.Cut(); !errors.Is(err, store.ErrRangeChanged) {
		t.Errorf("a second cut returns %v", err)
	}
	for range 2 {
		for group := range uint32(2) {
			n.expectHolds(group, held[group])
			if n.Group(group).SummaryOfAll() != twin.Group(group).SummaryOfAll() {
				t.Errorf("the sums of group %d differ from those of a store that never held the range", group)
			}
		}
		must(t, n.Scrub(t.Context(), 0))
		n.crash().open()
	}
}

func TestARangeThatHasChangedSinceItWasSummedIsNotCut(t *testing.T) {
	for name, change := range map[string]func(*node){
		"a vote":      func(n *node) { n.merge(0, voteFor(20, 1)) },
		"a new group": func(n *node) { n.merge(7, decision(20)) },
		"a discard":   func(n *node) { must(t, n.Group(1).Discard()) },
	} {
		n := newNode(t)
		n.decide(0, 10)
		n.merge(1, decision(10))
		r, err := n.SumRange(t.Context(), "orders/", "", 0)
		must(t, err)
		if change(n); !errors.Is(r.Cut(), store.ErrRangeChanged) {
			t.Errorf("%s goes unnoticed", name)
		}
		r.Close()
		must(t, n.Scrub(t.Context(), 0))
		n.crash().open().expectDecided(0, 10)
	}
}
