package merge

import (
	"slices"
	"sync"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/table"
)

// A box lies within another if the same has been said in both, and yet its nodes
// are held to more: say, four acceptors have promised where three were enough.
// Whatever can follow from it can follow from the other, so it is not expanded.

// family holds boxes that have the same monitor and the same inboxes.
type family struct {
	sync.Mutex
	// widest are those that no other covers, and fresh those of the latest level.
	widest, fresh []uint32
}

// coverer compares the boxes of one level with their families.
type coverer struct {
	*search
	// states holds the states of the views that were needed in this level.
	states table.Index[uint32, viewStates]
}

type viewStates struct {
	once sync.Once
	local.Set
}

// cover marks the boxes from start up to end that lie within others.
func (s *search) cover(start, end int) {
	s.spreadInboxes()
	var touched table.Rows[*family]
	table.Parallel(s.ctx, s.opts.Workers, start, end, func() func(uint32) {
		return func(id uint32) {
			f := s.families.At(s.families.Intern(s.familyKey(s.boxes.Row(id)), func(uint32, *family) {}))
			f.Lock()
			defer f.Unlock()
			if f.fresh = append(f.fresh, id); len(f.fresh) == 1 {
				*touched.At(touched.Add(1)) = f
			}
		}
	})
	c := &coverer{search: s}
	table.Parallel(s.ctx, s.opts.Workers, 0, touched.Len(), func() func(uint32) {
		return func(i uint32) { c.admit(*touched.At(i)) }
	})
}

func (s *search) familyKey(b box) uint64 {
	key := append(make(box, 0, 8), b...)
	for node, view := range b.views() {
		key[node] = s.coreOf(view).inboxHash
	}
	return key.hash()
}

// admit sorts a family's fresh boxes into the widest and the covered. A box is
// covered only by one that is not, as the verifier requires.
func (c *coverer) admit(f *family) {
	old, narrower := len(f.widest), []uint32(nil)
	for _, id := range f.fresh {
		if c.coveredBy(f.widest, id) >= 0 {
			narrower = append(narrower, id)
			continue
		}
		kept := slices.DeleteFunc(f.widest[old:], func(rival uint32) bool {
			within := c.within(rival, id)
			if within {
				narrower = append(narrower, rival)
			}
			return within
		})
		f.widest = append(f.widest[:old+len(kept)], id)
	}
	for _, id := range narrower {
		if i := c.coveredBy(f.widest, id); i >= 0 {
			c.markCovered(id, f.widest[i])
		} else {
			f.widest = append(f.widest, id)
		}
	}
	f.fresh = nil
}

func (c *coverer) coveredBy(candidates []uint32, id uint32) int {
	return slices.IndexFunc(candidates, func(outer uint32) bool { return c.within(id, outer) })
}

func (c *coverer) markCovered(id, by uint32) {
	*c.kinds.At(id), *c.first.At(id) = proof.Covered, c.next.Add(1)
	*c.next.At(*c.first.At(id)) = by
	for node, inner := range box(c.boxes.Row(id)).views() {
		if outer := c.views.At(c.boxes.Row(by)[node]); outer != c.views.At(inner) {
			outer.covers.Get(inner, func() struct{} { return c.link(c.views.At(inner).core, outer.core) })
		}
	}
}

// within reports whether one box lies within another.
func (c *coverer) within(inner, outer uint32) bool {
	in, out := box(c.boxes.Row(inner)), box(c.boxes.Row(outer))
	for node, view := range slices.Backward(in.views()) {
		if view != out[node] && !c.views.At(out[node]).holds.Get(view, func() bool { return c.holds(out[node], view) }) {
			return false
		}
	}
	return in.monitor() == out.monitor()
}

// holds reports whether a view has all the states of another, and would learn
// nothing from the messages that the other has set aside.
func (c *coverer) holds(outer, inner uint32) bool {
	out, in := c.coreOf(outer), c.coreOf(inner)
	unheard := func(o local.Output) bool { return !slices.Contains(c.views.At(outer).heard, o) }
	// A place that is reached by spending, such as the one after a crash, is shared
	// by many histories, and would pass all their set-aside messages on.
	if out.spent != in.spent || slices.ContainsFunc(c.views.At(inner).heard, unheard) {
		return false
	}
	states := c.states.At(c.states.Intern(outer, func(uint32, *viewStates) {}))
	states.once.Do(func() {
		w := c.newWalk(c.views.At(outer))
		defer w.release()
		states.Set = w.reached.Clone()
	})
	if slices.ContainsFunc(in.roots, func(root local.Point) bool { return !states.Covers(root) }) {
		return false
	}
	for input := range in.full.All() {
		if message := c.message(in.node, local.Input(input)); !out.full.Has(input) && !c.isNoise(message, false) &&
			len(c.sift(out.place, append(slices.Clip(out.inbox), message.Input), false)) > len(out.inbox) {
			return false
		}
	}
	return true
}
