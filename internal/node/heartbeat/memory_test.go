package heartbeat

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func second(n int) time.Time { return time.Unix(int64(n), 0) }

func TestANumberIsSilentFromTheLastBeatThatHadIt(t *testing.T) {
	m := memory{since: second(1), room: maxBytes}
	m.note("a", stream.Numbers{{First: 1, Last: 3}}, second(2))
	for i := range 10 * maxBeats {
		m.note("a", stream.Numbers{}.With(1).With(3).With(4), second(3+i))
	}
	for number, want := range map[uint64]int{1: 2 + 10*maxBeats, 2: 2, 4: 2 + 10*maxBeats, 5: 1} {
		if at, heard := m.lastHeard("a", number); at != second(want) || heard != (want > 1) {
			t.Errorf("%d was last heard at %d, want %d", number, at.Unix(), want)
		}
	}
}

func TestAHeartbeatThatIsForgottenDoesNotSeemSilentForLonger(t *testing.T) {
	m := memory{since: second(0), room: 10_000}
	for i := 1; i <= 1000; i++ {
		m.note(fmt.Sprint(i), stream.Numbers{}.With(1), second(i))
		m.note("busy", stream.Numbers{}.With(uint64(i)), second(i))
		if at, _ := m.lastHeard(fmt.Sprint(i/2+1), 1); at.Before(second(i/2+1)) || m.bytes > m.room+maxBeats*300 {
			t.Fatalf("after %d beats, one counts from %d, and %d bytes are held", i, at.Unix(), m.bytes)
		}
	}
}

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
