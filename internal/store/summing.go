package store

import (
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// settle brings the sums up to the head, and returns them. The caller holds g.mu.
func (g *Group) settle() *sums.Sums {
	g.settleOlder()
	g.young.SumAll(g.sums, &g.store.clocks, g.summed)
	return g.sums
}

// settleOlder brings the sums to the point at which a checkpoint began, and remembers them for it. It must come before
// the sums take in anything later.
func (g *Group) settleOlder() {
	if g.frozen != nil && g.frozen.sums == nil {
		g.older.SumAll(g.sums, &g.store.clocks, g.tellWatches)
		if g.frozen.sums = g.sums.Remember(); g.older.Len() >= sums.MaxEdits {
			g.frozen.sums.Detach() // as would happen before long in so busy a group, and then with edits to undo
		}
	}
}

// summed follows each young record that the sums take in.
func (g *Group) summed(slot string, was, now iblt.Digest) {
	if g.tellWatches(slot, was, now); g.frozen != nil {
		g.frozen.sums.Edited(was, now)
	}
}

// sumSome takes in the decisions of one step, and reports whether it did. If not, the group is no longer queued.
func (g *Group) sumSome() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	t := g.young
	if g.queued = t.HasStepToSum(); g.queued {
		g.settleOlder()
		t.SumDecisions(g.sums, &g.store.clocks, g.summed)
	}
	return g.queued
}
