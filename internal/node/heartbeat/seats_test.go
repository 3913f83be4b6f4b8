package heartbeat

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func second(n int) time.Time { return time.Unix(int64(n), 0) }

func TestANodeCountsNoSilenceFromBeforeItJoinedAGroup(t *testing.T) {
	var s seats
	for i, holders := range [][3]uint32{{1, 2, 1}, {1, 1, 2}, {1, 1, 1}} {
		layout := &topology.Map{}
		for _, node := range holders {
			layout.Groups = append(layout.Groups, []topology.Seat{{Node: node}})
		}
		s.follow(layout, 1, second(i+1))
	}
	for group, want := range []int{1, 2, 3, 9} {
		if got := s.heldSince(uint32(group), second(9)); got != second(want) {
			t.Errorf("group %d counts from %d, want %d", group, got.Unix(), want)
		}
	}
}
