package feed

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/sleep"
)

// A watcher "from now" begins with the hub's newest bookmarks. Where those are of less than a majority of a group, all of
// that group's old decisions may be given. But a watcher that waits for a cursor misses what the other groups decide
// meanwhile. So only a node that hears a majority of no group refuses.

// minorityPause lets a client find a better node than one that hears only a minority of the nodes. It outlasts three of
// the Go client's hedges, and ends before a first page is given up.
const minorityPause = 1400 * time.Millisecond

// present is what a hub knows of now.
type present struct {
	point
	stopped []uint32 // the groups that have not reached that point, in order
	// It hears less than a majority of the nodes, and if isolated also of each group.
	minority, isolated bool
}

func (h *hub) presentAt(latest *point) present {
	layout, rank := h.cluster.Map(), h.ranks()
	now := present{point: *latest, minority: len(rank) < paxos.Majority(len(layout.Nodes)), isolated: true}
	for group := 0; group < len(layout.Groups) && now.isolated; group++ {
		now.isolated = len(h.answering(uint32(group), rank)) < paxos.Majority(len(layout.Groups[group]))
	}
	return now
}

// begin gives a watcher from now its first cursor, or else sends it to another node. It returns false if the watch has ended.
func (w *watcher) begin(ctx context.Context, now present) bool {
	if now.isolated {
		return w.yield(Update{Waiting: "this node reaches a majority of no group, so it cannot begin a feed from now", CutOff: true})
	} else if now.minority && !sleep.For(ctx, minorityPause-time.Since(w.began)) {
		return false
	}
	w.fromNow, w.cursor = false, newCursor(w.cluster.Map(), now.bookmarks)
	return w.tell()
}
