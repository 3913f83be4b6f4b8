package node_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/feed"
)

// page connects for as long as it takes to be given more than some decisions, or all. It adds them to given.
func (w *consumer) page(at, decisions int, given map[string]int) {
	w.c.t.Helper()
	w.complete = time.Time{}
	w.connect(at).until(func() bool { return len(w.given) > decisions || !w.complete.IsZero() }).stop()
	maps.Copy(given, w.given)
}

func TestAFeedGetsPastABacklogOverShortConnectionsToEachNodeInTurn(t *testing.T) {
	heavy.Skip(t)
	for _, groups := range []int{1, 12} {
		t.Run(fmt.Sprint(groups), func(t *testing.T) {
			c := startCluster(t, 3, groups)
			w := c.watch(0, feed.Query{}).knowsEveryNode().catchUp()
			w.stop()
			decideLarge := func(prefix string) {
				for i := range 120 {
					slot := fmt.Sprint(prefix, i)
					value := slot + strings.Repeat(".", 32<<10)
					c.expect(0, propose(slot, "k", value), node.Won, value)
				}
			}
			decideLarge("m")
			given, turn := map[string]int{}, 0
			for w.page(0, 20, given); w.complete.IsZero(); w.page(turn%3, 20, given) {
				if turn++; turn == 3 {
					decideLarge("a") // among the slots that it has passed
				} else if turn == 100 {
					t.Fatalf("100 pages have given %d decisions of 240", len(given))
				}
			}
			w.given = given
			w.has("m", 120).has("a", 120)
		})
	}
}

func TestAStoppedGroupHoldsBackNoOtherInAFeed(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 7, 14)
	layout := c.members[0].Map()
	c.decide(0, "old", 100)
	resumed := c.watch(0, feed.Query{}).knowsEveryNode().catchUp()
	resumed.stop()
	c.decide(0, "missed", 100)
	var down []int
	for _, seat := range layout.Groups[0][:3] {
		down = append(down, int(seat.Node-1))
	}
	up := slices.DeleteFunc(c.all(), func(i int) bool { return slices.Contains(down, i) })
	ofSoundGroups := func(prefix string) (slots []string) {
		for i := range 100 {
			slot := fmt.Sprint(prefix, i)
			seats := slices.Clone(layout.Groups[layout.GroupOf(slot)])
			if len(slices.DeleteFunc(seats, func(s topology.Seat) bool { return slices.Contains(down, int(s.Node-1)) })) >= 3 {
				slots = append(slots, slot)
			}
		}
		return slots
	}
	c.stop(down...)
	for _, slot := range ofSoundGroups("new") {
		c.expect(up[0], propose(slot, "k", slot), node.Won, slot)
	}
	owed := slices.Concat(ofSoundGroups("missed"), ofSoundGroups("new"))
	if len(owed) == 0 {
		t.Fatal("every group has stopped")
	}
	both := []*consumer{resumed.connect(up[0]), c.watch(up[1], feed.Query{})}
	for _, w := range both {
		w.until(func() bool { return !slices.ContainsFunc(owed, func(slot string) bool { return w.given[slot] == 0 }) })
		for turn := 0; len(w.given) > 0; turn++ { // its cursor must come to stand for them too
			if turn == 20 {
				t.Fatalf("each connection repeats %d decisions", len(w.given))
			}
			began := time.Now()
			w.waiting = ""
			w.connect(up[turn%len(up)]).until(func() bool { return w.waiting != "" && time.Since(began) > time.Second })
		}
		if w.stop(); !w.complete.IsZero() {
			t.Error("the feed is complete without a group")
		}
	}
	c.start(down...)
	both[0].connect(up[2]).catchUp()
	both[1].connect(up[3]).catchUp()
	for i := range 100 {
		if slot := fmt.Sprint("missed", i); !slices.Contains(owed, slot) && (both[0].given[slot] == 0 || both[1].given[slot] == 0) {
			t.Fatalf("the feed has skipped %s, whose group had stopped", slot)
		}
	}
}

func TestShortConnectionsTogetherBecomeCompleteThoughNoneReadsEveryGroup(t *testing.T) {
	c := startCluster(t, 3, 12)
	w := c.watch(0, feed.Query{}).knowsEveryNode().catchUp()
	w.stop()
	c.decide(0, "old", 100)
	w.Began, w.complete = time.Now(), time.Time{}
	given := map[string]int{}
	for turn := 0; w.complete.IsZero(); turn++ {
		if turn == 40 {
			t.Fatalf("40 pages have given %d decisions, and none is complete", len(given))
		}
		before := w.Cursor
		w.connect(turn % 3).until(func() bool { return w.Cursor != before }).stop()
		maps.Copy(given, w.given)
	}
	w.given = given
	if w.has("old", 100); w.complete.Before(w.Began.Truncate(time.Millisecond)) {
		t.Errorf("it began at %v, and is complete up to %v", w.Began, w.complete)
	}
}

func TestACursorFromAClockThatWasAheadDoesNotPassForComplete(t *testing.T) {
	c := startCluster(t, 3, 12)
	w := c.watch(0, feed.Query{}).knowsEveryNode().catchUp()
	w.stop()
	c.decide(0, "old", 100)
	w.Began, w.complete = time.Now(), time.Time{}
	for turn := 0; w.complete.IsZero(); turn++ {
		before := w.Cursor
		w.connect(turn % 3).until(func() bool { return w.Cursor != before }).stop()
	}
	c.decide(0, "missed", 100)
	// The next node's clock is an hour behind those that wrote the cursor.
	w.Began, w.Afresh, w.complete = time.Now().Add(-time.Hour), true, time.Time{}
	w.connect(0).until(func() bool { return !w.complete.IsZero() }).has("missed", 100)
}
