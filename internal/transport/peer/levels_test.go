package peer_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

func TestALinkEndsWhenTheMapRisesBeyondWhatANodeReadsAndThatNodeIsTold(t *testing.T) {
	t.Parallel()
	var b book
	var level atomic.Int64
	var told atomic.Pointer[error]
	level.Store(6)
	one := start(t, &b, 1, func(c *peer.Config) {
		c.Levels = peer.Levels{Reads: 7, Present: func() int { return int(level.Load()) }}
	})
	two := start(t, &b, 2, func(c *peer.Config) {
		c.Levels = peer.Levels{Reads: 6, Present: func() int { return 6 }, Outdated: func(err error) { told.Store(&err) }}
	})
	one.Keep([]uint32{2})
	two.Keep([]uint32{1})
	one.sees(t, 2, true)
	level.Store(7)
	one.sees(t, 2, false)
	eventually(t, "the newer node says why", func() bool { return one.logged("cannot read the cluster's map") > 0 })
	eventually(t, "the older node is told", func() bool { return told.Load() != nil && strings.Contains((*told.Load()).Error(), "upgrade verdict") })
}

func TestANodeThatNamesNoLevelIsRefusedOnceTheMapHasFormat6(t *testing.T) {
	t.Parallel()
	var b book
	one := start(t, &b, 1, func(c *peer.Config) { c.Levels = peer.Levels{Reads: 6, Present: func() int { return 6 }} })
	start(t, &b, 2).Keep([]uint32{1})
	eventually(t, "it is refused", func() bool { return one.logged("cannot read the cluster's map") > 0 })
	if one.Connected(2) {
		t.Error("it has a link")
	}
}

func TestABulkLaneThatMakesNoProgressStallsThoughTheNodeIsUp(t *testing.T) {
	t.Parallel()
	one, two := neighbours(t, new(book))
	one.tell(2, peer.Bulk, "first")
	two.expect(t, message{1, peer.Bulk, "first"})
	two.stall[peer.Bulk].Lock()
	eventually(t, "it stalls", func() bool { one.tell(2, peer.Bulk, "more"); return one.BulkStalls(2) })
	two.stall[peer.Bulk].Unlock()
	eventually(t, "it goes on", func() bool { return !one.BulkStalls(2) })
}
