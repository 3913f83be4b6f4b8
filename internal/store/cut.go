package store

import (
	"maps"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// A cut takes a group's retired records out of its count and its sums: see erase.go. The tables keep no sums of their
// own, since those would cost more than all the merges. So a cut reads the retired records and subtracts them or, if
// fewer remain, adds those up anew. The core writes no slot after the commit that retires it, so they hold still.
//
// A cut is made in memory, and the next checkpoint or restatement stores it. Cursors stay valid, since every page
// carries the markers that stand for the records.

// Markers returns the group's markers, as far as they are durable. No read shows a retired slot, and a call of Markers
// after the read covers all that it left out.
func (g *Group) Markers() *seal.Markers {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.markers
}

// Measure returns about how many records the group holds in a range, and their bytes. It reads no disk.
func (g *Group) Measure(r seal.Range) (records, bytes int64) {
	records, bytes = g.store.tables.Measure(g.id, runs.Bounds(r))
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, h := range g.young.AppendHeld(nil, r.From) {
		if runs.Bounds(r).Has(h.Slot) {
			records, bytes = records+1, bytes+int64(len(h.Slot)+len(h.Stored))
		}
	}
	return records, bytes
}

// cut is one group's.
type cut struct {
	group   *Group
	retired *seal.Markers
	news    markers.Ranges // where the records to take out are
	// read is news or, if anew is set, where the remaining records are. It has about so many records.
	read    markers.Ranges
	anew    bool
	records int64

	// What has been read.
	count uint64
	sums  sums.Sums
	parts []watchedCut
}

// planCut returns nil if the group counts no retired record. What was retired after a table began waits for that table, whose
// sums count those records. Otherwise a rule whose steps come quicker than tables would spoil them all.
func (g *Group) planCut() *cut {
	g.mu.Lock()
	retired, deleted := g.markers.Retired(), g.deleted
	if len(g.tables) > 0 {
		retired = g.tables[0].leftOut
	}
	g.mu.Unlock()
	if retired.Digest() == deleted.Digest() {
		return nil
	}
	measure := func(ranges markers.Ranges) (total int64) {
		for _, r := range ranges {
			records, _ := g.store.tables.Measure(g.id, r)
			total += records
		}
		return total
	}
	news, rest := markers.NewlyRetired(deleted, retired), markers.Remaining(retired)
	c := &cut{group: g, retired: retired, news: news, read: news, records: measure(news)}
	if remaining := measure(rest); remaining < c.records {
		c.read, c.anew, c.records = rest, true, remaining
	}
	return c
}

// make returns errRestated if the group was discarded or given a table meanwhile. The group is then as it was.
func (c *cut) make(p *pacer) error {
	g := c.group
	w := g.beginWatch()
	defer g.endWatch(w)
	c.sums = sums.New()
	for _, within := range c.read {
		part := watchedCut{}
		begin := func(r *records, from string) {
			g.mu.Lock()
			defer g.mu.Unlock()
			for _, e := range w.takeEdits(r.head.Seq) {
				if e.slot < from {
					c.takeIn(e)
				}
			}
		}
		err := g.readStretches(w, within, p, begin, func(slot string, value []byte) {
			if isRetired := c.retired.Stage(slot) == seal.Retired; isRetired != c.anew {
				part.count, part.digest = part.count+1, part.digest.Plus(c.sums.Add(slot, value, codec.Decided, iblt.Digest{}))
			}
		})
		if err != nil {
			return err
		}
		if part.within, c.count = within, c.count+part.count; part.count > 0 {
			c.parts = append(c.parts, part)
		}
	}
	return c.apply(w)
}

// takeIn follows a write of a slot that has been read. Such a slot is not retired.
func (c *cut) takeIn(e watchedEdit) {
	if !c.anew {
		return
	}
	if c.sums.Replace(e.was, e.now); e.was == (iblt.Digest{}) {
		c.count++
	}
}

func (c *cut) apply(w *watch) error {
	g := c.group
	g.store.writing.Lock() // a restatement is made from the totals, and applied, under this lock
	defer g.store.writing.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.settle(); g.floor != w.floor {
		return errRestated
	}
	for _, e := range w.takeEdits(g.head.Seq) {
		c.takeIn(e)
	}
	if g.frozen != nil && (c.anew || c.count > 0) {
		g.frozen.sums.Detach()
	}
	if c.anew {
		c.sums.Undecided, c.parts = g.sums.Undecided, []watchedCut{{}}
		g.count, *g.sums = c.count, c.sums
	} else if c.count > 0 {
		g.count -= c.count
		g.sums.Minus(&c.sums)
	}
	for _, slots := range []sums.Names{g.sums.Undecided, g.conflicts} {
		maps.DeleteFunc(slots, func(slot string, _ struct{}) bool { return c.retired.Stage(slot) == seal.Retired })
	}
	g.deleted = c.retired
	g.tellWatchesOfCut(c.parts)
	return nil
}
