package heartbeat

import (
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/silence"
)

func TestANodeCountsNoSilenceFromBeforeItJoinedAGroup(t *testing.T) {
	var s seats
	for i, holders := range [][3]uint32{{1, 2, 1}, {1, 1, 2}, {1, 1, 1}} {
		layout := &topology.Map{}
		for _, node := range holders {
			layout.Groups = append(layout.Groups, []topology.Seat{{Node: node}})
		}
		s.follow(layout, 1, silence.Time(i+1))
	}
	for group, want := range []int{1, 2, 3, 9} {
		if got := s.heldSince(uint32(group), silence.Time(9)); got != silence.Time(want) {
			t.Errorf("group %d counts from %d, want %d", group, got, want)
		}
	}
}
