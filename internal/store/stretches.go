package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Reading a large group takes an hour at a scrub's pace. One snapshot for all that time would keep every table that is
// merged meanwhile. So a long read takes a new snapshot for each stretch of names, and a watch tells it what has been
// written behind it.

// stretchPages is the length of a stretch, in pages of Changes: 4 MiB.
const stretchPages = 16

// errRestated says that a group was discarded, cut or given a table during a long read. A watch cannot tell how.
var errRestated = errors.New("the group's records were replaced meanwhile")

// watch collects what a group's sums take in for some range of names. It is guarded by the group's mu.
type watch struct {
	from, to string // an empty end is no bound
	floor    uint64 // of the group, when the watch began
	edits    []watchedEdit
}

type watchedEdit struct {
	slot     string
	was, now iblt.Digest
	seq      uint64 // of the group's head at the time. A snapshot shows the edit if its head is no earlier
}

func (w *watch) covers(slot string) bool { return slot >= w.from && (w.to == "" || slot < w.to) }

func (g *Group) beginWatch(from, to string) *watch {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.settle()
	w := &watch{from: from, to: to, floor: g.floor}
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
		if w.covers(slot) {
			w.edits = append(w.edits, watchedEdit{strings.Clone(slot), was, now, g.head.seq})
		}
	}
}

// readStretches shows visit each record in a watch's range. It calls begin with each snapshot, and the name from which
// that will be read.
func (g *Group) readStretches(w *watch, p *pacer, begin func(r *records, from string), visit func(slot string, value []byte)) error {
	for from, more := w.from, true; more; {
		restated := false
		err := g.store.use(func() error {
			return g.iterate(from, func(r *records) error {
				g.mu.Lock()
				restated = g.floor != w.floor
				g.mu.Unlock()
				begin(r, from)
				for left := stretchPages * g.store.limits.pageBytes; ; {
					if more = r.Next() && w.covers(textOf(r.Slot())); !more {
						return nil
					}
					size := len(r.Slot()) + len(r.Value())
					if left < 0 || restated || !p.spend(size) {
						from = string(r.Slot())
						return nil
					}
					visit(textOf(r.Slot()), r.Value())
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
