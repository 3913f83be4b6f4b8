package store_test

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestAScanShowsOneGroupsCommitsInOrder(t *testing.T) {
	n := newNode(t)
	record := decision(1).Record
	for _, slot := range []string{"b/2", "c", "b", "b/1", "a"} {
		n.merge(1, replica.Entry{Slot: slot, Record: record})
		n.merge(0, replica.Entry{Slot: slot + "/elsewhere", Record: record})
		n.merge(2, replica.Entry{Slot: slot + "/elsewhere", Record: record})
	}
	expect := func(prefix, after string, limit int, want ...string) {
		t.Helper()
		var got []string
		must(t, n.Group(1).Scan(prefix, after, func(e replica.Entry) bool {
			if e.Record != record {
				t.Errorf("%s has the record %v", e.Slot, e.Record)
			}
			got = append(got, e.Slot)
			return len(got) < limit
		}))
		if !slices.Equal(got, want) {
			t.Errorf("prefix %q after %q: got %q, want %q", prefix, after, got, want)
		}
	}
	for range 2 {
		expect("", "", 9, "a", "b", "b/1", "b/2", "c")
		expect("", "a", 2, "b", "b/1")
		expect("b", "", 9, "b", "b/1", "b/2")
		expect("b/", "b/1", 9, "b/2")
		expect("b", "c", 9)
		n.crash().open()
	}
}
