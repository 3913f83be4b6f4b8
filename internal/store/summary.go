package store

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/cursor"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// deletedTag is 0 if nothing has been deleted. The caller holds g.mu.
func (g *Group) deletedTag() uint64 {
	if g.deleted == nil {
		return 0
	}
	return xxhash.Sum64String(string(g.deleted.Digest()))
}

// Summary implements replica.Disk. Its sketches are as wide as the source asked. It describes the ripe records too,
// which give the caller a place in the source's log even when more is on its way than a sketch can decode.
func (g *Group) Summary(after replica.Cursor, probe bool) replica.Summary {
	return g.summarize(after, probe, sums.Everything, g.store.clocks.Ripe(time.Now()))
}

// RipeSummary is Summary for a caller who wants only the ripe records, since the others are probably on their way.
// Changes then sends nothing beyond a cursor that is Level.
func (g *Group) RipeSummary(after replica.Cursor, probe bool) replica.Summary {
	return g.summarize(after, probe, g.store.clocks.Ripe(time.Now()))
}

func (g *Group) summarize(after replica.Cursor, probe bool, cuts ...sums.Cut) replica.Summary {
	var width iblt.Width
	if !probe {
		width = cursor.Decode(after).Width
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	var b []byte
	for _, cut := range cuts {
		p := g.part(cut, width)
		b = p.AppendSummary(b, cut, g.deletedTag())
	}
	return replica.Summary(b)
}

// part is Sums.Part at the head. The caller holds g.mu.
func (g *Group) part(cut sums.Cut, width iblt.Width) sums.Part {
	return g.settle().Part(cut, width, g.count, g.head)
}

// Ripening is the longest that a record stays unripe, if the clocks agree.
const Ripening = (sums.RipeSeconds + 1) * time.Second
