package store

import (
	"slices"

	"github.com/verdict-project/verdict/internal/store/changelog"
)

// block returns the changes around the one that follows seq, and the point before the first of them. It returns none if
// that change is not in the log.
func (g *Group) block(seq uint64) (base changelog.Point, changes []changelog.Change) {
	return g.findBlock(seq, false)
}

// anyBlock is block for a reader to whom a restatement is no gap.
func (g *Group) anyBlock(seq uint64) (base changelog.Point, changes []changelog.Change) {
	return g.findBlock(seq, true)
}

func (g *Group) findBlock(seq uint64, belowFloor bool) (base changelog.Point, changes []changelog.Change) {
	g.mu.Lock()
	t := g.young
	if seq < t.Start().Seq {
		t = g.older
	}
	known, inMemory := (belowFloor || seq >= g.floor) && seq < g.head.Seq, seq >= t.Start().Seq
	if known && inMemory {
		base, changes = t.Block(seq)
	}
	if g.mu.Unlock(); known && !inMemory {
		return g.store.changes.Read(g.id, seq)
	}
	return base, changes
}

// since returns up to limit changes that follow a point, or false if that point is not in the log. The log then keeps
// them for changeLife.
func (g *Group) since(at changelog.Point, limit int) (after []changelog.Change, known bool) {
	g.mu.Lock()
	head := g.head
	g.mu.Unlock()
	if at.Seq == 0 || at == head {
		return nil, at.Seq != 0
	}
	for len(after) < limit {
		found, changes := g.block(at.Seq)
		if len(changes) == 0 {
			break
		}
		if past := at.Seq - found.Seq; past > 0 {
			found, changes = changes[past-1].Point, changes[past:]
		}
		if found != at {
			break
		}
		after = append(after, changes[:min(len(changes), limit-len(after))]...)
		at = after[len(after)-1].Point
	}
	return after, len(after) > 0
}

// backwards shows visit the changes up to a point, the last first, until it returns false or the log ends.
func (g *Group) backwards(from changelog.Point, visit func(changelog.Change) bool) {
	for seq := from.Seq; seq > 0; {
		base, changes := g.block(seq - 1)
		if len(changes) == 0 {
			return
		}
		for _, c := range slices.Backward(changes[:seq-base.Seq]) {
			if !visit(c) {
				return
			}
		}
		seq = base.Seq
	}
}

// The log's length is proportional to the store's size. A replica whose cursor is no longer in the log
// must scan the whole group, but by then it has missed so many writes that the scan reads only recordsPerChange
// records for each of them. Beyond longLog changes a group the log grows more slowly, to limit the disk space that it
// adds to each record.
const (
	recordsPerChange     = 4
	longLog              = 8192
	recordsPerLongChange = 12
)

func (l *limits) retention(groups []*frozenGroup) changelog.Retention {
	r := changelog.Retention{Life: l.changeLife, PerFile: l.logChanges / 4}
	for _, g := range groups {
		r.Least += max(l.logChanges, min(g.count/recordsPerChange, longLog), g.count/recordsPerLongChange)
		r.Most += 2 * g.count // a vote and a decision
	}
	return r
}
