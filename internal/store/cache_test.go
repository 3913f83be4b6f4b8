package store_test

import "testing"

// With one place for each slot, about a fifth of these were missed.
func TestABacklogOfWritesIsRecalledWithoutTheDisk(t *testing.T) {
	const groups, backlog = 200, 50
	n := newNode(t)
	missed := 0
	for group := range uint32(groups) {
		n.Group(group)
	}
	for group := range uint32(groups / 10) {
		for i := range backlog {
			n.merge(group, decision(int(group)*backlog+i))
		}
		for i := range backlog {
			e := decision(int(group)*backlog + i)
			if record, ok := n.Group(group).Recall(e.Slot); !ok {
				missed++
			} else if record != e.Record {
				t.Fatalf("%s is recalled as %+v", e.Slot, record)
			}
		}
	}
	if missed > groups/10*backlog/20 {
		t.Errorf("%d of %d writes were forgotten", missed, groups/10*backlog)
	}
}
