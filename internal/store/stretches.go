package store

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/runs"
)

// Reading a large group takes an hour at a scrub's pace. One snapshot for all that time would keep every table that is
// merged meanwhile. So a long read takes a new snapshot for each stretch of names, and a watch tells it what has been
// written behind it.

// stretchPages is the length of a stretch, in pages of Changes: 4 MiB.
const stretchPages = 16

// errRestated says that a group's records changed during a long read, in a way that a watch cannot tell: the group was
// discarded or given a table, or a cut took records on both sides of the reader.
var errRestated = errors.New("the group's records were replaced meanwhile")

// watch collects what a group's sums take in and lose. It is guarded by the group's mu.
type watch struct {
	floor uint64 // of the group, when the watch began
	edits []watchedEdit
	cuts  []watchedCut
}

type watchedEdit struct {
	slot     string
	was, now iblt.Digest
	seq      uint64 // of the group's head at the time. A snapshot shows the edit if its head is no earlier
}

// watchedCut is the records that a cut took from a range.
type watchedCut struct {
	within runs.Bounds
	count  uint64
	digest iblt.Digest
	number int // a snapshot shows the cut if the group had had that many
}

// takeEdits removes and returns the edits up to a head.
func (w *watch) takeEdits(head uint64) (taken []watchedEdit) {
	n := sort.Search(len(w.edits), func(i int) bool { return w.edits[i].seq > head })
	taken, w.edits = w.edits[:n], w.edits[n:]
	return taken
}

func (g *Group) beginWatch() *watch {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.settle()
	w := &watch{floor: g.floor}
	g.watches = append(g.watches, w)
	return w
}

func (g *Group) endWatch(w *watch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.watches = slices.DeleteFunc(g.watches, func(other *watch) bool { return other == w })
}

// tellWatches follows each edit of the sums. The caller holds g.mu.
func (g *Group) tellWatches(slot string, was, now iblt.Digest) {
	for _, w := range g.watches {
		w.edits = append(w.edits, watchedEdit{strings.Clone(slot), was, now, g.head.Seq})
	}
}

// tellWatchesOfCut is that for a cut.
func (g *Group) tellWatchesOfCut(parts []watchedCut) {
	g.cuts++
	for _, w := range g.watches {
		for _, part := range parts {
			part.number = g.cuts
			w.cuts = append(w.cuts, part)
		}
	}
}

// readStretches shows visit each record in a range that the group counts. It calls begin with each snapshot, and the name from which
// that will be read.
func (g *Group) readStretches(w *watch, within runs.Bounds, p *pacer, begin func(r *records, from string), visit func(slot string, value []byte)) error {
	for from, more := within.From, true; more; {
		restated := false
		err := g.store.use(func() error {
			return g.iterate(from, func(r *records) error {
				g.mu.Lock()
				restated = g.floor != w.floor
				g.mu.Unlock()
				r.hidden = r.deleted
				begin(r, from)
				for left := stretchPages * g.store.limits.pageBytes; ; {
					if more = r.Next() && within.Has(codec.TextOf(r.Slot())); !more {
						return nil
					}
					size := len(r.Slot()) + len(r.Value())
					if left < 0 || restated || !p.spend(size) {
						from = string(r.Slot())
						return nil
					}
					visit(codec.TextOf(r.Slot()), r.Value())
					left -= size
				}
			})
		})
		if err == nil && restated {
			return errRestated
		} else if err != nil || p.stopped() != nil {
			return cmp.Or(err, p.stopped())
		}
	}
	return nil
}
