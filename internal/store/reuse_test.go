package store_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// A checkpoint gives the memory of earlier writes to later ones.
func TestWhatAReaderHoldsOutlastsCheckpoints(t *testing.T) {
	const count = 300
	for name, read := range map[string]func(n *node, meanwhile func()) []replica.Entry{
		"look-ups": func(n *node, meanwhile func()) (got []replica.Entry) {
			defer meanwhile()
			for i := range count {
				got = append(got, replica.Entry{Slot: decision(i + 1).Slot, Record: n.record(0, decision(i+1).Slot)})
			}
			return got
		},
		"a scan": func(n *node, meanwhile func()) (got []replica.Entry) {
			must(n.t, n.Group(0).Scan("", decision(0).Slot, func(e replica.Entry) bool {
				if got = append(got, e); len(got) == 1 {
					meanwhile()
				}
				return true
			}))
			return got
		},
		"the change log": func(n *node, meanwhile func()) (got []replica.Entry) {
			slots := n.Group(0).ChangedSlots()
			meanwhile()
			for _, slot := range slots[1:] {
				got = append(got, replica.Entry{Slot: slot, Record: n.record(0, slot)})
			}
			return got
		},
	} {
		for size, valueBytes := range map[string]int{"small": 10, "large": 1000} {
			t.Run(name+"/"+size, func(t *testing.T) {
				n, written := newNode(t), []replica.Entry(nil)
				write := func(count int) {
					for range count {
						e := decision(len(written))
						e.Record.Proposal.Value += strings.Repeat("v", valueBytes)
						written = append(written, e)
					}
					n.merge(0, written[len(written)-count:]...)
				}
				write(1 + count)
				got := read(n, func() {
					for range 3 {
						must(t, n.FlushTables())
						write(count)
					}
				})
				if !slices.Equal(got, written[1:1+count]) {
					t.Errorf("the reader's %d records are not those that were written; the last is %.200v", len(got), got[len(got)-1])
				}
			})
		}
	}
}
